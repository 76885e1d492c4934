package agent_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestStatusNamesAHostAtRiskThroughItsAgentsRestart(t *testing.T) {
	bug := knownbug.Open(t, "restarted-agent-reports-no-problems")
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
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
		if !isNamed() {
			w.eventually("status names the host again", isNamed)
			bug.Fatalf("status has left the host out for a while")
		}
	}
}
