//go:build !linux

package main

import (
	"context"
	"errors"
)

func play(context.Context, options) error { return errors.New("this benchmark needs Linux") }
