package send

import "github.com/harborline/harborline/internal/endpoint/route"

// adrift reports that the media has left a relay for one that has yet to open. Silence alone
// is no reason to send less: it is far more often the way back that has stalled.
func (r *routes) adrift(by *path) bool {
	return by.Relay != "" && by.State == route.Opening && r.moved
}
