package test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// These tests have the default settings, under which no answer is lost or stale.

func (w *world) barePin(snapshot string) *api.PinRequest {
	return &api.PinRequest{Token: token(), Holder: w.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: snapshot}, Presign: true}
}

func TestBareCallsOutlastTheLossOfAllDisksWithNoOperator(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, local.Options{Nodes: 3, Shards: 1})
	held, garbage := w.publishDurably(), w.publishDurably()
	released := ask(w, w.sdk.Raw().Pin, w.barePin(garbage.Id)).Hold
	w.delete(garbage)
	hold := ask(w, w.sdk.Raw().Pin, w.barePin(held.Id)).Hold
	ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: released.Id})
	refusing.Store(true)
	w.killAll()
	refusing.Store(false)
	w.loseDisks(w.cluster.Nodes()...)
	eventually(w, "recover succeeds", func() bool { return w.command(localtest.Binary(w), "recover", "--yes").Run() == nil })

	w.wantHolds(w.host, hold.Id)
	w.delete(held)
	w.waitUntilGone(garbage.layers...)
	w.waitForStatus(0, "All is well")
	w.wantStored(held)
}

// Such nodes cannot know whether a recovery has replaced them.
func TestNodesThatAreCutOffFromTheBucketServeOnlyRunningVMs(t *testing.T) {
	t.Parallel()
	var cutOff atomic.Bool
	serve := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if cutOff.Load() && !storetap.Presigned(req) {
			http.Error(reply, "slow down", http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(reply, req)
	}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: serve}, c.Stores[0].URL)
	}}))
	kept := w.publish("", 1)
	w.name("vm:latest", kept)
	running := ask(w, w.sdk.Raw().Pin, w.barePin(kept.Id))
	early := w.barePin(kept.Id)
	early.Ticket = ask(w, w.sdk.Raw().TakeTicket, &api.TakeTicketRequest{Token: token(), Holder: w.host.ID()}).Ticket

	cutOff.Store(true)
	bare := api.NewRepositoryServiceClient(http.DefaultClient, w.cluster.Nodes()[0].URL) // It does not retry.
	getName := func() error { return failure(bare.GetName(w.ctx, &api.GetNameRequest{Name: "vm:latest"})) }
	w.waitForStatus(1, "it answers no call")
	for _, err := range []error{
		getName(),
		failure(bare.Pin(w.ctx, early)),
		failure(bare.ListNames(w.ctx, &api.ListNamesRequest{})),
		failure(bare.GetName(w.ctx, &api.GetNameRequest{Name: "vm:unknown"})),
	} {
		w.expect(api.ReasonOf(err) == api.Unavailable, err)
	}
	ask(w, w.sdk.Raw().Heartbeat, &api.HeartbeatRequest{Holder: w.host.ID()})
	renewed := ask(w, w.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: running.Hold.Id, Proof: running.Renewal.Proof})
	w.expect(renewed.Unconfirmed && len(renewed.Chain) == 1, renewed)
	w.wantText(w.cli(0, "why", kept.Head), running.Hold.Id)

	cutOff.Store(false)
	eventually(w, "the name resolves again", func() bool { return getName() == nil })
	hold := ask(w, w.sdk.Raw().Pin, early).Hold
	w.expect(slices.Contains(w.holds(w.host), hold.Id), hold)
}

func TestARestartBesideADeadNodeServesAfterABarePin(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	kept := w.publish("", 1)
	w.waitForStatus(0, "All is well")
	hold := ask(w, w.sdk.Raw().Pin, w.barePin(kept.Id)).Hold
	w.killAll()
	for _, node := range w.cluster.Nodes()[1:] {
		w.start(node)
	}
	w.expect(slices.Contains(w.holds(w.host), hold.Id), hold)
}
