package test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store/probe"
)

func withoutScrub(_ int, c *config.Node) { c.Collector.ScrubLayers, c.Collector.ScrubMiB = 0, 0 }

// countDownload counts a request if it reads a layer's bytes.
func countDownload(downloads *atomic.Int32, r *http.Request) {
	if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/layers/") && !strings.HasSuffix(r.URL.Path, "/absent") {
		downloads.Add(1)
	}
}

// isSealsProbe reports whether a request tries the store with bytes that do not match their checksum.
func isSealsProbe(r *http.Request) bool {
	return r.Method == http.MethodPut && strings.Contains(r.URL.Path, probe.Prefix) && r.Header.Get("X-Amz-Checksum-Sha256") != ""
}

func TestThrottledProbesCauseNoDownloadsAndShowInStatus(t *testing.T) {
	t.Parallel()
	w, ways := startWithAilingStores(t, 1, withoutScrub)
	w.publish("", 1)
	var probes, downloads atomic.Int32
	ways[0].fail(http.StatusServiceUnavailable, func(r *http.Request) bool {
		countDownload(&downloads, r)
		return isSealsProbe(r) && probes.Add(1)%6 != 0
	})
	eventually(t, "status names the throttling", func() bool {
		for range 3 {
			w.publish("", 1)
		}
		return w.metrics()["tidemark_node_problem"] > 0
	})
	w.publish("", 1)
	w.statusSays("the store is throttling this node")
	if downloads.Load() > 0 {
		t.Errorf("the node has downloaded %d new layers", downloads.Load())
	}
	ways[0].heal()
	w.waitForStatus(0)
}

func TestASlowStoreCausesNoDownloadsAndShowsInStatus(t *testing.T) {
	t.Parallel()
	w, ways := startWithAilingStores(t, 1, withoutScrub)
	w.publish("", 1)
	var downloads atomic.Int32
	ways[0].set(func(reply http.ResponseWriter, r *http.Request, bucket http.Handler) {
		countDownload(&downloads, r)
		if clock.Sleep(r.Context(), 1100*time.Millisecond) {
			bucket.ServeHTTP(reply, r)
		}
	})
	w.publish("", 1)
	w.statusSays("the store is slow")
	if downloads.Load() > 0 {
		t.Errorf("the node has downloaded %d new layers", downloads.Load())
	}
	ways[0].heal()
	w.waitForStatus(0)
}

func TestAThrottledPurgeSlowsDownAndThenEnds(t *testing.T) {
	t.Parallel()
	const chains, depth = 400, 5
	w, ways := startWithAilingStores(t, 1)
	for range chains {
		w.add("", randomLayers(depth)...)
	}
	var refused atomic.Int64
	ways[0].fail(http.StatusServiceUnavailable, func(r *http.Request) bool {
		if !r.URL.Query().Has("delete") {
			return false
		}
		body, _ := io.ReadAll(r.Body)
		refused.Add(int64(bytes.Count(body, []byte("<Key>layers/"))))
		return true
	})
	w.check(w.sdk.Fence(w.ctx, w.host.ID(), "it is off"))
	w.statusSays("the store is throttling this node")
	before, began := refused.Load(), time.Now()
	eventually(t, "deletion is still tried two seconds later", func() bool { return time.Since(began) > 2*time.Second && refused.Load() > before })
	if rate := float64(refused.Load()-before) / time.Since(began).Seconds(); rate > 200 {
		t.Errorf("the node sends %.0f refused keys a second", rate)
	}
	ways[0].heal()
	eventually(t, "the purge ends", func() bool { return w.metrics()["tidemark_layers"] == 0 })
}
