package test

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func anyRequest(*http.Request) bool { return true }

func (w *world) awaitUnwrittenRecord() {
	eventually(w, "the shard has given up on its record", func() bool {
		status, _ := w.command(localtest.Binary(w), "status", "--json").Output() // It fails if there is a problem.
		return bytes.Contains(status, []byte("record_unwritten"))
	})
}

func TestAShardAnswersButDeletesNothingWhileAFurtherBucketIsDown(t *testing.T) {
	t.Parallel()
	w, further := startWithAFurtherBucket(t, 3)
	kept, doomed := w.publish("", 1), w.publish("", 8)
	inFirstBucket := func() int { return len(doomed.layers) - len(slices.DeleteFunc(slices.Clone(doomed.layers), w.stored)) }
	stored := inFirstBucket()
	further.fail(http.StatusServiceUnavailable, anyRequest)
	defer further.heal()
	w.awaitUnwrittenRecord()

	ask(w, w.sdk.Raw().Pin, w.barePin(kept.Id))
	w.delete(doomed)
	w.leadingNode(0).Kill()
	ask(w, w.sdk.Raw().Pin, w.barePin(kept.Id))
	w.awaitUnwrittenRecord()
	w.expect(inFirstBucket() == stored, "a layer to be deleted although one bucket has no record of that")

	further.heal()
	w.waitUntilGone(doomed.layers...)
	w.restore(w.publish("", 2))
}

// Each request outlasts the lease, so each answer needs a write of its own.
func TestAStoreThatIsSlowerThanTheLeaseIsNotDown(t *testing.T) {
	t.Parallel()
	w, ways := startWithAilingStores(t, 3)
	s := w.publish("", 1)
	var headReads atomic.Int32
	for i := range ways {
		ways[i].set(func(reply http.ResponseWriter, r *http.Request, bucket http.Handler) {
			if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/owners/") {
				headReads.Add(1)
			}
			if clock.Sleep(r.Context(), 3*time.Second) {
				bucket.ServeHTTP(reply, r)
			}
		})
		defer ways[i].heal()
	}
	eventually(w, "the late polls have started some rounds", func() bool { return headReads.Load() > 2 })
	w.check(failure(w.sdk.Raw().Pin(w.within(time.Minute), w.barePin(s.Id))))
}

func TestWhyExplainsASnapshotWhileTheBucketIsDown(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string]int{"all answers wait": 1, "under a lease": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, ways := startWithAilingStores(t, nodes)
			s := w.publish("", 2)
			name := w.namespace() + ":latest"
			w.name(name, s)
			w.pin(s.Id)
			for i := range ways {
				ways[i].fail(http.StatusServiceUnavailable, anyRequest)
				defer ways[i].heal()
			}
			w.awaitUnwrittenRecord()
			for _, subject := range []string{s.Id, name, s.layers[0].Id} {
				w.wantText(w.cli(0, "why", subject, "--timeout", "30s"), s.Id, w.host.ID())
			}
		})
	}
}

func TestAHostThatHasJustRegisteredIsServedWithoutShardZero(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 5, Shards: 2, Configure: func(_ int, c *config.Node) { c.CacheMiB = 32 }}))
	base := w.publishOnShard(1)
	for range 5 { // A node may happen to have just asked for the list.
		w.expect(w.nodesThatKnow(w.register(token(), "boot").ID()) > 3, "a holder to be known only to as many nodes as shard 0 has")
	}
	late := w.register(token(), "boot")
	w.stopOnlyShardZero()
	w.check(failure(late.Pin(w.ctx, base.Id)))
}

func (w *world) nodesThatKnow(id string) (nodes int) {
	holder, err := ids.ParseHolder(id)
	w.check(err)
	for _, node := range w.cluster.Nodes() {
		peer := api.NewPeerServiceClient(http.DefaultClient, node.URL)
		nodes += min(len(ask(w, peer.ListHosts, &api.ListHostsRequest{AfterHolder: holder.Number - 1, FromCopy: true}).Hosts), 1)
	}
	return nodes
}
