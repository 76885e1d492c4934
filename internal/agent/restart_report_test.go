package agent_test

import (
	"strings"
	"testing"
	"time"
)

func TestStatusNamesAHostAtRiskThroughItsAgentsRestart(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	backup := w.backUp()
	h.open("vm", w.push(files{"disk": noise(page)}))
	w.startFrom(backup)
	isNamed := func() bool {
		status, _ := w.tidemark("status") // It fails if there are problems.
		return strings.Contains(status, "agent_volume_at_risk")
	}
	w.eventually("status names the host", isNamed)

	h.KillAll()
	h.start()
	for end := time.Now().Add(12 * time.Second); time.Now().Before(end); {
		if !isNamed() {
			t.Fatalf("status has left the host out for a while")
		}
	}
}
