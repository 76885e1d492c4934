package test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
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

// startStoppable starts a cluster whose store echoes checksums while a flag is set. If the
// nodes have a gateway each, only those do so through which a layer has come meanwhile.
func startStoppable(t *testing.T, nodes int, gatewayEach bool, stopped *atomic.Bool) *world {
	var url string
	return enter(t, localtest.Start(t, local.Options{Nodes: nodes, Shards: 1, Configure: func(_ int, c *config.Node) {
		if url == "" || gatewayEach {
			bucket, err := s3.New(c.Stores[0])
			check(t, err)
			tap := echoingTap(bucket, c.Stores[0].Bucket)
			echo := tap.Request
			var faulty atomic.Bool
			faulty.Store(!gatewayEach)
			tap.Request = func(w http.ResponseWriter, r *http.Request, store http.Handler) {
				if stopped.Load() && r.Method == http.MethodPut && strings.Contains(r.URL.Path, s3.LayersPrefix) {
					faulty.Store(true)
				}
				if stopped.Load() && faulty.Load() {
					echo(w, r, store)
				} else {
					store.ServeHTTP(w, r)
				}
			}
			url = startTap(t, tap, c.Stores[0].URL)
		}
		c.Stores[0].URL = url
	}}))
}

func TestAStoreThatStopsCheckingChecksumsSealsNothingWrong(t *testing.T) {
	t.Parallel()
	var stopped atomic.Bool
	w := startStoppable(t, 1, false, &stopped)
	w.publish("", 1)
	stopped.Store(true)
	w.wantWrongBytesUnsealed()
}

// A busy node of a large cluster leaves the probe to its chair.
func TestAChairNoticesThatTheStoreHasStoppedCheckingChecksums(t *testing.T) {
	t.Parallel()
	wantNothingWrongSealedWhileBusy(t, false)
}

func TestAChairsProbeDoesNotVouchForAnotherGateway(t *testing.T) {
	t.Parallel()
	wantNothingWrongSealedWhileBusy(t, true)
}

func wantNothingWrongSealedWhileBusy(t *testing.T, gatewayEach bool) {
	var stopped atomic.Bool
	w := startStoppable(t, 8, gatewayEach, &stopped)
	w.publish("", 1)
	stopped.Store(true)
	wrong := w.uploadWrongBytes()
	stopped.Store(false)
	var busy []*client.Draft
	for range 4 {
		draft := w.add("", slices.Repeat([]client.Source{client.Bytes("disk", noise(10))}, 40)...)
		w.check(draft.Upload(w.ctx))
		busy = append(busy, draft)
	}
	for _, draft := range busy {
		w.check(draft.Seal(w.ctx))
	}
	stopped.Store(true)
	w.wantError(wrong.Seal(w.ctx), api.LayerNotSealed)
}

func (w *world) wantWrongBytesUnsealed() {
	w.wantError(w.uploadWrongBytes().Seal(w.ctx), api.LayerNotSealed)
	w.restore(w.publish("", 1))
}

// uploadWrongBytes uploads other bytes than were declared, to a store that takes them.
func (w *world) uploadWrongBytes() *client.Draft {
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
	return wrong
}
