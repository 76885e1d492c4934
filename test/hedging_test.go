package test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// The store never answers the first request for any object or range. A retry would come only after that request has been given up.
func TestAStalledTransferIsRepeatedWhileItWaits(t *testing.T) {
	t.Parallel()
	var stalled sync.Map
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, r *http.Request, store http.Handler) {
		if storetap.Presigned(r) {
			since, isRepeat := stalled.LoadOrStore(r.Method+r.URL.Path+r.Header.Get("Range"), time.Now())
			if !isRepeat {
				<-t.Context().Done()
				return
			}
			if waited := time.Since(since.(time.Time)); waited >= time.Minute {
				t.Errorf("a %s was repeated only when it had timed out", r.Method)
			}
		}
		store.ServeHTTP(reply, r)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	data := noise(100_000)
	snapshot, err := files.Push(w.ctx, w.host, files.PushOptions{Files: []files.File{{Name: "disk", Path: w.file(data)}}})
	w.check(err)
	hold, err := w.host.PinAny(w.ctx, snapshot.Id)
	w.check(err)
	dir := t.TempDir()
	_, err = files.Restore(w.ctx, hold, dir, files.RestoreOptions{})
	w.check(err)
	restored, err := os.ReadFile(filepath.Join(dir, "disk"))
	w.check(err)
	w.expect(bytes.Equal(restored, data), "other bytes")
	w.check(hold.Release(w.ctx))
}
