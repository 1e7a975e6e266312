package archive

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// A backup is a run of frames. Pages of no cluster come first: each has a companion, which is a small file
// that is no part of the archive, or a run of the index. The rest make an empty archive equal to the one backed up.

// Companion returns the frame that holds one.
func Companion(name string, text []byte) []byte {
	return Page{Records: []Record{{ID: name, Body: text}}}.Encode()
}

// Export writes the archive as it is now.
func (a *Archive) Export(to io.Writer) error {
	_, err := view(a, func(r pebble.Reader, s State) (struct{}, error) {
		if err := exportIndex(r, s, to); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, eachPage(r, s, func(p Page) error {
			_, err := to.Write(p.Encode())
			return err
		})
	})
	return err
}

func eachPage(r pebble.Reader, s State, visit func(Page) error) error {
	for w := (Want{s.Expired, s.Sealed, FileRows, s.Lapsed, 0}); ; {
		p, err := page(r, s, w)
		if err == nil {
			err = visit(p)
		}
		if w.Records += Position(len(p.Records)); len(p.Files) > 0 {
			w.Files = p.Files[len(p.Files)-1].Last
		}
		w.Removals, w.Stays = w.Removals+Position(len(p.Removals)), p.StaysUpTo
		more := len(p.Files) > 0 || !p.Final()
		if err != nil || !more && w.Removals == s.Removed && w.Stays == s.Opened {
			return err
		}
	}
}

// CheckBackup reads any release's backup, and says if Import would find it cut short or damaged.
func CheckBackup(backup io.Reader) error {
	for got := (State{}); got.Cluster == 0 || !got.Whole(); {
		format, d, err := readFrame(backup)
		if err != nil {
			return cutShort(err)
		} else if format == FirstFormat {
			if _, _, last, err := d.firstPage(); last || err != nil {
				return err
			}
			continue
		}
		p, err := d.pageOf(format)
		if err != nil {
			return err
		} else if got.Cluster == 0 {
			got = State{Summary: p.Summary, Files: p.Expired, Records: p.Sealed, Removals: p.Lapsed}
		}
		for _, f := range p.Files {
			got.Files = f.Last
		}
		got.Records, got.Removals, got.Stays = got.Records+Position(len(p.Records)), got.Removals+Position(len(p.Removals)), p.StaysUpTo
	}
	return nil
}

func cutShort(err error) error { return fmt.Errorf("the backup is cut short or damaged (%w)", err) }

func (d *decoder) pageOf(format uint64) (Page, error) {
	switch format {
	case SealingFormat:
		return d.sealingPage()
	case Format:
		return d.page()
	}
	return Page{}, &FormatError{"the backup", format}
}

// Import fills an empty archive from any release's backup, and gives each companion to keep.
func (a *Archive) Import(backup io.Reader, keep func(name string, text []byte) error) error {
	for done := false; !done; {
		format, d, err := readFrame(backup)
		if err != nil {
			return cutShort(err)
		}
		if done, err = a.importFrame(format, d, keep); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) importFrame(format uint64, d *decoder, keep func(string, []byte) error) (last bool, err error) {
	if format == FirstFormat {
		return a.importFirst(d)
	}
	p, err := d.pageOf(format)
	if err != nil {
		return false, err
	} else if p.Cluster != 0 {
		err = a.Absorb(p)
		return a.State().Whole(), err
	}
	for _, r := range p.Records {
		if r.ID == "" {
			err = errors.Join(err, a.absorbIndex(r))
		} else {
			err = errors.Join(err, keep(r.ID, r.Body))
		}
	}
	return false, err
}
