package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestAFailedScheduledCheckpointIsTriedAgainWithinItsInterval(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.volume("create", "vm", "memory=1MiB", "state=4KiB") // that is refused, as a saved VM
	h.volume("schedule", "vm", "--every", "24h")
	file := filepath.Join(h.State, "schedules", fmt.Sprint(h.listed("vm").Id))
	w.check(os.Chtimes(file, time.Time{}, time.Now().Add(-24*time.Hour)))
	h.KillServer()
	isFailing := func(s *api.GetAgentStatusResponse) bool { return strings.Contains(s.String(), "scheduled checkpoint") }
	h.Await("the failure to show", isFailing)

	w.check(os.Remove(h.Path("vm", "state")))
	h.Await("the failure to go", func(s *api.GetAgentStatusResponse) bool { return !isFailing(s) })
	w.wantSnapshot(h.listed("vm").Snapshot, files{"memory": make([]byte, mib)})
}

func TestAScheduleIsRefusedLabelsThatNoSnapshotCanHave(t *testing.T) {
	h := newWorld(t, 1).startHost()
	h.volume("create", "vm", "disk=1MiB")
	schedule := []string{"schedule", "vm", "--every", "24h"}
	h.wantRefusal(2, "labels: a value", append(schedule, "--label", "long="+strings.Repeat("x", 1025))...)
	for i := range api.MaxLabels {
		schedule = append(schedule, "--label", fmt.Sprint("label", i, "=x"))
	}
	h.volume(schedule...)
	h.wantRefusal(2, "labels: use at most 32", append(schedule, "--label", "another=x")...)
}
