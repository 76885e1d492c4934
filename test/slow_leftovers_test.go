package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestACommandReleasesTheHoldsOfKilledOnesOnASlowStore(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "leftovers-on-a-slow-store")
	w, slow := startWithSlowAnswers(t)
	snapshot := w.pushText("", "text")
	topology, err := w.sdk.Raw().GetTopology(w.ctx, &api.GetTopologyRequest{})
	w.check(err)
	machine, err := os.Hostname()
	w.check(err)
	dir := filepath.Join(filepath.Dir(w.cluster.Path()), "state", machine, filepath.Base(topology.Repository))
	w.check(os.MkdirAll(dir, 0o700))
	killed := w.register("killed", "first")
	for i := range 3 { // Each journal is left as a killed command leaves it.
		journal, err := w.sdk.OpenJournal(w.ctx, filepath.Join(dir, fmt.Sprint(i, ".journal")))
		w.check(err)
		journal.WithoutTickets()
		w.check(failure(killed.Journalled(journal, "").Pin(w.ctx, snapshot.Id)))
		w.check(journal.Close())
	}
	holdsAfterACommand := func() int {
		_ = w.command(localtest.Binary(w), "restore", snapshot.Id, t.TempDir()).Run() // Only its cleaning up matters.
		slow.Store(false)
		return len(w.holds(killed))
	}

	slow.Store(true)
	if left := holdsAfterACommand(); left > 0 {
		bug.Errorf("%d holds of killed commands are left", left)
	}
	eventually(w, "a command on a quick store has released them", func() bool { return holdsAfterACommand() == 0 })
}
