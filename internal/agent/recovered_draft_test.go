package agent_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/client"
)

func TestARecoveredDraftSaysThatItsLayersWereLost(t *testing.T) {
	w := startDoubting(t)
	file := filepath.Join(t.TempDir(), "journal")
	sdk, err := client.New(client.Config{Nodes: w.cluster.File().URLs()})
	w.check(err)
	journal, err := sdk.OpenJournal(w.ctx, file)
	w.check(err)
	holder, err := sdk.Register(w.ctx, "program", "1")
	w.check(err)
	holder = holder.Journalled(journal, "vm")
	w.check(holder.TakeTicket(w.ctx))
	w.loseDisks(true, func() {
		draft, err := holder.AddLayers(w.ctx, "", client.Bytes("disk", noise(page)))
		w.check(err)
		w.check(draft.Upload(w.ctx))
	})
	w.check(journal.Close())
	_ = sdk.Close(w.within(moment)) // no node is up
	w.startAndRecover()

	journal, err = w.sdk.OpenJournal(w.ctx, file)
	w.check(err)
	defer journal.Close()
	kept, err := journal.Recover(w.ctx, nil)
	w.check(err)
	if len(kept) != 1 {
		t.Fatalf("the journal has kept %v", kept)
	}
	if kept[0].Lost {
		return
	}
	if _, err = kept[0].Draft.Publish(w.within(timeout), "", nil); err != nil && !errors.Is(err, client.ErrLayersLost) {
		t.Errorf("the Draft is neither published nor reported as lost: %v", err)
	}
}
