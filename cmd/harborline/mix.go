package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/internal/recorder"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:     "mix RECORDING FILM",
		Short:   "Make an ordinary film of a recording, with ffmpeg",
		Long:    "Mix lays a recording's pictures side by side, and adds up its sounds. It needs ffmpeg and ffprobe, and never overwrites a file.",
		Example: "  harborline mix c1.mkv c1.mp4",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if slices.Contains(args, "-") {
				return errors.New("name two files: mix uses neither standard input nor standard output")
			}
			if _, err := os.Lstat(args[1]); err == nil {
				return fmt.Errorf("%s exists, and is not overwritten", args[1])
			}
			return recorder.Mix(cmd.Context(), args[0], args[1], cmd.ErrOrStderr())
		},
	})
}
