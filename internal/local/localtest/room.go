package localtest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Under the race detector a cluster takes between a third of a core and six cores. So any fixed number
// of parallel tests either wastes the machine, or starves the clusters until their tests time out.
const (
	wantedIdle  = 0.25                   // the share of the cores that must be free
	lookFor     = 600 * time.Millisecond // long enough for the last test's processes to show
	longestWait = 45 * time.Second       // on a machine that others keep busy, tests must still end
)

// admitted has the names of this process's tests that are past AwaitRoom, and have not ended.
var admitted struct {
	sync.Mutex
	names []string
}

// AwaitRoom waits until the machine has room for another test's processes. Start calls it, so a test
// needs it only if it sets a deadline before that. A test waits once, for its subtests too.
func AwaitRoom(t testing.TB) {
	t.Helper()
	admitted.Lock()
	defer admitted.Unlock()
	if slices.ContainsFunc(admitted.names, func(name string) bool { return strings.HasPrefix(t.Name()+"/", name+"/") }) {
		return
	}
	if len(admitted.names) > 1 { // two tests may always run
		admitted.Unlock()
		err := awaitIdleCores(time.Now().Add(longestWait))
		admitted.Lock()
		if err != nil {
			t.Fatal(err)
		}
	}
	admitted.names = append(admitted.names, t.Name())
	t.Cleanup(func() {
		admitted.Lock()
		defer admitted.Unlock()
		admitted.names = slices.DeleteFunc(admitted.names, func(name string) bool { return name == t.Name() })
	})
}

// awaitIdleCores takes turns with the tests of all packages, so that no two count on the same cores.
func awaitIdleCores(deadline time.Time) error {
	turn, err := lockDir(filepath.Join(os.TempDir(), fmt.Sprint("tidemark-tests-", os.Getuid())))
	if err != nil {
		return err
	}
	defer turn.Close()
	for time.Now().Before(deadline) {
		idleBefore, totalBefore, err := coreSeconds()
		if err != nil {
			return err
		}
		time.Sleep(lookFor)
		idle, total, err := coreSeconds()
		if err != nil || idle-idleBefore >= wantedIdle*(total-totalBefore) {
			return err
		}
	}
	return nil
}

// coreSeconds adds up the times of the cores that this process may use. Work under nice gives way, so it counts as idle.
func coreSeconds() (idle, total float64, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return 0, 0, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	stat, err := proc.Stat()
	for core, spent := range stat.CPU {
		if allowed.IsSet(int(core)) {
			free := spent.Idle + spent.Iowait + spent.Nice
			idle += free
			total += free + spent.User + spent.System + spent.IRQ + spent.SoftIRQ + spent.Steal
		}
	}
	return idle, total, err
}
