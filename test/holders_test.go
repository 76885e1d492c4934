package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/ids"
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
	w, refusing := startRefusingRecords(t, local.Options{Nodes: 3, Shards: 2, Configure: answeringThroughOutages})
	var onShard [2][]saved
	for len(onShard[0]) < 2 || len(onShard[1]) < 2 { // A new chain may begin on any shard.
		published := w.publishDurably()
		shard, _ := ids.ShardOf(published.Id)
		onShard[shard] = append(onShard[shard], published)
	}
	near := onShard[0][0]
	garbage := onShard[0][1]
	far := onShard[1][0]
	farGarbage := onShard[1][1]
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
	ticket := w.takeTicket()
	base := w.publishDurably()
	hold, err := w.enrolledHost().Pin(w.ctx, base.Id)
	w.check(err)
	lose(func() {
		ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: hold.ID(), Ticket: ticket})
		_, err := w.sdk.Raw().GetHold(w.within(time.Second), &api.GetHoldRequest{Hold: hold.ID(), Durable: true})
		w.wantError(err, api.Unavailable)
	})
}

// The pushes show too that commands make no operator necessary.
// Its hold was durable, so nothing needs to wait for it.
func TestAnAttachThatHasCrashedKeepsItsHoldAndHoldsUpNoDoubt(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("qemu-img"); err != nil {
		testreport.CannotRun(t, err)
	}
	w, lose := startDoubting(t)
	garbage := w.publishDurably()
	socket := w.socketPath()
	a := pushDisk(w).start("--socket", socket)
	hold := w.holds(w.host)[0]
	w.check(w.sdk.DeleteSnapshot(w.ctx, a.snapshot))
	lose(a.crash)
	w.delete(garbage)
	w.waitUntilGone(garbage.layers...)
	w.wantHolds(w.host, hold)

	a.start("--socket", socket)
	w.run(a.compare(), identical)
	w.wantHolds(w.host, hold)
}
