package test

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
)

// These tests show what the answers of a replicated shard wait for (W1 to W4).

// The disks of all three replicas go back to just before one acknowledged call. The bucket names
// that call's commit, so they stop, and do not answer as if it had never been made.
func TestThreeOldDisksForgetNoAcknowledgedDecision(t *testing.T) {
	t.Parallel()
	for name, acknowledge := range map[string]func(*world, saved){
		"Publish":  func(w *world, base saved) { w.publish(base.Head, 1) },
		"Deletion": func(w *world, base saved) { w.delete(base) },
		"Name":     func(w *world, base saved) { w.name("keep:this", base) },
		"Expiry":   func(w *world, base saved) { w.setExpiry(base.Id, time.Hour) },
		"Fence":    func(w *world, _ saved) { w.check(w.sdk.Fence(w.ctx, w.host.ID(), "powered off")) },
		"DurablePin": func(w *world, base saved) {
			target := &api.PinRequest_Snapshot{Snapshot: base.Id}
			ask(w, w.sdk.Raw().Pin, &api.PinRequest{Token: token(), Holder: w.host.ID(), Target: target, Durable: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, refusing := startRefusingRecords(t, local.Options{Nodes: 3, Shards: 1})
			base := w.publish("", 1)
			w.copyRunningDirs(".old")
			acknowledge(w, base)
			refusing.Store(true)
			w.killAll()
			refusing.Store(false)
			w.rollBack(".old")

			w.waitForStatus(1, disksAreOld)
			w.wantError(w.pinOnce(base.Id), api.Unavailable)
		})
	}
}

func TestResumesByNameNeedNoWriteToTheBucket(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, local.Options{Nodes: 3, Shards: 2, Configure: answeringThroughOutages})
	w.check(w.host.TakeTicket(w.ctx))
	family := w.popularOn(0)
	template := family[0]
	other := w.publishOnShard(1)
	w.name("vm:latest", template)
	w.name("vm:spare", other)
	move := &api.SetNameRequest{Token: token(), Name: "vm:latest", Snapshot: other.Id}
	ask(w, w.sdk.Raw().BeginChange, &api.BeginChangeRequest{Token: move.Token, IgnoreDate: true})
	w.stopRecords(refusing)

	// This client does not retry, and has a long deadline. So these are the shards' own answers.
	bare := api.NewRepositoryServiceClient(http.DefaultClient, w.cluster.Nodes()[0].URL)
	wantOutage := func(_ any, err error) {
		w.Helper()
		w.expect(api.ReasonOf(err) == api.Unavailable, err)
		w.wantText(err.Error(), "see tidemark status")
	}
	wantOutage(bare.SetName(w.ctx, move))
	wantOutage(bare.DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: family[1].Id}))
	wantOutage(bare.RegisterHost(w.ctx, &api.RegisterHostRequest{Host: "new", BootId: "1"}))

	named := ask(w, bare.GetName, &api.GetNameRequest{Name: "vm:latest"}).Snapshot
	w.expect(named == template.Id, named)
	ask(w, bare.GetSnapshot, &api.GetSnapshotRequest{Snapshot: named})
	hold := w.pin(named)
	w.pin(family[1].Id)                                                                       // The deletion that failed has left no trace.
	draft, err := w.host.Beside(other.Id).AddLayers(w.ctx, template.Head, randomLayers(1)...) // Its link is tentative.
	w.check(err)
	w.check(hold.Release(w.ctx))
	w.check(draft.Upload(w.ctx))
	wantOutage(bare.Publish(w.ctx, &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: draft.Layers()[0].Id}))

	refusing.Store(false)
	snapshot, err := draft.Publish(w.ctx, "", nil)
	w.check(err)
	w.restore(saved{snapshot, draft.Layers()})
	ask(w, w.sdk.Raw().SetName, move)
	named = ask(w, bare.GetName, &api.GetNameRequest{Name: "vm:latest"}).Snapshot
	w.expect(named == other.Id, named)
}

// addAbroad adds layers to a popular parent until one is on another shard, and releases the rest.
func (w *world) addAbroad(template saved) *client.Draft {
	for {
		draft := w.add(template.Head, randomLayers(1)...)
		if shardOf(draft.ID()) != shardOf(template.Id) {
			return draft
		}
		w.check(draft.Release(w.ctx))
	}
}
