// Command idle measures what a cluster costs while nobody calls it: each node's cores, and the store's bill.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/storetap"
)

var (
	binary   = flag.String("binary", "bin/tidemark-lab", "the program that the nodes run")
	nodes    = flag.Int("nodes", 48, "how many nodes")
	shards   = flag.Int("shards", 256, "how many shards")
	startIn  = flag.Duration("start-timeout", 3*time.Minute, "how long the cluster may take to start")
	settle   = flag.Duration("settle", time.Minute, "how long to wait before measuring")
	duration = flag.Duration("duration", 30*time.Second, "how long to measure")
	profiles = flag.String("profiles", "", "a directory for a profile of each node, which is taken afterwards")
)

// These are S3's prices in dollars. A listing costs as much as a write.
const writePrice, readPrice = 0.005 / 1000, 0.0004 / 1000

// writes and reads count the store's requests.
var writes, reads atomic.Int64

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "idle")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	tap := &storetap.Tap{Request: countRequest}
	defer tap.Close()
	starting, cancel := context.WithTimeout(ctx, *startIn)
	defer cancel()
	began := time.Now()
	cluster, err := local.Start(starting, local.Options{
		Binary: *binary, Dir: dir, Nodes: *nodes, Shards: *shards, Front: tap.Front,
		Configure: func(_ int, c *config.Node) { c.CacheMiB = 64 },
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	defer func() {
		for _, node := range cluster.Nodes() {
			node.Kill() // A clean stop would take longer, and the data is of no use.
		}
	}()
	fmt.Printf("%d nodes with %d shards started in %.1f s\n", *nodes, *shards, time.Since(began).Seconds())
	before, err := sampleAfter(ctx, *settle, cluster)
	if err != nil {
		return err
	}
	after, err := sampleAfter(ctx, *duration, cluster)
	if err != nil {
		return err
	}
	report(before, after)
	if err := reportFootprint(cluster.Nodes()[*nodes-1].PID()); err != nil {
		return err
	}
	if *profiles == "" {
		return nil
	}
	var profiling errgroup.Group
	for _, node := range cluster.Nodes() {
		profiling.Go(func() error { return saveProfile(node) })
	}
	return profiling.Wait()
}

func countRequest(w http.ResponseWriter, r *http.Request, store http.Handler) {
	if r.Method == http.MethodPut || r.URL.Query().Has("list-type") {
		writes.Add(1)
	} else {
		reads.Add(1)
	}
	store.ServeHTTP(w, r)
}

// A sample has the totals since the cluster started.
type sample struct {
	at            time.Time
	cpu           []time.Duration // of each node
	writes, reads int64
	// These are sums over the shards.
	entries, terms uint64
}

func sampleAfter(ctx context.Context, wait time.Duration, cluster *local.Cluster) (s sample, _ error) {
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	entries, terms := make([]uint64, *shards), make([]uint64, *shards)
	for _, node := range cluster.Nodes() {
		status, err := raft.StatusOf(ctx, nil, node.URL)
		if err != nil {
			return s, err
		}
		for shard, replica := range status.Hosted {
			entries[shard] = max(entries[shard], replica.Commit)
			terms[shard] = max(terms[shard], replica.Term)
		}
	}
	s = sample{at: time.Now(), writes: writes.Load(), reads: reads.Load()}
	for shard := range entries {
		s.entries += entries[shard]
		s.terms += terms[shard]
	}
	for _, node := range cluster.Nodes() {
		used, err := cpuTime(node.PID())
		if err != nil {
			return s, err
		}
		s.cpu = append(s.cpu, used)
	}
	return s, nil
}

// cpuTime asks the scheduler, because the clock's ticks are too coarse for a process that is nearly idle.
func cpuTime(pid int) (sum time.Duration, _ error) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid)) // the pattern is valid
	if len(threads) == 0 {
		return 0, fmt.Errorf("/proc has no scheduler statistics for process %d", pid)
	}
	for _, file := range threads {
		text, err := os.ReadFile(file)
		if err != nil {
			return 0, err
		}
		var used time.Duration
		if _, err := fmt.Sscan(string(text), &used); err != nil {
			return 0, err
		}
		sum += used
	}
	return sum, nil
}

func report(before, after sample) {
	const month = 30 * 24 * 3600
	seconds := after.at.Sub(before.at).Seconds()
	var cores []float64
	var sum float64
	for i := range after.cpu {
		cores = append(cores, (after.cpu[i]-before.cpu[i]).Seconds()/seconds)
		sum += cores[i]
	}
	slices.Sort(cores)
	fmt.Printf("cores a node: mean %.3f, median %.3f, most %.3f\n", sum/float64(len(cores)), cores[len(cores)/2], slices.Max(cores))
	fmt.Printf("commits a second: %.0f; elections: %d\n", float64(after.entries-before.entries)/seconds, after.terms-before.terms)
	written, read := float64(after.writes-before.writes)/seconds, float64(after.reads-before.reads)/seconds
	fmt.Printf("store: %.1f writes and listings and %.1f reads a second, $%.0f a month\n", written, read, month*(written*writePrice+read*readPrice))
}

func reportFootprint(pid int) error {
	pages, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	if err != nil {
		return err
	}
	var mapped, resident int
	if _, err := fmt.Sscan(string(pages), &mapped, &resident); err != nil {
		return err
	}
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return err
	}
	fmt.Printf("the last node has %d MiB and %d descriptors\n", resident*os.Getpagesize()>>20, len(descriptors))
	return nil
}

func saveProfile(node *local.Process) error {
	reply, err := http.Get(node.URL + "/debug/pprof/profile?seconds=5")
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	profile, err := io.ReadAll(reply.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*profiles, node.Name+".pprof"), profile, 0o644)
}
