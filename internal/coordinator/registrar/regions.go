package registrar

import "time"

// onlyRelays returns the ids of all that a caller's token allows, or nil if it allows any.
func (d *Registrar) onlyRelays(now time.Duration, who Caller, region string) []string {
	if who.Regions == "" {
		return nil
	}
	return d.Outlook(now, region, who.Regions).IDs()
}
