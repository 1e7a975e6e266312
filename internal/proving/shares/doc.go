// Package shares samples some cores on a timer, kernel time included, and says what each was doing. It needs Linux and root.
package shares
