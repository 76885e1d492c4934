package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// alteredStore starts one node, whose store's replies pass through alter.
func alteredStore(t *testing.T, collector config.Collector, alter func(*http.Response)) *world {
	t.Parallel()
	collector.TokenWindow = time.Hour
	collector.MarkRest = 200 * time.Millisecond
	collector.ReconcileRest = time.Second
	tap := &storetap.Tap{Reply: alter}
	t.Cleanup(tap.Close)
	return enter(t, localtest.Start(t, local.Options{
		Nodes: 1, Shards: 1,
		Configure: func(_ int, c *config.Node) {
			c.CacheMiB = 32
			c.Collector = collector
		},
		Front: tap.Front,
	}))
}

func setBody(r *http.Response, body []byte) {
	r.Body.Close()
	r.Body = io.NopCloser(bytes.NewReader(body))
	r.Header.Set("Content-Length", fmt.Sprint(len(body)))
}

// A lostTail makes an object as Ceph leaves it when it has freed its tail: it
// is listed and answers a HEAD, but a GET does not find it.
type lostTail struct{ key atomic.Pointer[string] }

func (l *lostTail) alter(r *http.Response) {
	if key := l.key.Load(); key != nil && r.Request.Method == http.MethodGet && strings.HasSuffix(r.Request.URL.Path, *key) {
		r.StatusCode = http.StatusNotFound
		setBody(r, []byte("<Error><Code>NoSuchKey</Code></Error>"))
	}
}

// publishInParts makes a snapshot of one layer with three objects.
func (w *world) publishInParts() saved {
	w.Helper()
	draft := w.add("", w.split(noise(threeParts)))
	snapshot, err := draft.Publish(w.ctx, "", nil)
	w.check(err)
	w.check(draft.Release(w.ctx))
	return saved{snapshot, draft.Layers()}
}

// rot changes a byte of an object on the store's disk, and leaves its stored checksum.
func (w *world) rot(l *api.Layer) {
	w.Helper()
	path := objectPath(w.store, l.Key+".001")
	data, err := os.ReadFile(path)
	w.check(err)
	data[100]++
	w.check(os.WriteFile(path, data, 0o600))
}

func TestFsckReadsASample(t *testing.T) {
	var tail lostTail
	w := alteredStore(t, config.Collector{}, tail.alter)
	w.publish("", 40)
	lost := w.publishInParts().layers[0]
	rotten := w.publishInParts().layers[0]
	w.wantText(w.jq(".[0].read", "fsck", "--sample", "all", "--whole"), "42")

	tail.key.Store(new(lost.Key + ".001"))
	w.rot(rotten)
	w.cli(0, "fsck", "--sample", "0")
	w.wantText(w.cli(5, "fsck"), lost.Id+" is missing or damaged")
	w.wantText(w.cli(5, "fsck", "--whole"), lost.Id+" is missing or damaged", rotten.Id+" is missing or damaged")
	w.cli(2, "fsck", "--sample", "some")
}

func TestScrubFindsALostTail(t *testing.T) {
	var tail lostTail
	w := alteredStore(t, config.Collector{ScrubLayers: 100}, tail.alter)
	w.publish("", 10)
	tail.key.Store(new(w.publishInParts().layers[0].Key + ".002"))
	eventually(w, "deletion is paused", func() bool { return w.collector(0).Paused != "" })
}

func TestScrubFindsARottenByte(t *testing.T) {
	w := alteredStore(t, config.Collector{ScrubMiB: 100}, func(*http.Response) {})
	w.publish("", 10)
	w.rot(w.publishInParts().layers[0])
	eventually(w, "deletion is paused", func() bool { return w.collector(0).Paused != "" })
}

func TestStatusTellsOfALayerThatTheStoreFailsToSend(t *testing.T) {
	var healed atomic.Bool
	w := alteredStore(t, config.Collector{}, func(r *http.Response) {
		if r.Request.Method == http.MethodGet && strings.HasSuffix(r.Request.URL.Path, ".001") && !healed.Load() {
			r.StatusCode = http.StatusInternalServerError
			setBody(r, []byte("<Error><Code>UnknownError</Code></Error>"))
		}
	})
	l := w.publishInParts().layers[0]
	w.wantText(w.cli(5, "fsck"), l.Id+" could not be read")
	status := w.collector(0)
	w.wantText(fmt.Sprint(status.Problems), "unreadable_layers", l.Id)
	w.expect(status.Paused == "", "an error of the store to count as a loss")
	prune := []string{"prune", "--namespace", w.namespace(), "--keep-last", "1", "--yes"}
	w.wantText(w.cli(7, append(prune, "--timeout", "8s")...), "cannot be read")
	healed.Store(true)
	eventually(w, "the problem has ended", func() bool { return len(w.collector(0).Problems) == 0 })
	w.cli(0, prune...)
}

// The store keeps no checksums, and never sends more than 1 MiB of an object in one reply.
func TestSealingOutlastsBrokenReads(t *testing.T) {
	var sent atomic.Int64
	w := alteredStore(t, config.Collector{}, func(r *http.Response) {
		if !strings.Contains(r.Request.URL.Path, "/layers/") {
			return
		}
		r.Header.Del("X-Amz-Checksum-Sha256")
		if r.Request.Method == http.MethodGet {
			sent.Add(min(r.ContentLength, 1<<20))
			r.Body = struct {
				io.Reader
				io.Closer
			}{io.LimitReader(r.Body, 1<<20), r.Body}
		}
	})
	s := w.publishInParts()
	w.expect(sent.Load() == threeParts, fmt.Sprintf("the node to read %d bytes of %d", sent.Load(), threeParts))
	w.restore(s)
}

func TestALayerIsDeletedOnlyWhenEveryPartIs(t *testing.T) {
	middle := regexp.MustCompile(`<Deleted>\s*(<Key>layers/[^<]*\.001</Key>).*?</Deleted>`)
	var refusals atomic.Int64
	var healed atomic.Bool
	w := alteredStore(t, config.Collector{}, func(r *http.Response) {
		if r.Request.URL.Query().Has("delete") && !healed.Load() {
			body, _ := io.ReadAll(r.Body)
			refusals.Add(int64(len(middle.FindAll(body, -1))))
			setBody(r, middle.ReplaceAll(body, []byte("<Error>$1<Code>InternalError</Code></Error>")))
		}
	})
	s := w.publishInParts()
	w.delete(s)
	eventually(w, "the deletion of the part has been repeated", func() bool {
		return refusals.Load() >= 3 || w.collector(0).DeletedLayers > 0
	})
	w.expect(w.collector(0).DeletedLayers == 0, "the layer to count as deleted")
	healed.Store(true)
	w.waitUntilEmpty()
}
