package test

import (
	"maps"
	"net/http"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A requestCount counts the requests to a store by their method and the kind of their object.
type requestCount struct {
	mu     sync.Mutex
	counts map[string]int
	since  time.Time // the last write, apart from those of the nodes' probes
}

var objectKind = regexp.MustCompile(`owners|question|probes|ballast|layers|/log/`)

func (c *requestCount) serve(reply http.ResponseWriter, req *http.Request, store http.Handler) {
	kind := objectKind.FindString(req.URL.Path + req.URL.Query().Get("prefix"))
	c.mu.Lock()
	if c.counts == nil || req.Method == http.MethodPut && kind != "probes" {
		c.counts, c.since = map[string]int{}, time.Now()
	} else {
		c.counts[req.Method+" "+kind]++
	}
	c.mu.Unlock()
	store.ServeHTTP(reply, req)
}

func (c *requestCount) sinceLastWrite() (map[string]int, time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.counts), time.Since(c.since)
}

// The collector's passes and a rule go on all the while. A node that stands still for a second rightly
// writes its heads (G19), so the test waits for a quiet time that is longer than any decision stays unshipped.
func TestAnIdleClusterWritesNothing(t *testing.T) {
	t.Parallel()
	const shards = 2
	for name, nodes := range map[string]int{"PinsAreEarly": 3, "AllAnswersWait": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			count := &requestCount{}
			var tap string
			w := enter(t, localtest.Start(t, local.Options{Nodes: nodes, Shards: shards, Configure: func(_ int, c *config.Node) {
				if tap == "" {
					tap = startTap(t, &storetap.Tap{Request: count.serve}, c.Stores[0].URL)
				}
				c.Stores[0].URL = tap
				c.CacheMiB = 32
				c.Collector.MarkRest = time.Second
				c.Collector.ReconcileRest = 5 * time.Second
				c.Collector.RetentionRest = time.Second
			}}))
			kept := w.publish("", 1)
			w.cli(0, "retention", "set", w.namespace(), "--keep-last", "1", "--yes")
			var counts map[string]int
			var quiet time.Duration
			eventually(w, "nothing is written for a while", func() bool {
				counts, quiet = count.sinceLastWrite()
				return quiet > 12*time.Second
			})
			t.Logf("in %v: %v", quiet.Round(time.Second), counts)
			// The witnesses of the last writes read the heads too. Where all answers wait, so does each read by the rule.
			if most := shards * (2*nodes + 1 + int(quiet/(10*time.Second))); nodes > 1 && counts["GET owners"] > most {
				t.Errorf("the heads were read more than %d times", most)
			}
			w.waitForStatus(0, "All is well")
			w.delete(kept)
			w.waitUntilGone(kept.layers...)
		})
	}
}
