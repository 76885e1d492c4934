package ram

import (
	"testing"
	"testing/fstest"
)

func TestRoom(t *testing.T) {
	const own = 10 << 10
	for name, test := range map[string]struct {
		files map[string]string
		want  uint64
	}{
		"no cgroups": {nil, own + 1000<<10},
		"no limit":   {map[string]string{"proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n"}, own + 1000<<10},
		"an ancestor's limit, less what cannot be reclaimed": {map[string]string{
			"proc/self/cgroup":               "0::/a/b\n",
			"sys/fs/cgroup/a/b/memory.max":   "900000\n",
			"sys/fs/cgroup/a/memory.max":     "500000\n",
			"sys/fs/cgroup/a/memory.current": "500000\n",
			"sys/fs/cgroup/a/memory.stat":    "anon 1\ninactive_file 100000\nactive_file 20000\n",
		}, own + 120000},
		"a container of version 1, which sees only its own group": {map[string]string{
			"proc/self/cgroup":                           "5:cpu:/x\n4:memory:/docker/1\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "300000\n",
			"sys/fs/cgroup/memory/memory.usage_in_bytes": "100000\n",
		}, own + 200000},
		"another system": {map[string]string{"proc/meminfo": ""}, Unknown},
	} {
		root := fstest.MapFS{
			"proc/meminfo":     {Data: []byte("MemTotal: 5000 kB\nMemAvailable: 1000 kB\n")},
			"proc/self/status": {Data: []byte("Name:\tnode\nRssAnon:\t 10 kB\n")},
		}
		for path, text := range test.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := room(root); got != test.want {
			t.Errorf("%s: the room is %d, want %d", name, got, test.want)
		}
	}
}
