package background

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/storetap"
)

// These are Amazon's prices in dollars. Deleting is free.
var prices = map[string]float64{"PUT": 0.005 / 1000, "LIST": 0.005 / 1000, "GET": 0.0004 / 1000, "HEAD": 0.0004 / 1000}

var objectKind = regexp.MustCompile(`owners|question|probes|ballast|layers|/log/|revoked`)

type requestKind struct{ method, object string }

type meter struct {
	mu     sync.Mutex
	counts map[requestKind]int
}

func (m *meter) serve(reply http.ResponseWriter, req *http.Request, store http.Handler) {
	kind := requestKind{req.Method, objectKind.FindString(req.URL.Path + req.URL.Query().Get("prefix"))}
	if req.URL.Query().Has("prefix") {
		kind.method = "LIST"
	}
	m.mu.Lock()
	m.counts[kind]++
	m.mu.Unlock()
	store.ServeHTTP(reply, req)
}

// report says what a month would cost that is like the time which some work takes.
func (m *meter) report(b *testing.B, work func()) {
	m.mu.Lock()
	clear(m.counts)
	m.mu.Unlock()
	began := time.Now()
	work()
	seconds := time.Since(began).Seconds()
	m.mu.Lock()
	defer m.mu.Unlock()
	var total float64
	rates := map[string]float64{}
	for kind, count := range m.counts {
		rate := float64(count) / seconds
		rates[kind.method+"-"+kind.object+"/s"] = rate
		total += rate * prices[kind.method] * 30 * 24 * 3600
	}
	for _, unit := range slices.Sorted(maps.Keys(rates)) {
		b.ReportMetric(rates[unit], unit)
	}
	b.ReportMetric(total, "dollars/month")
}

// BenchmarkBill counts the requests that do not depend on the number of layers, of five nodes with credentials and 18 shards.
// The tests in internal/collector/budget_test.go count the others, and the records of shards that have used up their savings.
func BenchmarkBill(b *testing.B) {
	const garbagePerSecond = 35 // 3 million layers a day
	m := &meter{counts: map[requestKind]int{}}
	bucket := startStore(b, 20*time.Millisecond)
	tap := &storetap.Tap{Request: m.serve}
	b.Cleanup(tap.Close)
	var err error
	bucket.URL, err = tap.Start(bucket.URL)
	check(b, err)
	c := startCluster(b, local.Options{Nodes: 5, Shards: 18, Secure: true}, bucket, func(*config.Node) {})
	var hosts [72]*client.Host
	each(b, len(hosts), 1, func(ctx context.Context, i int) (err error) {
		hosts[i], err = c.sdk.Register(ctx, fmt.Sprint("host", i), "boot")
		return err
	})
	time.Sleep(15 * time.Second) // for the first scans and records
	b.Run("idle", func(b *testing.B) { m.report(b, func() { time.Sleep(time.Minute) }) })
	b.Run("deleting", func(b *testing.B) {
		tick := time.Tick(time.Second / garbagePerSecond)
		m.report(b, func() {
			each(b, 30*garbagePerSecond, len(hosts), func(ctx context.Context, i int) error {
				<-tick
				draft, err := hosts[i%len(hosts)].AddLayersIn(ctx, "default", "", client.Bytes("disk", []byte(rand.Text())))
				if err != nil {
					return err
				}
				return draft.Release(ctx)
			})
		})
	})
}
