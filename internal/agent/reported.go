package agent

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
)

// reportedBytes is the size of the file of reportedKinds. It is overwritten in place, which needs no room on a full disk.
const reportedBytes = 1024

// reportedKinds are the kinds of problem that heartbeats carry. Each heartbeat's list replaces the last, and a new
// server needs some seconds to find its volumes' problems again. So it goes on reporting its predecessor's until then.
type reportedKinds struct {
	present   atomic.Pointer[[]string]
	inherited []string
	// file stays open, so that nothing is written to the mount point of a disk that has gone. It may be nil.
	file *os.File
}

// load ignores errors, since they only make a restart hide the host's problems for a moment.
func (r *reportedKinds) load(state string) {
	r.file, _ = os.OpenFile(filepath.Join(state, "problems"), os.O_RDWR|os.O_CREATE, 0o600)
	text, _ := io.ReadAll(io.LimitReader(r.file, reportedBytes))
	r.inherited = slices.DeleteFunc(strings.Fields(strings.ToValidUTF8(string(text), "")), func(kind string) bool { return !strings.HasPrefix(kind, "agent_") })
	r.store(r.inherited)
}

// note takes the kinds that the server has found. isWhole says that it has checked all that it must.
func (r *reportedKinds) note(found []string, isWhole bool) {
	if !isWhole {
		found = slices.Concat(found, r.inherited)
	}
	slices.Sort(found)
	if found = slices.Compact(found); !slices.Equal(found, r.last()) {
		r.store(found)
	}
}

func (r *reportedKinds) store(kinds []string) {
	r.present.Store(&kinds)
	block := bytes.Repeat([]byte{' '}, reportedBytes)
	copy(block, strings.Join(kinds, " "))
	_, _ = r.file.WriteAt(block, 0)
}

// last never waits for the disk.
func (r *reportedKinds) last() []string { return *r.present.Load() }
