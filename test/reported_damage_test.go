package test

import (
	"net/http"
	"os"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/config"
)

// The scrub is off, so only the reader can make the node look at the layer.
func TestAPushFailsOnDamageThatARestoreHasMet(t *testing.T) {
	w := alteredStore(t, config.Collector{}, func(*http.Response) {})
	parent := w.cli(0, "push", "disk="+w.file(noise(1<<20)))
	damaged := w.chain(parent)[0]
	path := objectPath(w.store, damaged.Key)
	object, err := os.ReadFile(path)
	w.check(err)
	object[len(object)/2] ^= 1
	w.check(os.WriteFile(path, object, 0o600))

	w.cli(5, "restore", parent, w.TempDir())
	eventually(w, "the node knows of the damage", func() bool {
		found, _, err := w.sdk.Snapshot(w.ctx, parent)
		w.check(err)
		return found.Missing
	})

	_, err = files.Push(w.ctx, w.host, files.PushOptions{Parent: parent, Files: []files.File{{Name: "note", Path: w.file(noise(block))}}})
	w.expect(w.ctx.Err() == nil, "the push to wait until it was stopped")
	w.wantError(err, client.ErrMissing)
	w.wantText(err.Error(), damaged.Id)
}
