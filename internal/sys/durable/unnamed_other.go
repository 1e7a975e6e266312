//go:build !linux

package durable

func unnamed(dir string) (draft, error) { return named(dir) }
