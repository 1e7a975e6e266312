package flight

import "fmt"

func (p *Path) Dbg() (s string) {
	for _, k := range []*link{p.up, p.down} {
		if k == nil {
			continue
		}
		f := &k.forecast
		if f.Futures[1].Rate > 1e6 && f.Futures[1].Wait < .02 && f.Futures[3].Weight < .1 {
			s += "| - "
			continue
		}
		s += fmt.Sprintf("| r%.0f L%.0f w%.0f/%.0f o%.1f age%.0f sp%.2f am%.0f j%.0f l%.2f lim%.0f F%.0f %s ", f.Futures[1].Rate/125, f.Level/125, f.Futures[0].Wait*1e3, f.Futures[1].Wait*1e3, f.Futures[3].Weight, f.Age*1e3, f.Spread, f.Ambient*1e3, f.Jitter*1e3, f.Loss, f.Limit/125, f.FellAt, k.Dbg())
	}
	return
}
