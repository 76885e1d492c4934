package volume_test

import (
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/storetap"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

// A guest whose read has failed writes the same bytes again, in their old place and in a new one.
func TestACheckpointStoresAgainWhatItsHostHasFoundDamaged(t *testing.T) { writeOverDamage(t, true) }

// The checkpoint learns of the damage only while it uploads a layer that rests on it.
func TestACheckpointStoresAgainWhatNobodyHasFoundDamaged(t *testing.T) { writeOverDamage(t, false) }

func writeOverDamage(t *testing.T, readsFirst bool) {
	t.Parallel()
	var damaged atomic.Value // the path of an object whose first byte is wrong
	tap := &storetap.Tap{Download: func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		reply := httptest.NewRecorder()
		store.ServeHTTP(reply, r)
		body := reply.Body.Bytes()
		if damaged.Load() == r.URL.Path && strings.HasPrefix(reply.Header().Get("Content-Range"), "bytes 0-") {
			body[0]++
		}
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		_, _ = w.Write(body) // the reader may have hung up
	}}
	t.Cleanup(tap.Close)
	maker := newHost(t, startRepositoryWith(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	maker.onPut(func(r *http.Request) error {
		damaged.Store(r.URL.Path)
		return nil
	})
	want := files{"disk": noise(1 << 20)}
	template := create(t, maker, "template", map[string]int64{"disk": 0})
	write(t, template, "disk", want["disk"], 0)
	h := maker.another(publish(t, maker, template))
	v := h.Volume("sandbox")

	if readsFirst {
		_, err := v.File("disk").ReadAt(cache.GivingUpOnWrongBytes(h.ctx(), 0), make([]byte, block), 0)
		if !errors.Is(err, layer.ErrCorrupt) {
			t.Fatalf("the read of a damaged chunk said: %v", err)
		}
	}
	lost := want["disk"][:layer.ChunkSize]
	for _, offset := range []int{0, 1 << 19} {
		write(t, v, "disk", lost, int64(offset))
		want = want.written("disk", lost, offset)
	}
	reader := h.another(publish(t, h, v))
	got, err := readFiles(cache.GivingUpOnWrongBytes(reader.ctx(), 0), reader.Volume("sandbox"))
	must(t, err)
	must(t, got.equal(want))
}
