package cpu

import (
	"testing"
	"testing/fstest"
)

func TestAQuotaIsFoundWhereverItsGroupIsMounted(t *testing.T) {
	const top = "sys/fs/cgroup/"
	for name, c := range map[string]struct {
		groups string
		files  map[string]string
		want   float64
	}{
		"a container":       {"0::/\n", map[string]string{"cpu.max": "25000 100000\n"}, 0.25},
		"a unit in a slice": {"0::/a.slice/b.service\n", map[string]string{"a.slice/cpu.max": "150000 100000\n", "a.slice/b.service/cpu.max": "300000 100000\n"}, 1.5},
		"no limit":          {"0::/a\n", map[string]string{"a/cpu.max": "max 100000\n"}, 0},
		"version 1, mounted at the top": {"5:memory:/docker/1\n4:cpu,cpuacct:/docker/1\n",
			map[string]string{"cpu,cpuacct/cpu.cfs_quota_us": "50000\n", "cpu,cpuacct/cpu.cfs_period_us": "100000\n"}, 0.5},
		"version 1, no limit": {"4:cpu:/\n", map[string]string{"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n"}, 0},
		"nonsense":            {"\n::\n0::../..\n", map[string]string{"cpu.max": "1 0"}, 0},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}}
		for file, text := range c.files {
			root[top+file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := quotaIn(root); got != c.want {
			t.Errorf("%s: %v cores, want %v", name, got, c.want)
		}
	}
}

func BenchmarkSlowness(b *testing.B) {
	for b.Loop() {
		b.ReportMetric(Slowness(), "slowness")
	}
}
