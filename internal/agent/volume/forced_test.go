package volume_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

func (r *repository) command(t *testing.T, args ...string) error {
	_, err := r.output(t, args...)
	return err
}

func (r *repository) output(t *testing.T, args ...string) (string, error) {
	cmd := exec.CommandContext(t.Context(), localtest.BinaryFor(t, args), args...)
	cmd.Env = append(os.Environ(), "TIDEMARK_CLUSTER="+r.Path(), "TIDEMARK_STATE="+t.TempDir(), "TIDEMARK_CREDENTIAL="+r.Admin())
	output, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("tidemark %v: %w\n%s", args, err, output)
	}
	return localtest.WithoutWaits(output), nil
}

// startReplicatedRepository starts three nodes. While the flag is set, their shard can ship nothing.
func startReplicatedRepository(t *testing.T) (*repository, *atomic.Bool) {
	var refusesHeads atomic.Bool
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if refusesHeads.Load() && req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/owners/") {
			http.Error(reply, "slow down", http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(reply, req)
	}}
	var tapURL string
	r := startRepositoryWith(t, local.Options{Nodes: 3, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Testing.RecordEvery = time.Second
		c.Testing.WithoutLease = true
		if tapURL == "" {
			var err error
			tapURL, err = tap.Start(c.Stores[0].URL)
			must(t, err)
			t.Cleanup(tap.Close)
		}
		c.Stores[0].URL = tapURL
	}})
	return r, &refusesHeads
}

// The only disk that is left has both snapshots, but neither the volumes' holds nor the checkpoint.
// The bucket has the checkpoint, but not the idle volume's hold.
func TestVolumesOutliveTheLossOfAMajority(t *testing.T) {
	t.Parallel()
	r, refusesHeads := startReplicatedRepository(t)
	h := newHost(t, r)
	want := map[string]files{"idle": {"disk": noise(4 * block)}, "busy": {"disk": noise(4 * block)}}
	snapshots := map[string]*api.Snapshot{}
	maker := newHost(t, r)
	for name, content := range want {
		v := create(t, maker, name, map[string]int64{"disk": 0})
		write(t, v, "disk", content["disk"], 0)
		snapshots[name] = publish(t, maker, v)
		must(t, v.Close(maker.ctx()))
	}
	nodes := r.Nodes()
	time.Sleep(time.Second) // so that the first node has them
	nodes[0].Kill()
	busy := open(t, h, "busy", snapshots["busy"])
	change := func(offset int64) {
		data := noise(block)
		copy(want["busy"]["disk"][offset:], data)
		write(t, busy, "disk", data, offset)
	}
	change(0)
	checkpoint := publish(t, h, busy)
	change(block)
	refusesHeads.Store(true)
	idle := open(t, h, "idle", snapshots["idle"])

	for _, node := range nodes[1:] {
		node.Kill()
		must(t, os.RemoveAll(node.Dir))
	}
	refusesHeads.Store(false)
	for _, node := range nodes {
		must(t, node.Start())
	}
	eventually(t, func() error {
		status, err := raft.StatusOf(t.Context(), nil, nodes[0].URL)
		if err != nil || len(status.Stalled) == 0 || len(status.Stalled[0].Absent) > 0 || status.Hosted[0].Why == "" {
			return fmt.Errorf("the shard does not wait for an operator yet: %+v, %v", status.Stalled, err)
		}
		return nil
	})
	must(t, r.command(t, "recover", "--yes"))
	must(t, r.command(t, "fsck"))
	h.awaitHolds(snapshots["idle"].Head, checkpoint.Head) // before the resume, after which it could be too late
	saved := publish(t, h, busy)
	for _, snapshot := range snapshots {
		must(t, r.sdk.DeleteSnapshot(t.Context(), snapshot.Id))
	}
	must(t, r.command(t, "gc", "resume", "--unclean-stop"))
	expect(t, idle, want["idle"])
	expectSnapshot(t, r, saved, want["busy"])
}

// A checkpoint replaces the volume's base. If the catalog is lost just after it, only the new hold's
// URLs and proof can still reach the data.
func TestAVolumeCanBeReadIfTheCatalogIsLostJustAfterACheckpoint(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	want := files{"disk": noise(8 << 20)}
	maker := newHost(t, r)
	template := create(t, maker, "template", map[string]int64{"disk": 0})
	write(t, template, "disk", want["disk"], 0)
	h := newHost(t, r)
	v := open(t, h, "vm", publish(t, maker, template))
	copy(want["disk"], noise(block))
	write(t, v, "disk", want["disk"][:block], 0)

	// No request that is sent in the background reaches the node before it dies.
	slow := func(step string) {
		if step == "send to a node" {
			time.Sleep(200 * time.Millisecond)
		}
	}
	h.onStep.Store(&slow)
	publish(t, h, v)
	r.Nodes()[0].Kill()
	expect(t, v, want)
}

// The bucket's log has a volume's hold and not its release, so a recovery brings the hold back.
func TestAReleaseThatARecoveryUndoesIsRepeated(t *testing.T) {
	t.Parallel()
	r, refusesHeads := startReplicatedRepository(t)
	h := newHost(t, r)
	saved := func(name string) (*volume.Volume, string) {
		v := create(t, h, name, map[string]int64{"disk": 0})
		write(t, v, "disk", noise(block), 0)
		return v, publish(t, h, v).Head
	}
	closed, closedHead := saved("closed")
	h.awaitHolds(closedHead)
	_, keptHead := saved("kept") // its publish ships the first hold too
	h.awaitHolds(closedHead, keptHead)

	refusesHeads.Store(true)
	must(t, closed.Close(h.ctx()))
	eventually(t, func() error { // A listing would wait for the bucket.
		shard, err := r.sdk.Raw().GetCollector(t.Context(), &api.GetCollectorRequest{})
		if err == nil && shard.Holds != 1 {
			return fmt.Errorf("the shard has %d holds", shard.Holds)
		}
		return err
	})
	h.kill() // so that the test sees the hold come back
	for _, node := range r.Nodes() {
		node.Kill()
		must(t, os.RemoveAll(node.Dir))
	}
	refusesHeads.Store(false)
	for _, node := range r.Nodes() {
		must(t, node.Start())
	}
	eventually(t, func() error { return r.command(t, "recover", "--yes") })
	h.awaitHolds(closedHead, keptHead)

	h.start()
	h.awaitHolds(keptHead)
}
