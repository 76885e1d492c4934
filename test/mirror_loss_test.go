package test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A checkedSnapshot is a snapshot, as its client has seen it.
type checkedSnapshot struct {
	id, head string
	sums     [][sha256.Size]byte // of its whole chain
	// acknowledged is when its publish had returned. deleting is zero, or from before its deletion was sent, and deleted from after that had returned.
	acknowledged, deleting, deleted time.Time
}

// A checkedLoad saves chains and forks, and deletes most of what it has saved soon after.
type checkedLoad struct {
	sdk  *client.Client
	host *client.Host

	mu        sync.Mutex
	snapshots []*checkedSnapshot
}

func (c *checkedLoad) run(ctx context.Context, writer int) {
	var last *checkedSnapshot
	for ctx.Err() == nil {
		parent := last
		if parent == nil || len(parent.sums) > 6 || rand.N(4) == 0 {
			parent = c.anyLive()
		}
		next, err := c.save(ctx, parent, fmt.Sprint("writer-", writer))
		if err != nil {
			last = nil // Its parent may have been deleted meanwhile.
			continue
		}
		if last != nil && rand.N(8) != 0 {
			c.note(&last.deleting)
			if _, err := c.sdk.Raw().DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: last.id}); err == nil {
				c.note(&last.deleted)
			}
		}
		last = next
		time.Sleep(rand.N(40 * time.Millisecond))
	}
}

func (c *checkedLoad) note(at *time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*at = time.Now()
}

func (c *checkedLoad) countLive() (live int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.snapshots {
		if s.deleting.IsZero() {
			live++
		}
	}
	return live
}

// anyLive returns a recent snapshot to fork, or an empty one for a root.
func (c *checkedLoad) anyLive() *checkedSnapshot {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.snapshots); n > 0 {
		if s := c.snapshots[n-1-rand.N(min(n, 20))]; s.deleting.IsZero() && len(s.sums) < 5 {
			return s
		}
	}
	return &checkedSnapshot{}
}

func (c *checkedLoad) save(ctx context.Context, parent *checkedSnapshot, namespace string) (*checkedSnapshot, error) {
	data := make([]byte, 1+rand.N(20_000))
	for i := range data {
		data[i] = byte(rand.N(256))
	}
	draft, err := c.host.AddLayers(ctx, parent.head, client.Bytes("disk", data))
	if err != nil {
		return nil, err
	}
	snapshot, err := draft.Publish(ctx, namespace, nil)
	if err != nil {
		return nil, errors.Join(err, draft.Release(ctx))
	}
	sums := append(parent.sums[:len(parent.sums):len(parent.sums)], sha256.Sum256(data))
	s := &checkedSnapshot{id: snapshot.Id, head: draft.Head(), sums: sums, acknowledged: time.Now()}
	c.mu.Lock()
	c.snapshots = append(c.snapshots, s)
	c.mu.Unlock()
	return s, draft.Release(ctx)
}

// restores reads a snapshot's chain, and compares it with what was saved.
func (s *checkedSnapshot) restores(w *world) error {
	hold, err := w.host.Pin(w.ctx, s.id)
	if err != nil {
		return err
	}
	if len(hold.Chain()) != len(s.sums) {
		return fmt.Errorf("it has %d layers, and was saved with %d", len(hold.Chain()), len(s.sums))
	}
	for i, want := range s.sums {
		data, err := hold.Read(w.ctx, i)
		if got := sha256.Sum256(data); err != nil || !bytes.Equal(got[:], want[:]) {
			return fmt.Errorf("its layer %d differs: %v", i, err)
		}
	}
	return hold.Release(w.ctx)
}

// A checkedSandbox has what its writer has sent, and when each checkpoint was acknowledged.
type checkedSandbox struct {
	name         string
	sent         [][]byte
	acknowledged []time.Time
}

func (b *checkedSandbox) run(ctx context.Context, host *client.Host, writer client.SandboxWriter) {
	for parent := ""; ; time.Sleep(rand.N(20 * time.Millisecond)) {
		data := fmt.Append(nil, b.name, rand.Uint64())
		b.sent = append(b.sent, data)
		if len(b.sent)%10 == 0 {
			parent = ""
		}
		snapshot, err := saveCheckpoint(ctx, host, &writer, parent, client.Bytes("disk", data))
		if err != nil {
			return
		}
		parent, b.acknowledged = snapshot.Head, append(b.acknowledged, time.Now())
	}
}

func saveCheckpoint(ctx context.Context, host *client.Host, writer *client.SandboxWriter, parent string, layer client.Source) (*api.Snapshot, error) {
	namespace, _, _ := strings.Cut(writer.Name, "/")
	draft, err := host.Beside(writer.ID).AddLayersIn(ctx, namespace, parent, layer)
	if err != nil {
		return nil, err
	}
	snapshot, err := draft.PublishWith(ctx, client.PublishOptions{Namespace: namespace, Checkpoint: writer.NextCheckpoint()})
	if err == nil {
		writer.Sequence = snapshot.Sequence
	}
	return snapshot, cmp.Or(err, draft.Release(ctx))
}

// openNewSandbox returns the writer of a sandbox that starts from a template.
func (w *world) openNewSandbox(name string, template saved) (client.SandboxWriter, error) {
	hold, err := w.host.OpenNewSandbox(w.ctx, name, client.SandboxOptions{Source: template.Id})
	if err != nil {
		return client.SandboxWriter{}, err
	}
	return *hold.Writer(), hold.Release(w.ctx)
}

// wantResumed takes the sandbox over, which must have every checkpoint that was acknowledged before a time.
func (b *checkedSandbox) wantResumed(w *world, at time.Time) {
	w.Helper()
	owed, _ := slices.BinarySearchFunc(b.acknowledged, at, time.Time.Compare)
	box, err := w.sdk.Sandbox(w.ctx, b.name)
	w.check(err)
	if owed == 0 || box.Sequence < uint64(owed) {
		w.Fatalf("%s is at checkpoint %d, and %d were acknowledged before %v", b.name, box.Sequence, owed, at)
	}
	hold, err := w.host.OpenSandbox(w.ctx, b.name, box.Generation)
	w.check(err)
	head, err := hold.Read(w.ctx, len(hold.Chain())-1)
	w.check(errors.Join(err, readAll(w.ctx, hold), hold.Release(w.ctx)))
	w.expect(bytes.Equal(head, b.sent[box.Sequence-1]), "another head of "+b.name)
}

// farStore returns a proxy that delays each request.
func farStore(t *testing.T, delay time.Duration) *storetap.Tap {
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		time.Sleep(delay)
		store.ServeHTTP(reply, req)
	}}
	t.Cleanup(tap.Close)
	return tap
}

// The first site and its bucket are destroyed under load, at a random moment. Before that, the mirror's processes are
// killed and frozen, a node is killed, logs get new bases, and the mirror reclaims storage all the time.
func TestAMirrorOutlivesTheFirstSite(t *testing.T) {
	t.Parallel()
	w := startFirstSite(t, local.Options{
		Nodes: 3, Shards: 3, Stores: 2, Front: farStore(t, 15*time.Millisecond).Front, // Checkpoints then have intents.
		Configure: func(_ int, c *config.Node) { c.Log.BaseEvery = 3 * time.Second },
	})
	m := withMirror(w, local.Options{Nodes: 3}, time.Second)
	// Its last requests are never answered, so it has a client that need not close cleanly.
	sdk, err := client.New(client.Config{Nodes: w.cluster.File().URLs()})
	w.check(err)
	load := checkedLoad{sdk: sdk, host: sdk.Host(w.host.ID())}
	var writers sync.WaitGroup
	loading, stopLoad := context.WithCancel(w.ctx)
	defer stopLoad()
	for writer := range 4 {
		writers.Go(func() { load.run(loading, writer) })
	}
	template := w.publish("", 1)
	boxes := []*checkedSandbox{{name: "boxes/a"}, {name: "boxes/b"}}
	w.check(w.sdk.SetRetention(w.ctx, "boxes", &api.RetentionRule{KeepLast: 1}))
	for _, box := range boxes {
		writer, err := w.openNewSandbox(box.name, template)
		w.check(err)
		writers.Go(func() { box.run(loading, load.host, writer) })
	}
	processes := []*mirrorProcess{m.startMirror(), m.startMirror()}
	m.awaitWhole()
	for _, fault := range rand.Perm(4) {
		time.Sleep(rand.N(time.Second))
		switch victim := rand.N(len(processes)); fault {
		case 0:
			node := w.cluster.Nodes()[rand.N(3)]
			node.Kill()
			w.restart(node)
		case 1:
			w.check(processes[victim].Process.Signal(syscall.SIGSTOP))
			m.awaitWhole()
			w.check(processes[victim].Process.Signal(syscall.SIGCONT))
		default:
			processes[victim].end(syscall.SIGKILL)
			processes[victim] = m.startMirror()
		}
	}
	eventually(w, "enough snapshots are there to be owed", func() bool { return load.countLive() >= 20 })
	shown := m.awaitWhole()
	time.Sleep(rand.N(time.Second))
	m.destroyFirstSite()
	stopLoad()
	_ = sdk.Close(loading)
	writers.Wait()

	second, at := m.promote()
	if at.Before(shown) {
		t.Fatalf("it went back to %v, although status had shown %v", at, shown)
	}
	for _, p := range processes { // They have outlived the first site, and must notice the promotion.
		<-p.done
		w.wantText(p.said(), "has been promoted")
	}
	var checks errgroup.Group
	checks.SetLimit(8)
	owed := 0
	for _, s := range load.snapshots {
		isOwed := s.acknowledged.Before(at) && (s.deleting.IsZero() || s.deleting.After(at.Add(time.Millisecond)))
		if isOwed {
			owed++
		}
		checks.Go(func() error {
			err := s.restores(second)
			isGone := errors.Is(err, api.NotFound) || errors.Is(err, api.SnapshotDeleted)
			switch {
			case err == nil && !s.deleted.IsZero() && s.deleted.Before(at):
				return fmt.Errorf("%s is back, although it was deleted at %v, before %v", s.id, s.deleted, at)
			case err != nil && (isOwed || !isGone):
				return fmt.Errorf("%s, of %v, does not restore as of %v: %w", s.id, s.acknowledged, at, err)
			}
			return nil
		})
	}
	w.check(checks.Wait())
	t.Logf("%d snapshots were saved, and %d were owed", len(load.snapshots), owed)
	w.expect(owed > 10, "some snapshots to be owed")
	for _, box := range boxes {
		box.wantResumed(second, at)
	}
	second.restore(second.publish("", 1))
}
