package phone

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/harborline/harborline"
)

// Point shows the others a mark, such as {"Party": "tech", "Track": "", "Stay": 0, "Frame": 812, "Lines": [[[0.1, 0.2], [0.3, 0.2]]]}.
// {} takes it away.
func (c *Call) Point(mark string) error {
	var m harborline.Mark
	in := json.NewDecoder(strings.NewReader(mark))
	in.DisallowUnknownFields()
	if err := in.Decode(&m); err != nil {
		return fmt.Errorf("%w: the mark: %w", errArgument, err)
	}
	return c.call.Point(m)
}
