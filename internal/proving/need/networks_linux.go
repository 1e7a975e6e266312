package need

import "github.com/harborline/harborline/internal/proving/lab/plumb"

func mayMakeNetworks() bool {
	space, err := plumb.NewSpace()
	if err == nil {
		space.Close()
	}
	return err == nil
}
