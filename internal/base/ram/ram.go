// Package ram finds out how much memory this process can have before the kernel kills it.
package ram

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Unknown is the room on a system that does not tell.
const Unknown = math.MaxInt64

// Room returns what the process has now, and what it can still get from the machine and from each
// of its cgroups. So it falls when other processes take more.
func Room() uint64 { return room(os.DirFS("/")) }

func room(root fs.FS) uint64 {
	available, known := field(root, "proc/meminfo", "MemAvailable:")
	if !known {
		return Unknown
	}
	free := available << 10
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // without cgroups, only the machine sets a limit
	for line := range strings.Lines(string(groups)) {
		parts := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(parts) != 3 {
			continue
		}
		if parts[1] == "" {
			free = min(free, version2.free(root, parts[2]))
		} else if slices.Contains(strings.Split(parts[1], ","), "memory") {
			free = min(free, version1.free(root, parts[2]))
		}
	}
	own, _ := field(root, "proc/self/status", "RssAnon:")
	return own<<10 + free
}

// A hierarchy names the files of one version of cgroups.
type hierarchy struct {
	dir, usage  string
	limits      []string
	reclaimable []string // fields of memory.stat
}

var (
	version1 = hierarchy{
		"sys/fs/cgroup/memory", "memory.usage_in_bytes",
		[]string{"memory.limit_in_bytes"}, []string{"total_active_file", "total_inactive_file"},
	}
	version2 = hierarchy{
		"sys/fs/cgroup", "memory.current",
		[]string{"memory.max", "memory.high"}, []string{"active_file", "inactive_file", "slab_reclaimable"},
	}
)

// free returns the least that a group or any of its ancestors has left. In a container, only the root may be visible.
func (h hierarchy) free(root fs.FS, group string) uint64 {
	free := uint64(Unknown)
	for group = path.Join("/", group); ; group = path.Dir(group) {
		dir := path.Join(h.dir, group)
		for _, name := range h.limits {
			if limit, limited := number(root, path.Join(dir, name)); limited {
				free = min(free, limit-min(limit, h.used(root, dir)))
			}
		}
		if group == "/" {
			return free
		}
	}
}

// used leaves out the cached files, which the kernel drops before it kills anybody.
func (h hierarchy) used(root fs.FS, dir string) uint64 {
	used, _ := number(root, path.Join(dir, h.usage))
	for _, name := range h.reclaimable {
		cached, _ := field(root, path.Join(dir, "memory.stat"), name)
		used -= min(used, cached)
	}
	return used
}

func number(root fs.FS, file string) (uint64, bool) {
	text, _ := fs.ReadFile(root, file) // what is missing is no number either
	n, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	return n, err == nil
}

// field returns the number that follows a name at the start of a line.
func field(root fs.FS, file, name string) (uint64, bool) {
	text, _ := fs.ReadFile(root, file) // what is missing has no such line
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) >= 2 && words[0] == name {
			n, err := strconv.ParseUint(words[1], 10, 64)
			return n, err == nil
		}
	}
	return 0, false
}
