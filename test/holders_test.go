package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

// These tests are as those in tickets_test.go, but the SDK is the holder.

// enrolledHost returns a journalled Host that has its ticket.
func (w *world) enrolledHost() *client.Host {
	journal, err := w.sdk.OpenJournal(w.ctx, filepath.Join(w.TempDir(), "journal"))
	w.check(err)
	w.Cleanup(func() {
		w.check(journal.ReturnTickets(w.ctx))
		w.check(journal.Close())
	})
	host := w.host.Journalled(journal, "vm")
	w.check(host.TakeTicket(w.ctx))
	return host
}

func TestALostDraftKeepsItsParentAndIsUploadedAgain(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, local.Options{Nodes: 3, Shards: 2, Configure: func(_ int, c *config.Node) {
		c.Testing.Doubt = true
		c.Testing.Sandboxes = true // for Beside
	}})
	first := w.host
	near := w.publishDurably()
	garbage := w.publishDurably()
	for i := 0; w.host.ID()[:2] == first.ID()[:2]; i++ { // New chains begin on their holder's shard.
		w.host = w.register(fmt.Sprint("other-", i), "first")
	}
	far := w.publishDurably()
	farGarbage := w.publishDurably()
	w.expect(far.Id[:2] != near.Id[:2], far)
	w.host = first
	host := w.enrolledHost()

	w.stopRecords(refusing)
	drafts := map[*client.Draft]saved{}
	for _, base := range []saved{near, far} {
		draft, err := host.Beside(near.Id).AddLayers(w.ctx, base.Head, randomLayers(2)...)
		w.check(err)
		w.check(draft.Upload(w.ctx))
		drafts[draft] = base
	}
	w.killAll()
	refusing.Store(false)
	for _, node := range w.cluster.Nodes() {
		w.check(os.RemoveAll(node.Dir))
	}
	w.startAll()
	w.recover()
	w.delete(near, far, garbage, farGarbage)
	w.waitUntilGone(garbage.layers[0], farGarbage.layers[0])

	for draft, base := range drafts {
		lost := draft.Head()
		snapshot, err := draft.Publish(w.ctx, "", nil)
		w.check(err)
		w.expect(snapshot.Head != lost && snapshot.Head == draft.Head(), snapshot)
		w.wantStored(base, saved{snapshot, draft.Layers()})
		w.check(draft.Release(w.ctx))
		w.delete(saved{snapshot, draft.Layers()})
		w.waitUntilGone(base.layers...)
	}
	w.expect(len(w.holds(host)) == 0, w.holds(host))
	w.cli(0, "fsck")
}

func TestALostReleaseIsRepeated(t *testing.T) {
	t.Parallel()
	w, lose := startDoubting(t)
	base := w.publishDurably()
	hold, err := w.enrolledHost().Pin(w.ctx, base.Id)
	w.check(err)
	w.delete(base)
	lose(func() { w.check(hold.Release(w.ctx)) })
	w.waitUntilGone(base.layers...)
}

// A holder discards its receipt on this answer, which a group that cannot ship may have no right to give.
func TestOnlyAGroupThatShipsSaysDurablyThatAHoldHasEnded(t *testing.T) {
	t.Parallel()
	w, lose := startDoubting(t)
	base := w.publishDurably()
	hold, err := w.enrolledHost().Pin(w.ctx, base.Id)
	w.check(err)
	lose(func() {
		ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: hold.ID()})
		_, err := w.sdk.Raw().GetHold(w.within(time.Second), &api.GetHoldRequest{Hold: hold.ID(), Durable: true})
		w.wantError(err, api.Unavailable)
	})
}

// The pushes show too that commands make no operator necessary.
func TestDeletionWaitsForAnAttachThatHasCrashed(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("qemu-img"); err != nil {
		t.Skip(err)
	}
	w, lose := startDoubting(t)
	garbage := w.publishDurably()
	socket := w.socketPath()
	a := pushDisk(w).start("--socket", socket)
	hold := w.holds(w.host)[0]
	w.check(w.sdk.DeleteSnapshot(w.ctx, a.snapshot))
	lose(a.crash)
	w.delete(garbage)
	w.waitForStatus(1, ".journal")

	a.start("--socket", socket)
	w.waitUntilGone(garbage.layers...)
	w.run(a.compare(), identical)
	w.wantHolds(w.host, hold)
}
