package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/image/imagetest"
)

// The receipt is that of a server that died two hours ago, just before it sent its Publish.
func TestAnImportBeginsAgainOnceItsPublishHasExpired(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--import-from", os.TempDir())
	source := imagetest.NewLayout(t, imagetest.Tar(t, imagetest.File("a", "b"))).Source()
	req := &api.ImportImageRequest{Token: "once", Image: &api.ImageSource{Source: source}, Size: 16 * mib}
	r, err := receipt.OfCall(req.Token, req)
	w.check(err)
	some, _, err := w.sdk.Snapshot(w.ctx, w.push(files{"disk": noise(page)}))
	w.check(err)
	r.Publish = &api.PublishRequest{Token: ids.TokenAt(time.Now().Add(-2*time.Hour).UnixMilli(), 0, 1).String(), Holder: h.Status().Holder, Head: some.Head}
	w.check(receipt.Dir(filepath.Join(h.State, "imports")).Write(receipt.KeyOf(req.Token), r))
	if _, err := w.sdk.Raw().Publish(w.ctx, r.Publish); !errors.Is(err, api.TokenExpired) {
		t.Fatalf("the old Publish ends with %v", err)
	}

	imported, err := h.ImportImage(w.ctx, req)
	w.check(err)
	w.check(w.sdk.DeleteSnapshot(w.ctx, imported.Snapshot.Id))
	_, err = h.ImportImage(w.ctx, req)
	w.wantError("a repeat after the deletion", err, api.SnapshotDeleted)
}
