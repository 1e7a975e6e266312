package leg

import (
	"fmt"
	"os"
	"strings"
)

var xs = os.Getenv("X")

func X(s string) bool { return strings.Contains(xs, s) }
func (q *Queue) Dbg() string {
	return fmt.Sprintf("pr%.0f ra%.0f wd%.0f ua%.1f", q.proof.rate/125, q.ration/125, q.waited*1e3, q.usualAge)
}
