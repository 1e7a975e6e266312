package client

import (
	"fmt"
	"os"
	"path/filepath"
)

// OutboxDir returns the folder that was chosen, or else the user's own.
func OutboxDir(chosen string) (string, error) {
	if chosen != "" {
		return chosen, nil
	}
	dir, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("choose a folder for the outbox: %w", err)
	}
	return filepath.Join(dir, "harborline", "outbox"), nil
}
