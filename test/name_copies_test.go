package test

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/shard"
)

func TestNoNodeShowsAPopularNameAsItWasOnceItHasMoved(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 3, time.Hour))
	const name = "popular:latest"
	old, latest := w.publish("", 1).Id, w.publish("", 1).Id
	w.check(failure(w.sdk.SetName(w.ctx, name, old)))
	peers := api.NewPeerServiceClient(http.DefaultClient, w.cluster.Nodes()[0].URL)
	eventually(w, "the name can be leased", func() bool {
		lease, _ := peers.LeaseName(w.ctx, &api.GetNameRequest{Name: name})
		return lease.GetLeased() && lease.Snapshot == old
	})

	var hasMoved atomic.Bool
	var warm, crowd sync.WaitGroup
	for _, node := range slices.Repeat(w.cluster.Nodes(), 8) {
		reader := api.NewRepositoryServiceClient(http.DefaultClient, node.URL)
		warm.Add(1)
		isWarm := sync.OnceFunc(warm.Done)
		crowd.Go(func() {
			defer isWarm()
			for reads := 1; w.ctx.Err() == nil; reads++ {
				isLater := hasMoved.Load()
				reply, err := reader.GetName(w.ctx, &api.GetNameRequest{Name: name})
				if err == nil && isLater {
					if reply.Snapshot != latest {
						t.Errorf("%s shows the name as it was", node.URL)
					}
					return
				}
				if reads == 30 {
					isWarm()
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	warm.Wait()
	_, err := w.sdk.SetName(w.ctx, name, latest)
	hasMoved.Store(true)
	crowd.Wait()
	w.check(err)
}

func TestANameIsPinnedWithoutShardZero(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 6, Shards: 3}))
	old, latest := w.publishOnShard(1), w.publishOnShard(1)
	peers := api.NewPeerServiceClient(http.DefaultClient, w.cluster.Nodes()[0].URL)
	setName := func(name, snapshot string) {
		_, err := w.sdk.SetName(w.ctx, name, snapshot)
		w.check(err)
		eventually(w, "the name is copied", func() bool {
			copied, err := shard.ResolveFromCopies(w.ctx, peers, nil, name)
			w.expect(err != nil || copied.Snapshot == snapshot, copied)
			return err == nil || snapshot == ""
		})
	}
	setName("moved:latest", old.Id)
	setName("removed:latest", old.Id)
	setName("moved:latest", latest.Id)
	setName("removed:latest", "")
	w.pin(old.Id) // A shard asks shard 0 about a holder only if that holds nothing there.

	w.stopShardZeroOfThree()
	hold := w.pin("moved:latest")
	w.expect(hold.Snapshot() == latest.Id, hold.Snapshot())
	_, err := w.sdk.Resolve(w.within(time.Second), "removed:latest")
	w.wantError(err, api.Unavailable)
}

// stopShardZeroOfThree kills two voters of shard 0 that have no other shard in common.
func (w *world) stopShardZeroOfThree() {
	nodes := w.cluster.Nodes()
	eventually(w, "two such voters are found", func() bool {
		_, text := w.ask(http.DefaultClient, "GET", nodes[0].URL+"/cluster/status", "")
		var status raft.Status
		w.check(json.Unmarshal([]byte(text), &status))
		voters := slices.DeleteFunc(slices.Clone(nodes), func(n *local.Process) bool { return status.Members[0].At(n.URL) == 0 })
		for i, a := range voters {
			b := voters[(i+1)%len(voters)]
			common := 0
			for _, members := range status.Members {
				if members.At(a.URL) != 0 && members.At(b.URL) != 0 {
					common++
				}
			}
			if common == 1 && len(voters) == 3 {
				a.Kill()
				b.Kill()
				return true
			}
		}
		return false
	})
}
