package test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A leader that has been frozen cannot know whether a salvage has brought its layers back. So it dates each
// DELETE from before its last ownership record, and the store refuses one that comes too long after that.
func TestADeleteIsDatedFromBeforeTheLastOwnershipRecord(t *testing.T) {
	t.Parallel()
	const signedAs = "20060102T150405Z"
	var recordsStopped atomic.Pointer[time.Time]
	var signed atomic.Value
	serve := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		body, _ := io.ReadAll(req.Body)
		req.Body = io.NopCloser(bytes.NewReader(body))
		deletes := req.URL.Query().Has("delete") && bytes.Contains(body, []byte("layers/")) && !bytes.Contains(body, []byte("/absent"))
		if deletes {
			recordsStopped.CompareAndSwap(nil, new(time.Now()))
		}
		stopped := recordsStopped.Load()
		writesRecord := req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/owners/")
		if writesRecord && stopped != nil && signed.Load() == nil || deletes && time.Since(*stopped) < 2*time.Second {
			http.Error(reply, "the gateway timed out", http.StatusGatewayTimeout)
			return
		}
		if deletes {
			signed.CompareAndSwap(nil, req.Header.Get("X-Amz-Date"))
		}
		store.ServeHTTP(reply, req)
	}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: serve}, c.Stores[0].URL)
	}}))
	s := w.publish("", 1)
	w.delete(s)
	w.waitUntilGone(s.layers...)
	date, err := time.Parse(signedAs, signed.Load().(string))
	w.check(err)
	if stopped := *recordsStopped.Load(); date.After(stopped) {
		t.Errorf("the DELETE is dated %v after the last record", date.Sub(stopped))
	}
}
