package test

import (
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestAnRmThatWasCutOffUndoesNoUndeletion(t *testing.T) {
	t.Parallel()
	var whileCutOff atomic.Pointer[func()]
	var isCutOff atomic.Bool
	w := startIntercepted(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if !isCutOff.Load() || !strings.HasSuffix(r.URL.Path, "/GetSnapshot") {
			node.ServeHTTP(w, r)
			return
		}
		if meanwhile := whileCutOff.Swap(nil); meanwhile != nil {
			(*meanwhile)()
			isCutOff.Store(false)
		}
		w.WriteHeader(http.StatusBadGateway)
	})
	id := w.pushText("", "1").Id
	w.cli(0, "rm", "--yes", id)
	whileCutOff.Store(new(func() {
		time.Sleep(3 * time.Second)
		if _, err := w.sdk.Raw().UndeleteSnapshot(w.ctx, &api.UndeleteSnapshotRequest{Snapshot: id}); err != nil {
			t.Error(err)
		}
	}))
	isCutOff.Store(true)
	w.wantText(w.cli(4, "rm", "--now", "--yes", id), "undeleted")
	ask(w, w.sdk.Raw().GetSnapshot, &api.GetSnapshotRequest{Snapshot: id})
	w.cli(0, "rm", "--now", "--yes", id+"@1")
}

// startHoldingUp returns a world, and a function that has something done while the next request of a call is on its way.
func startHoldingUp(t *testing.T) (_ *world, holdUp func(call string, meanwhile func())) {
	var pending sync.Map
	w := startIntercepted(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if meanwhile, found := pending.LoadAndDelete(path.Base(r.URL.Path)); found {
			meanwhile.(func())()
		}
		node.ServeHTTP(w, r)
	})
	return w, func(call string, meanwhile func()) { pending.Store(call, meanwhile) }
}

// meanwhile is for a call that another goroutine than the test's makes.
func (w *world) meanwhile(_ any, err error) {
	if err != nil {
		w.Error(err)
	}
}

func TestAPurgeWithASlowFirstTryUndoesNoUndeletion(t *testing.T) {
	t.Parallel()
	w, holdUp := startHoldingUp(t)
	id := w.pushText("", "1").Id
	for count := range uint64(2) {
		w.cli(0, "rm", "--yes", fmt.Sprint(id, "@", count))
		holdUp("DeleteSnapshot", func() { w.meanwhile(w.sdk.Undelete(w.ctx, id)) })
		_, err := w.sdk.Delete(w.ctx, id, client.Deletion{Mode: api.TrashMode_TRASH_MODE_PURGE, Undeletions: &count})
		w.wantError(err, api.SnapshotUndeleted)
		ask(w, w.sdk.Raw().GetSnapshot, &api.GetSnapshotRequest{Snapshot: id})
	}
}

func TestAnRmUndoesNoUndeletionOfItsFirstMoments(t *testing.T) {
	t.Parallel()
	w, holdUp := startHoldingUp(t)
	id := w.pushText("", "1").Id
	w.cli(0, "rm", "--yes", id)
	holdUp("GetSnapshot", func() { w.meanwhile(w.sdk.Undelete(w.ctx, id)) })
	w.wantText(w.cli(4, "rm", "--now", "--yes", id), "undeleted")
	ask(w, w.sdk.Raw().GetSnapshot, &api.GetSnapshotRequest{Snapshot: id})
	w.cli(0, "rm", "--now", "--yes", id+"@1")
}

// trashedSandbox returns a sandbox that is in the trash. It alone keeps the layers from which it began.
func (w *world) trashedSandbox(checkpoints int) *api.Sandbox {
	template := w.publish("", 1)
	w.cli(0, "sandbox", "create", "acme/box", template.Id)
	id := w.sandbox("acme/box").Id
	writer := w.openSandbox(w.host, id, 0)
	writer.namespace = "acme"
	for range checkpoints {
		writer.save("")
	}
	writer.close()
	w.cli(0, "rm", "--yes", "--now", template.Id)
	w.cli(0, "rm", "--yes", id)
	return w.sandbox(id)
}

func TestAHeldUpCommandUndoesNoUndeletionOfASandbox(t *testing.T) {
	t.Parallel()
	undelete := func(w *world, box *api.Sandbox) { w.meanwhile(w.sdk.UndeleteSandbox(w.ctx, box)) }
	for name, c := range map[string]struct {
		checkpoints int
		meanwhile   func(*world, *api.Sandbox)
	}{
		"with checkpoints": {2, undelete},
		"rolled back": {2, func(w *world, box *api.Sandbox) {
			back, err := w.sdk.UndeleteSandbox(w.ctx, box)
			w.meanwhile(back, err)
			w.meanwhile(w.sdk.RollBackSandbox(w.ctx, back, 1))
		}},
		"with no checkpoint": {0, undelete},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, holdUp := startHoldingUp(t)
			for _, purge := range [][]string{{"rm", "--now", "--yes"}, {"sandbox", "delete", "--now"}} {
				box := w.trashedSandbox(c.checkpoints)
				holdUp("GetSandbox", func() { c.meanwhile(w, box) })
				w.wantText(w.cli(4, append(purge, box.Id)...), "undeleted")
				w.expect(!w.sandbox(box.Id).Deleted, "the sandbox is deleted")
				w.cli(0, "rm", "--yes", box.Id+"@1")
				w.cli(0, append(purge, box.Id+"@1")...)
				w.wantError(failure(w.sdk.Sandbox(w.ctx, box.Id)), api.NotFound)
			}
		})
	}
}

func TestABrieflyHeldUpRmUndoesNoUndeletionOfASandboxWithNoCheckpoint(t *testing.T) {
	t.Parallel()
	w, holdUp := startHoldingUp(t)
	for range 10 {
		box := w.trashedSandbox(0)
		holdUp("GetSandbox", func() { w.meanwhile(w.sdk.UndeleteSandbox(w.ctx, box)) })
		said, err := w.command(localtest.Binary(t), "rm", "--now", "--yes", box.Id).CombinedOutput()
		if err == nil {
			w.wantError(failure(w.sdk.Sandbox(w.ctx, box.Id)), api.NotFound)
			t.Fatalf("an rm from before the undeletion has destroyed the sandbox")
		}
		w.wantText(string(said), "undeleted")
		w.cli(0, "rm", "--yes", box.Id+"@1")
	}
}

func TestACountIsForOneUndeletion(t *testing.T) {
	t.Parallel()
	w, _ := startHoldingUp(t)
	id := w.pushText("", "1").Id
	w.wantText(w.cli(4, "rm", "--yes", id+"@1"), "never been undeleted")
	w.cli(0, "name", "set", "base:1", id)
	w.cli(0, "rm", "--yes", "base:1@0")
	w.cli(0, "undelete", id)
	w.cli(0, "rm", "--dry-run", "base:1")
	w.wantText(w.cli(4, "rm", "--yes", "base:1"), id+"@1")
	w.cli(0, "rm", "--yes", "base:1@1")
	w.cli(0, "undelete", id)
	w.wantText(w.cli(4, "rm", "--yes", "base:1@1"), id+"@2")
}

func TestACopyReplacesASnapshotUnlessThatWasUndeletedSince(t *testing.T) {
	t.Parallel()
	w, _ := startHoldingUp(t)
	id := w.pushText(w.pushText("", "1").Id, "2").Id
	w.cli(0, "rm", "--yes", id)
	w.cli(0, "undelete", id)
	w.cli(0, "namespace", "set", w.namespace(), "--trash", "1h")
	copied := w.cli(0, "squash", id)
	_, _, err := w.sdk.Snapshot(w.ctx, id)
	w.wantError(err, api.SnapshotDeleted)
	w.cli(0, "undelete", id)
	w.wantError(w.sdk.Replace(w.ctx, id, copied), api.SnapshotUndeleted)
}
