package table

import (
	"fmt"
	"slices"
	"strings"
)

// Regions are the only ones whose relays a party may use. Each has a comma on either side. The zero value allows all.
type Regions string

// mostRegions and their bytes leave a token room for its other claims.
const mostRegions, mostRegionBytes = 16, 256

// RegionsOf checks a token's claim. Nil allows all.
func RegionsOf(names []string) (Regions, error) {
	if names == nil {
		return "", nil
	}
	text := strings.Join(names, ",")
	sized := len(names) > 0 && len(names) <= mostRegions && len(text) <= mostRegionBytes
	if !sized || slices.ContainsFunc(names, func(name string) bool { return name == "" || strings.Contains(name, ",") }) {
		return "", fmt.Errorf("relay_regions: name 1 to %d regions, in %d bytes, with no comma in any", mostRegions, mostRegionBytes)
	}
	return Regions("," + text + ","), nil
}

// Allow reports whether a relay in a region may be used.
func (r Regions) Allow(region string) bool {
	return r == "" || !strings.Contains(region, ",") && strings.Contains(string(r), ","+region+",")
}

// IDs returns those of all its relays. It is never nil.
func (o *Outlook) IDs() []string {
	ids := make([]string, len(o.offers))
	for i, offer := range o.offers {
		ids[i] = offer.entry.ID
	}
	return ids
}
