package test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/storetap"
)

// echoingTap imitates a store that takes any bytes, and reports the checksum that was declared for them.
func echoingTap(bucket s3.Bucket, name string) *storetap.Tap {
	const header = "X-Amz-Checksum-Sha256"
	var declared sync.Map
	return &storetap.Tap{
		Request: func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if r.Header.Get(header) == "" || !r.URL.Query().Has("X-Amz-Signature") {
				store.ServeHTTP(w, r)
				return
			}
			declared.Store(r.URL.Path, r.Header.Get(header))
			data, err := io.ReadAll(r.Body)
			if err != nil || bucket.Create(r.Context(), strings.TrimPrefix(r.URL.Path, "/"+name+"/"), data) != nil {
				w.WriteHeader(http.StatusPreconditionFailed)
			}
		},
		Reply: func(r *http.Response) {
			if sum, found := declared.Load(r.Request.URL.Path); found {
				r.Header.Set(header, sum.(string))
			}
		},
	}
}

func TestAChecksumThatTheStoreHasNotCheckedSealsNothing(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		bucket, err := s3.New(c.Stores[0])
		check(t, err)
		c.Stores[0].URL = startTap(t, echoingTap(bucket, c.Stores[0].Bucket), c.Stores[0].URL)
	}}))
	w.wantWrongBytesUnsealed()
}

func TestAStoreThatStopsCheckingChecksumsSealsNothingWrong(t *testing.T) {
	t.Parallel()
	var stopped atomic.Bool
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		bucket, err := s3.New(c.Stores[0])
		check(t, err)
		tap := echoingTap(bucket, c.Stores[0].Bucket)
		echo := tap.Request
		tap.Request = func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if stopped.Load() {
				echo(w, r, store)
			} else {
				store.ServeHTTP(w, r)
			}
		}
		c.Stores[0].URL = startTap(t, tap, c.Stores[0].URL)
	}}))
	w.publish("", 1)
	stopped.Store(true)
	w.wantWrongBytesUnsealed()
}

// wantWrongBytesUnsealed uploads other bytes than were declared, to a store that takes them.
func (w *world) wantWrongBytesUnsealed() {
	data := noise(1000)
	wrong := w.add("", client.Bytes("disk", data))
	upload := wrong.Layers()[0].Transfer
	req, err := http.NewRequestWithContext(w.ctx, http.MethodPut, upload.Url, bytes.NewReader(make([]byte, len(data))))
	w.check(err)
	for name, value := range upload.Headers {
		req.Header.Set(name, value)
	}
	resp, err := http.DefaultClient.Do(req)
	w.check(err)
	resp.Body.Close()
	w.expect(resp.StatusCode == http.StatusOK, "the store to refuse the wrong bytes")
	w.wantError(wrong.Seal(w.ctx), api.LayerNotSealed)
	w.restore(w.publish("", 1))
}
