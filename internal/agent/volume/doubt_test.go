package volume_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// newRestorableHost returns the only host of a new repository. It registers again when it is asked to, as an agent does.
func newRestorableHost(t *testing.T) *host {
	h := newHost(t, startRepositoryWith(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, n *config.Node) {
		n.Testing.RecordEvery = time.Second
	}}))
	h.options.ConfirmHost = func(ctx context.Context) (*client.Host, error) {
		return h.life.sdk.Register(ctx, "host-1", h.options.BootID)
	}
	h.restart()
	return h
}

func (r *repository) takeBackup(t *testing.T) string { return r.wordsOf(t, "backup", "take")[0] }

// restore takes the only node back to a backup, and leaves deletion paused.
func (r *repository) restore(t *testing.T, backup string) {
	localtest.Salvage(t, r.Cluster, "--to", backup)
	must(t, r.command(t, "fsck"))
}

// deleteCache removes the cache's files under the running process.
func (h *host) deleteCache() { must(h.t, os.RemoveAll(filepath.Join(h.dir, "cache"))) }

// once runs f at the host's next step of this name.
func (h *host) once(step string, f func()) {
	f = sync.OnceFunc(f)
	tell := func(name string) {
		if name == step {
			f()
		}
	}
	h.onStep.Store(&tell)
}

// A checkpoint compares its blocks with those of its parent, which may be a merge that no read has needed before.
func TestALostMergeStopsNoCheckpoint(t *testing.T) {
	t.Parallel()
	h := newRestorableHost(t)
	l, v := newLineage(t, h)
	backup := h.repository.takeBackup(t)
	for holdOfMerge(t, h, v) == nil {
		l.step(h, v, volume.PublishOptions{})
		v.AwaitMerge()
	}
	h.repository.restore(t, backup)
	h.deleteCache()
	l.newest = nil
	l.step(h, v, volume.PublishOptions{})
	expectSnapshot(t, h.repository, l.newest, l.files)
}

// The catalog goes back to the middle of a checkpoint. It has the layer and its hold, but not the seal.
func TestAVolumeCanBeReadAndSavedIfOnlyItsSealIsLost(t *testing.T) {
	t.Parallel()
	h := newRestorableHost(t)
	want := files{"disk": noise(4 * block)}
	v := create(t, h, "vm", map[string]int64{"disk": 0})
	write(t, v, "disk", want["disk"], 0)
	backup := sync.OnceValue(func() string { return h.repository.takeBackup(t) })
	h.onPut(func(*http.Request) error {
		backup()
		return nil
	})
	publish(t, h, v)
	h.repository.restore(t, backup())
	h.restartCold()
	v = h.Volume("vm")
	got, err := readFiles(h.ctx(), v)
	must(t, err)
	must(t, got.equal(want))
	expectSnapshot(t, h.repository, publish(t, h, v), want)
}

// The process has recovered its holds from the journal, and the catalog loses them before it has asked for URLs.
func TestARecoveredHoldIsReadOnItsProof(t *testing.T) {
	t.Parallel()
	h := newRestorableHost(t)
	backup := h.repository.takeBackup(t)
	want := noise(block)
	path := filepath.Join(t.TempDir(), "journal")
	journal, err := h.life.sdk.OpenJournal(h.ctx(), path)
	must(t, err)
	draft, err := h.life.sdk.Host(h.holder).Journalled(journal, "vm").AddLayers(h.ctx(), "", client.Bytes("test", want))
	must(t, err)
	must(t, draft.Seal(h.ctx()))
	if draft.OpenOnProof() != nil {
		t.Fatal("a draft that was never opened has a proof")
	}
	_, err = draft.Open(h.ctx())
	must(t, err)
	must(t, journal.Close())

	h.restart()
	journal, err = h.life.sdk.OpenJournal(h.ctx(), path)
	must(t, err)
	defer journal.Close()
	journal.KeepDoubtful(func(string) ([]*api.Layer, []byte) { return draft.Layers(), nil })
	kept, err := journal.Recover(h.ctx(), nil)
	must(t, err)
	h.repository.restore(t, backup)
	ctx := h.ctx()
	if _, err := kept[0].Draft.Open(ctx); !api.HoldInDoubt.In(err) || ctx.Err() != nil {
		t.Fatalf("opening a lost hold must not wait for an operator, but it ended with %v", err)
	}
	got, err := kept[0].Draft.OpenOnProof().Read(ctx, 0)
	must(t, err)
	if string(got) != string(want) {
		t.Error("the layer has other bytes")
	}
}

// While deletion is paused, a hold that somebody has ended looks like one that is lost.
func TestAHoldInDoubtWithNoProofStopsNoCheckpoint(t *testing.T) {
	t.Parallel()
	h := newRestorableHost(t)
	h.repository.restore(t, h.repository.takeBackup(t))
	want := files{"disk": noise(4 * block)}
	v := create(t, h, "vm", map[string]int64{"disk": 0})
	write(t, v, "disk", want["disk"], 0)
	h.once("link a snapshot", func() { h.repository.releaseAll(t) })
	publish(t, h, v)
	h.deleteCache()
	expectSnapshot(t, h.repository, publish(t, h, v), want)
	expect(t, v, want)
}

// A checkpoint's snapshot, hold and layer all go before the volume has the proof, as they can when a loss is accepted.
func TestACheckpointThatIsGoneBeforeItsProofLosesNoWrite(t *testing.T) {
	t.Parallel()
	h := newRestorableHost(t)
	want := files{"disk": noise(4 * block)}
	v := create(t, h, "vm", map[string]int64{"disk": 0})
	write(t, v, "disk", want["disk"], 0)
	h.once("link a snapshot", func() {
		listed, err := h.repository.sdk.Raw().ListSnapshots(t.Context(), &api.ListSnapshotsRequest{})
		must(t, err)
		must(t, h.repository.sdk.DeleteSnapshot(t.Context(), listed.Snapshots[0].Id))
		h.repository.releaseAll(t)
		eventually(t, func() error {
			if state := stateOf(t, h, listed.Snapshots[0].Head); state != api.LayerState_LAYER_STATE_DELETED {
				return fmt.Errorf("the layer is %v", state)
			}
			return nil
		})
	})
	checkpoint, err := v.Freeze()
	must(t, err)
	_, _ = checkpoint.Publish(h.ctx(), volume.PublishOptions{}) // its snapshot did exist, so either answer is right
	h.deleteCache()
	expectSnapshot(t, h.repository, publish(t, h, v), want)
}

// releaseAll ends the holds of the host that newRestorableHost has made, as an operator can.
func (r *repository) releaseAll(t *testing.T) {
	holder, err := r.sdk.Register(t.Context(), "host-1", "first")
	must(t, err)
	for hold, err := range holder.Holds(t.Context()) {
		must(t, err)
		_, err = r.sdk.Raw().Release(t.Context(), &api.ReleaseRequest{Hold: hold.Id})
		must(t, err)
	}
}

// The operator waits only five minutes, so a check that a restart or an outage has prevented cannot be left to the next one.
func TestAMissedCheckOfTheHoldsIsMadeUpFor(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"Restart", "Outage"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			h := newRestorableHost(t)
			v := create(t, h, "vm", map[string]int64{"disk": 0})
			write(t, v, "disk", noise(4*block), 0)
			head := publish(t, h, v).Head
			backup := h.repository.takeBackup(t)
			found, err := h.repository.sdk.Raw().GetLayer(t.Context(), &api.GetLayerRequest{Layer: head})
			must(t, err)
			store := h.repository.File().Stores()[0]
			must(t, os.Remove(filepath.Join(store.Dir, store.Bucket, found.Layer.Key)))

			node := h.repository.Nodes()[0]
			node.Kill()
			if fault == "Outage" {
				h.CheckHolds()
				time.Sleep(7 * time.Second) // The check gives up meanwhile.
			}
			localtest.Salvage(t, h.repository.Cluster, "--to", backup)
			_ = h.repository.command(t, "fsck") // It fails, because the layer is missing.
			if fault == "Restart" {
				h.restart()
			}
			eventually(t, func() error {
				if !h.Volume("vm").Status().AtRisk {
					return errors.New("the volume is not at risk")
				}
				return nil
			})
		})
	}
}

// A layer goes missing between a checkpoint's publish and its confirmation, and comes back. If the volume counted
// as closed from then on, a stale host would displace all its checkpoints.
func TestAVolumeStaysOpenAfterACheckpointWithAMissingLayer(t *testing.T) {
	t.Parallel()
	h := newRestorableHost(t)
	r := h.repository
	want := files{"disk": noise(4 * block)}
	v := create(t, h, "vm", map[string]int64{"disk": 0})
	write(t, v, "disk", want["disk"], 0)
	onlySnapshot := func() *api.Snapshot {
		listed, err := r.sdk.Raw().ListSnapshots(t.Context(), &api.ListSnapshotsRequest{})
		must(t, err)
		return listed.Snapshots[0]
	}
	var object string
	h.once("link a snapshot", func() {
		found, err := r.sdk.Raw().GetLayer(t.Context(), &api.GetLayerRequest{Layer: onlySnapshot().Head})
		must(t, err)
		object = filepath.Join(r.File().Store.Dir, r.File().Store.Bucket, found.Layer.Key)
		must(t, os.Rename(object, filepath.Join(h.dir, "object")))
		_ = r.command(t, "fsck") // it reports the loss
	})
	if err := tryCheckpoint(h, v); !errors.Is(err, client.ErrMissing) {
		t.Fatalf("the checkpoint said: %v", err)
	}
	must(t, os.Rename(filepath.Join(h.dir, "object"), object))
	must(t, r.command(t, "fsck"))
	for range 2 {
		other := create(t, h, "other", nil)
		must(t, r.sdk.DeleteSnapshot(t.Context(), publish(t, h, other).Id))
		must(t, other.Close(h.ctx())) // this waits for all releases
		if h.held()[onlySnapshot().Head] == 0 {
			t.Fatal("the volume has let go of its checkpoint")
		}
		h.restart()
	}

	v = h.Volume("vm")
	last := publish(t, h, v)
	expectSnapshot(t, r, last, want)
	h.awaitHolds(last.Head)
	must(t, v.Close(h.ctx()))
	h.awaitClean()
}
