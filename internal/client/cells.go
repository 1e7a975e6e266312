package client

import (
	"context"
	"errors"
	"net/http"

	"github.com/harborline/harborline/backend"
)

// InRegion is the Reason of an answer that would have taken reports out of their cell's region.
const InRegion = "in_region"

// Cells returns the map of cells. A coordinator of a release with none gives only cell 0, with no addresses.
func (c *Client) Cells(ctx context.Context, addr, token string) (m backend.CellMap, err error) {
	err = c.call(ctx, http.MethodGet, addr, "/v1/cells", token, nil, &m)
	if e, ok := errors.AsType[*Error](err); ok && e.Status == http.StatusNotFound {
		return backend.CellMap{Cells: map[string]backend.Cell{backend.FirstCell: {}}, Plain: []string{backend.FirstCell}}, nil
	}
	return m, err
}

// redirected returns the coordinator at which a read is to be made again, if any.
func redirected(err error) string {
	if e, ok := errors.AsType[*Error](err); ok && e.Status == http.StatusTemporaryRedirect {
		return e.Ask
	}
	return ""
}
