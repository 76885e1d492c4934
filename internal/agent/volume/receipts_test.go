package volume_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/loopdisk"
)

// The process dies once the catalog has the snapshot, the user deletes that, and the caller repeats its token.
func TestATokenWhoseSnapshotWasDeletedUnseenMakesNoOther(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	o := volume.PublishOptions{Namespace: "token", Token: "once"}
	listed := func() (ids []string) {
		for snapshot, err := range r.sdk.Snapshots(t.Context(), o.Namespace) {
			must(t, err)
			ids = append(ids, snapshot.Id)
		}
		return ids
	}
	v := create(t, h, "sandbox", map[string]int64{"disk": 1})
	write(t, v, "disk", []byte{1}, 0)
	dieOnceItIsPublished(t, h, v, o)
	first := listed()
	if len(first) != 1 {
		t.Fatalf("the first try has made the snapshots %v", first)
	}
	must(t, r.sdk.DeleteSnapshot(t.Context(), first[0]))

	for range 2 {
		h.restart()
		checkpoint, err := h.Volume("sandbox").Freeze()
		must(t, err)
		_, err = checkpoint.Publish(h.ctx(), o)
		if second := listed(); len(second) > 0 || !errors.Is(err, api.SnapshotDeleted) {
			t.Fatalf("the token of the deleted %s has made %v, with the error %v", first[0], second, err)
		}
	}
	expectSnapshot(t, r, publish(t, h, h.Volume("sandbox")), files{"disk": {1}})
}

// The process dies once the catalog has the snapshot, and an operator releases its holds before it is back.
func TestATokenMakesOneSnapshotIfItsHoldIsReleasedDuringARestart(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fatalStep              string
		isForgotten, isDeleted bool
	}{
		"BeforeTheLink":                {fatalStep: "link a snapshot"},
		"BeforeTheReceipt":             {fatalStep: "write a receipt"},
		"WithItsSnapshot":              {fatalStep: "link a snapshot", isDeleted: true},
		"AndForgottenBeforeTheLink":    {fatalStep: "link a snapshot", isForgotten: true},
		"AndForgottenBeforeTheReceipt": {fatalStep: "write a receipt", isForgotten: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRepositoryWith(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, n *config.Node) {
				if c.isForgotten {
					n.Collector.TokenWindow = 10 * time.Second
				}
			}})
			h := newHost(t, r)
			o := volume.PublishOptions{Namespace: "token", Token: "once"}
			listed := func() (ids []string) {
				for snapshot, err := range r.sdk.Snapshots(t.Context(), o.Namespace) {
					must(t, err)
					ids = append(ids, snapshot.Id)
				}
				return ids
			}
			v := create(t, h, "sandbox", map[string]int64{"disk": 1})
			write(t, v, "disk", []byte{1}, 0)
			dieInCheckpoint(t, h, v, o, c.fatalStep, 1)
			h.kill()
			first := listed()[0]
			for hold, err := range r.sdk.Host(h.holder).Holds(t.Context()) {
				must(t, err)
				_, err = r.sdk.Raw().Release(t.Context(), &api.ReleaseRequest{Hold: hold.Id})
				must(t, err)
			}
			if c.isForgotten {
				r.outlastTokenWindow(t, r.sdk.Host(h.holder))
			}
			want := []string{first}
			if c.isDeleted {
				must(t, r.sdk.DeleteSnapshot(t.Context(), first))
				want = nil
			}

			for range 2 {
				h.start()
				checkpoint, err := h.Volume("sandbox").Freeze()
				must(t, err)
				repeated, err := checkpoint.Publish(h.ctx(), o)
				isRight := !c.isDeleted && repeated.GetId() == first || c.isDeleted && errors.Is(err, api.SnapshotDeleted)
				if got := listed(); !isRight || !slices.Equal(got, want) {
					t.Fatalf("the token of %s has answered %q with the error %v, and the namespace has %v", first, repeated.GetId(), err, got)
				}
				h.kill()
			}
			h.start()
			expectSnapshot(t, r, publish(t, h, h.Volume("sandbox")), files{"disk": {1}})
		})
	}
}

// The request may also be in the journal and never have been sent, or have been carried out with no reply.
func TestATokenMakesOneSnapshotIfHoldsAreReleasedAfterADeathAtAnyStep(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	for step, hasDied := int64(1), true; hasDied; step++ {
		o := volume.PublishOptions{Namespace: fmt.Sprint("step-", step), Token: "once"}
		v := create(t, h, "sandbox", map[string]int64{"disk": 1})
		write(t, v, "disk", []byte{byte(step)}, 0)
		checkpoint, err := v.Freeze()
		must(t, err)
		h.dieAt.Store(h.steps.Load() + step)
		_, _ = checkpoint.Publish(h.ctx(), o) // a dead process tells nobody
		hasDied = h.dead()
		h.kill()
		r.releaseAll(t)

		h.start()
		v = h.Volume("sandbox")
		checkpoint, err = v.Freeze()
		must(t, err)
		repeated, err := checkpoint.Publish(h.ctx(), o)
		must(t, err)
		for snapshot, err := range r.sdk.Snapshots(t.Context(), o.Namespace) {
			must(t, err)
			if snapshot.Id != repeated.Id {
				t.Fatalf("after a death at step %d, the token has made both %s and %s", step, snapshot.Id, repeated.Id)
			}
		}
		expectSnapshot(t, r, repeated, files{"disk": {byte(step)}})
		must(t, v.Close(h.ctx()))
		h.awaitClean()
	}
}

// The volume replaces the hold while it still lacks the receipt, and the process dies only then.
func TestATokenMakesOneSnapshotIfItsHoldIsReplacedBeforeARestart(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	o := volume.PublishOptions{Token: "once"}
	v := create(t, h, "sandbox", map[string]int64{"disk": 1})
	write(t, v, "disk", []byte{1}, 0)
	try := func() (*api.Snapshot, error) {
		checkpoint, err := h.Volume("sandbox").Freeze()
		must(t, err)
		return checkpoint.Publish(h.ctx(), o)
	}
	refuse := func(step string) bool { return step == "write a receipt" }
	h.refuse.Store(&refuse)
	first, err := try()
	must(t, err)
	for range 2 {
		r.releaseAll(t)
		if _, err := try(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("a repeat with no room for the receipt said: %v", err)
		}
		h.restart()
	}

	h.refuse.Store(nil)
	repeated, err := try()
	if err != nil || repeated.Id != first.Id {
		t.Fatalf("the token of %s has answered %q with the error %v", first.Id, repeated.GetId(), err)
	}
	expectSnapshot(t, r, repeated, files{"disk": {1}})
	must(t, h.Volume("sandbox").Close(h.ctx()))
	h.awaitClean()
}

// outlastTokenWindow waits until the catalog has forgotten the requests for the holds that have ended by now.
func (r *repository) outlastTokenWindow(t *testing.T, host *client.Host) {
	draft, err := host.AddLayers(t.Context(), "", client.Bytes("probe", []byte{1}))
	must(t, err)
	must(t, draft.Release(t.Context()))
	eventually(t, func() error {
		_, err := r.sdk.Raw().AddLayers(t.Context(), draft.Request())
		if errors.Is(err, api.TokenExpired) {
			return nil
		}
		return fmt.Errorf("a repeat still ends with %v", err)
	})
}

// The process that writes the receipt is not the one that was told the mode.
func TestATokensModeOutlivesADeathDuringThePublish(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	o := volume.PublishOptions{Namespace: "token", Token: "once", Mode: "without the VM"}
	dieOnceItIsPublished(t, h, create(t, h, "sandbox", map[string]int64{"disk": 1}), o)
	h.restart()
	repeat := func(mode string) error {
		checkpoint, err := h.Volume("sandbox").Freeze()
		must(t, err)
		_, err = checkpoint.Publish(h.ctx(), volume.PublishOptions{Token: o.Token, Mode: mode})
		return err
	}
	if err := repeat("with the VM"); !errors.Is(err, api.TokenMismatch) {
		t.Errorf("a repeat in another mode ended with %v", err)
	}
	must(t, repeat(o.Mode))
}

// A volume that has just been checkpointed outlasts a crash of its file system, and so must its receipts.
func TestATokenIsRememberedThroughACrashOfTheDisk(t *testing.T) {
	t.Parallel()
	loopdisk.Need(t)
	image := loopdisk.Create(t, "64M")
	h := newHostIn(t, startRepository(t, 1, 1), mountAt(t, image, t.TempDir()))
	v := create(t, h, "sandbox", map[string]int64{"disk": 1})
	o := volume.PublishOptions{Token: "once"}
	checkpoint, err := v.Freeze()
	must(t, err)
	first, err := checkpoint.Publish(h.ctx(), o)
	must(t, err)

	h.replaceDisk(t, loopdisk.Copy(t, image))
	repeated, err := h.Volume("sandbox").Receipts.Published(h.ctx(), o)
	if err != nil || repeated.GetId() != first.Id {
		t.Fatalf("the token of %s gave %v and %v", first.Id, repeated, err)
	}
}

// A fork, or a caller who closes the volume and opens it again, goes by the snapshot in its status.
func TestTheStatusNamesAConfirmedCheckpointThatIsNotYetRecorded(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	v := create(t, h, "sandbox", map[string]int64{"disk": 1})
	earlier := publish(t, h, v)
	write(t, v, "disk", []byte{1}, 0)
	var records atomic.Int64
	refuse := func(step string) bool { return step == "write a record" && records.Add(1) > 1 }
	h.refuse.Store(&refuse)
	defer h.refuse.Store(nil)
	confirmed := publish(t, h, v)
	wantShown := func(when string) {
		t.Helper()
		if shown := h.Volume("sandbox").Status().Snapshot; shown != confirmed.Id {
			t.Errorf("%s was confirmed, and %s the status names %s", confirmed.Id, when, shown)
		}
	}
	wantShown("at once")
	h.restart()
	wantShown("after a restart")

	// The volume asks the catalog again, and must not fall back on the snapshot before.
	must(t, r.sdk.DeleteSnapshot(t.Context(), confirmed.Id))
	h.restart()
	if err := tryCheckpoint(h, h.Volume("sandbox")); err == nil {
		t.Fatal("a checkpoint needed no record")
	}
	if shown := h.Volume("sandbox").Status().Snapshot; shown == earlier.Id {
		t.Errorf("%s was confirmed and deleted, and the status names the one before", confirmed.Id)
	}

	h.refuse.Store(nil)
	confirmed = publish(t, h, h.Volume("sandbox"))
	h.restart()
	wantShown("after it has been recorded")
}

// checkOutcome returns an error while a volume's record has a checkpoint that is not finished.
func (h *host) checkOutcome(v *volume.Volume) error {
	record, err := os.ReadFile(h.pathIn(v, "record"))
	if bytes.Contains(record, []byte(`"next"`)) {
		return errors.New("the checkpoint has no outcome yet")
	}
	return err
}

// The journal is gone, so the volume gives up waiting for the outcome of a checkpoint that it has confirmed.
func TestTheStatusNamesAConfirmedCheckpointWhoseHoldIsLost(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	v := create(t, h, "sandbox", map[string]int64{"disk": 1})
	publish(t, h, v)
	write(t, v, "disk", []byte{1}, 0)
	var records atomic.Int64
	refuse := func(step string) bool { return step == "write a record" && records.Add(1) > 1 }
	h.refuse.Store(&refuse)
	confirmed := publish(t, h, v)
	h.kill()
	h.refuse.Store(nil)
	must(t, os.RemoveAll(filepath.Join(h.dir, "state", "holds")))
	h.start()
	eventually(t, func() error { return h.checkOutcome(v) })
	h.restart()
	if shown := h.Volume("sandbox").Status().Snapshot; shown != confirmed.Id {
		t.Errorf("%s was confirmed, and the status names %s", confirmed.Id, shown)
	}
}

// A checkpoint that the next process would know nothing of is not confirmed until there is room.
func TestACheckpointIsNotConfirmedBeforeTheDiskNamesIt(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	v := create(t, h, "sandbox", map[string]int64{"disk": 1})
	var records atomic.Int64
	refuse := func(step string) bool {
		return step == "link a snapshot" || step == "write a record" && records.Add(1) > 1
	}
	h.refuse.Store(&refuse)
	try := func() (*api.Snapshot, error) {
		checkpoint, err := v.Freeze()
		must(t, err)
		return checkpoint.Publish(h.ctx(), volume.PublishOptions{Token: "once"})
	}
	for range 2 {
		if _, err := try(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("a checkpoint that the disk cannot name said: %v", err)
		}
	}
	h.refuse.Store(nil)
	confirmed, err := try()
	must(t, err)
	if shown := v.Status().Snapshot; shown != confirmed.Id {
		t.Errorf("%s was confirmed, and the status names %s", confirmed.Id, shown)
	}
}
