// Package internal holds no code. Its tests keep the imports of the packages
// below it pointing one way, as docs/architecture.md describes, and the documents' links whole.
package internal
