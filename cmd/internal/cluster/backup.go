package cluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/sys/durable"
)

// backup writes a file for each cell, and goes on past one that is away.
func (r *reportReader) backup(ctx context.Context, args []string) (all error) {
	if _, err := fileBehind(args[0]); err != nil {
		return err
	}
	r.addrs = newFirst(ctx, r.addrs, r.client.Status)
	if r.cell != "" {
		return r.backupCell(ctx, r.cell, args[0])
	}
	cells, err := r.cells(ctx)
	if err != nil {
		return err
	} else if len(cells) == 1 {
		return r.backupCell(ctx, cells[0], args[0])
	}
	for _, cell := range cells {
		path := args[0]
		if cell != backend.FirstCell {
			path += ".cell-" + cell
		}
		if err := r.backupCell(ctx, cell, path); err != nil {
			all = errors.Join(all, fmt.Errorf("cell %s is not backed up: %w", cell, err))
		} else {
			fmt.Fprintf(r.out, "Cell %s is in %s\n", cell, path)
		}
	}
	return all
}

func (r *reportReader) backupCell(ctx context.Context, cell, path string) error {
	path, err := fileBehind(path)
	if err != nil {
		return err
	}
	return r.ask(ctx, func(_ context.Context, addr string) error {
		return saveBackup(path, func(to io.Writer) error {
			ctx, cancel := r.progress.within(ctx, stalledAfter)
			defer cancel()
			return r.client.BackupOf(ctx, addr, r.token, cell, to)
		})
	})
}

// newFirst puts first the coordinators that are known to be later than release d32179ec, whose backups lack the webhooks that wait on the others' disks.
func newFirst(ctx context.Context, addrs []string, status func(context.Context, string) (client.Status, error)) []string {
	var first, rest []string
	for _, addr := range addrs {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		if s, _ := status(ctx, addr); s.Size != 0 { // that release does not say
			first = append(first, addr)
		} else {
			rest = append(rest, addr)
		}
		cancel()
	}
	return append(first, rest...)
}

// saveBackup replaces a file only with a backup that it has read back whole.
func saveBackup(path string, download func(io.Writer) error) error {
	return durable.Replace(path, func(f *os.File) error {
		if err := download(f); err != nil {
			return err
		} else if _, err := f.Seek(0, io.SeekStart); err != nil {
			return err
		}
		return archive.CheckBackup(bufio.NewReader(f))
	})
}

// fileBehind follows symbolic links to a plain file, or to where one can be made.
func fileBehind(path string) (string, error) {
	info, err := os.Stat(path)
	if err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a plain file", path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return filepath.EvalSymlinks(path)
	}
	dir, err := filepath.EvalSymlinks(filepath.Dir(path))
	target, notLink := os.Readlink(path)
	if err != nil || notLink != nil {
		return path, err
	} else if !filepath.IsAbs(target) {
		target = filepath.Join(dir, target)
	}
	return fileBehind(target)
}
