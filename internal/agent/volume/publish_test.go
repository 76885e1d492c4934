package volume_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A VM may be resumed only on a volume that is as it was opened, so a checkpoint must not make a
// changed one look like that while it moves the changes into a layer.
func TestAChangedVolumeIsNotAsOpenedAtTheEndOfACheckpoint(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	template := publish(t, h, create(t, h, "template", map[string]int64{"memory": block, "disk": block}))
	v, err := h.Open(h.ctx(), "vm", template.Id, volume.OpenOptions{Memory: "memory"})
	must(t, err)
	if !v.IsAsOpened() {
		t.Fatal("a new volume is not as it was opened")
	}
	write(t, v, "disk", noise(block), 0)

	var checks atomic.Int64
	check := func(step string) {
		if !strings.HasPrefix(step, "remove") {
			return
		}
		checks.Add(1)
		if v.IsAsOpened() {
			t.Errorf("at the step %q, the volume passes for unchanged", step)
		}
	}
	h.onStep.Store(&check)
	publish(t, h, v)
	h.onStep.Store(nil)
	if checks.Load() == 0 {
		t.Fatal("the checkpoint has removed nothing")
	}
}

// startGranting returns the client of the host "web" in a new repository, and a function that signs its grants for new chains.
func startGranting(t *testing.T) (_ *client.Client, grant func() string) {
	r := &repository{Cluster: localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true, Configure: func(_ int, n *config.Node) {
		n.Access.Grants = true
	}})}
	credential := filepath.Join(t.TempDir(), "host.pem")
	must(t, r.command(t, "certs", "issue", "host", "web", "--dir", r.Authority(), "--out", credential))
	sdk, err := client.New(client.Config{Nodes: r.File().URLs(), Credential: credential})
	must(t, err)
	created := r.wordsOf(t, "api-key", "create", "scheduler", "--write", "ml", "--sign-grants")
	signer, err := client.NewSigner(created[len(created)-1])
	must(t, err)
	return sdk, func() string {
		signed, err := signer.Sign(client.Grant{Host: "web", Namespace: "ml", Deadline: time.Now().Add(time.Hour)})
		must(t, err)
		return signed
	}
}

// Where hosts need grants, a fork needs no new one, even while the checkpoint that the volume names
// has not yet become its base.
func TestTheLatestCheckpointCanBeForkedAsSoonAsItIsNamed(t *testing.T) {
	t.Parallel()
	sdk, grant := startGranting(t)

	// The checkpoint writes its receipt after it has named its snapshot, and before it moves the base.
	reached := make(chan struct{})
	resume := make(chan struct{})
	defer close(resume)
	m := startManager(t, sdk, "web", func(step string) error {
		if step == "write a receipt" {
			reached <- struct{}{}
			<-resume
		}
		return nil
	})
	v, err := m.Create(t.Context(), "vm", map[string]int64{"disk": block}, volume.OpenOptions{Grant: grant()})
	must(t, err)
	// The volume has an extension and no base, then a base alone, and then both.
	for round := range 3 {
		if round == 2 {
			must(t, v.Grant.Extend(t.Context(), grant()))
		}
		want := files{"disk": noise(block)}
		write(t, v, "disk", want["disk"], 0)
		checkpoint, err := v.Freeze()
		must(t, err)
		done := make(chan error, 1)
		go func() {
			_, err := checkpoint.Publish(t.Context(), volume.PublishOptions{Token: fmt.Sprint(round)})
			done <- err
		}()
		select {
		case <-reached:
		case err := <-done:
			t.Fatalf("the checkpoint has written no receipt: %v", err)
		}
		for _, snapshot := range []string{v.Status().Snapshot, ""} {
			fork, err := m.Open(t.Context(), "fork", snapshot, volume.OpenOptions{ForkOf: v})
			must(t, err)
			expect(t, fork, want)
			must(t, fork.Close(t.Context()))
		}
		resume <- struct{}{}
		must(t, <-done)
	}
}

// An operator ends a checkpoint's hold and deletes its snapshot before the volume has recorded it, and
// the collector takes the layer. The volume then has the only copy of the writes.
func TestAVolumeKeepsItsWritesIfItCannotHoldItsCheckpoint(t *testing.T) {
	t.Parallel()
	destroy := func(t *testing.T, h *host) {
		for snapshot, err := range h.repository.sdk.Snapshots(t.Context(), "saved") {
			must(t, err)
			must(t, h.repository.sdk.DeleteSnapshot(t.Context(), snapshot.Id))
		}
		for hold, err := range h.repository.sdk.Host(h.holder).Holds(t.Context()) {
			must(t, err)
			_, err = h.repository.sdk.Raw().Release(t.Context(), &api.ReleaseRequest{Hold: hold.Id})
			must(t, err)
		}
		h.repository.awaitEmpty(t)
	}
	for name, interrupt := range map[string]func(t *testing.T, h *host, publish func() error){
		"BeforeTheProof": func(t *testing.T, h *host, publish func() error) {
			stall := func(step string) {
				if step == "link a snapshot" {
					destroy(t, h)
				}
			}
			h.onStep.Store(&stall)
			defer h.onStep.Store(nil)
			if err := publish(); !errors.Is(err, api.SnapshotDeleted) {
				t.Errorf("the checkpoint of a deleted snapshot ended with %v", err)
			}
		},
		"WhileTheDiskIsFull": func(t *testing.T, h *host, publish func() error) {
			var refused atomic.Bool
			refuse := func(step string) bool {
				if step != "write a receipt" || refused.Swap(true) {
					return false
				}
				destroy(t, h)
				return true
			}
			h.refuse.Store(&refuse)
			must(t, publish())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHost(t, startRepository(t, 1, 1))
			v := create(t, h, "vm", map[string]int64{"disk": block})
			want := files{"disk": noise(block)}
			write(t, v, "disk", want["disk"], 0)
			interrupt(t, h, func() error {
				checkpoint, err := v.Freeze()
				must(t, err)
				_, err = checkpoint.Publish(h.ctx(), volume.PublishOptions{Namespace: "saved", Token: "once"})
				return err
			})
			eventually(t, func() error { return h.checkOutcome(v) })
			h.restartCold()
			v = h.Volume("vm")
			expect(t, v, want)
			expectSnapshot(t, h.repository, publish(t, h, v), want)
		})
	}
}

// A fence that comes just after the publish ends the hold, but the snapshot is there.
func TestACheckpointIsConfirmedWithoutItsHoldIfItsSnapshotExists(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	v := create(t, h, "vm", map[string]int64{"disk": block})
	want := files{"disk": noise(block)}
	write(t, v, "disk", want["disk"], 0)
	fence := func(step string) {
		if step == "link a snapshot" {
			must(t, h.repository.sdk.Fence(t.Context(), h.holder, "a test"))
			eventually(t, func() error {
				if held := h.held(); len(held) > 0 {
					return fmt.Errorf("the fence has left %v", held)
				}
				return nil
			})
		}
	}
	h.onStep.Store(&fence)
	o := volume.PublishOptions{Token: "once"}
	checkpoint, err := v.Freeze()
	must(t, err)
	confirmed, err := checkpoint.Publish(h.ctx(), o)
	must(t, err)
	expectSnapshot(t, h.repository, confirmed, want)
	if repeated, err := v.Receipts.Published(h.ctx(), o); repeated.GetId() != confirmed.Id {
		t.Errorf("the token of %s gave %v and %v", confirmed.Id, repeated, err)
	}
	h.restartCold()
	expect(t, h.Volume("vm"), want)
}
