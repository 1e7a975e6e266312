package reports

import (
	"slices"
	"testing"
	"time"
)

// Five nodes hear of each other's rates a second late, and each refused report comes back when it is told to.
func TestABurstOfReportsIsLetInAtTheClustersPace(t *testing.T) {
	const size, burst, tick = 5, 120_000, 10 * time.Millisecond
	for _, used := range []int{size, 1} {
		var nodes [size]pace
		var rates, heard [size]int
		began, due, seconds := time.Now(), map[int]int{0: burst}, make([]int, 60)
		for n := 0; n < len(seconds)*100; n++ {
			if n%100 == 0 {
				heard = rates
			}
			for i := 0; i < size && n%50 == 0; i++ {
				rates[i] = nodes[i].share(50*tick, heard[0]+heard[1]+heard[2]+heard[3]+heard[4]-heard[i], size)
			}
			for k := range due[n] {
				p, now := &nodes[(n+k)%used], began.Add(time.Duration(n)*tick)
				if hint := p.wait(now); hint > 0 {
					due[n+int(hint/tick)]++
				} else {
					p.spend(now)
					seconds[n/100]++
				}
			}
		}
		total := 0
		for _, n := range seconds[:45] {
			total += n
		}
		if most := slices.Max(seconds); most > mostPerSecond*3/2 || total != burst {
			t.Errorf("through %d nodes, each second let in %v", used, seconds)
		}
	}
}
