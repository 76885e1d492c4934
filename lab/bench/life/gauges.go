package life

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/bench/memstore"
	"github.com/tidemark/tidemark/lab/bench/meter"
)

// These are S3's prices in dollars. A listing costs as much as a write.
const writePrice, readPrice = 0.005 / 1000, 0.0004 / 1000

// storeRequests returns the store's counts by their kinds, or nil while it is frozen.
func (r *run) storeRequests(ctx context.Context) (counts map[string]int64) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, r.cluster.Stores()[0].URL+memstore.CountsPath, nil)
	if err != nil {
		return nil
	}
	reply, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	if json.NewDecoder(reply.Body).Decode(&counts) != nil {
		return nil
	}
	return counts
}

func describeStore(before, after map[string]int64, seconds float64) *StoreLoad {
	if before == nil || after == nil {
		return nil
	}
	const month = 30 * 24 * 3600
	load := &StoreLoad{PerSecond: map[string]float64{}}
	for kind, count := range after {
		perSecond := float64(count-before[kind]) / seconds
		if perSecond > 0 {
			load.PerSecond[kind] = perSecond
		}
		switch method, _, _ := strings.Cut(kind, " "); {
		case method == http.MethodPut, kind == "GET bucket":
			load.Dollars += month * perSecond * writePrice
		case method == http.MethodGet, method == http.MethodHead:
			load.Dollars += month * perSecond * readPrice
		}
	}
	return load
}

// A reading has totals since the cluster started.
type reading struct {
	at            time.Time
	load, store   time.Duration        // of CPU
	nodes         []time.Duration      // likewise
	answers       []map[string]float64 // of each node
	requests      map[string]int64
	stolen, all   float64  // the machine's seconds of CPU
	commits, term []uint64 // of each shard; 0 if no node has said
}

// askTime is how long a gauge waits for an answer. Some cases overload the cluster, or kill nodes.
const askTime = 500 * time.Millisecond

// cpuTime asks the scheduler, because the clock's ticks are too coarse for a process that is nearly idle. One that has ended counts as 0.
func cpuTime(pid int) (sum time.Duration) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		used, _ := thread.Schedstat() // It may just have ended.
		sum += time.Duration(used.RunningNanoseconds)
	}
	return sum
}

func (r *run) read(ctx context.Context) reading {
	now := reading{
		at: time.Now(), load: cpuTime(os.Getpid()), store: cpuTime(r.cluster.Stores()[0].PID()),
		commits: make([]uint64, r.Shards), term: make([]uint64, r.Shards),
	}
	if machine, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := machine.Stat() // Without it, nothing counts as stolen.
		now.stolen = stat.CPUTotal.Steal
		now.all = stat.CPUTotal.Steal + stat.CPUTotal.User + stat.CPUTotal.System + stat.CPUTotal.Idle + stat.CPUTotal.Iowait + stat.CPUTotal.SoftIRQ
	}
	for _, node := range r.cluster.Nodes() {
		now.nodes = append(now.nodes, cpuTime(node.PID()))
	}
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	asking.Go(func() { now.requests = r.storeRequests(ctx) })
	now.answers = make([]map[string]float64, r.Nodes)
	for i, node := range r.cluster.Nodes() {
		asking.Go(func() { now.answers[i] = meter.Answers(ctx, r.asNode, node.URL) })
		asking.Go(func() {
			status, _ := raft.StatusOf(ctx, r.asNode, node.URL) // A silent node adds nothing.
			mu.Lock()
			defer mu.Unlock()
			for shard, replica := range status.Hosted {
				now.commits[shard] = max(now.commits[shard], replica.Commit)
				now.term[shard] = max(now.term[shard], replica.Term)
			}
		})
	}
	asking.Wait()
	return now
}

// growth sums over the shards that are known in both readings.
func growth(before, after []uint64) (sum uint64) {
	for shard := range after {
		if before[shard] > 0 && after[shard] > before[shard] {
			sum += after[shard] - before[shard]
		}
	}
	return sum
}

// describe returns the step that has just ended, and lay between two readings.
func (r *run) describe(ctx context.Context, step int, before, after reading) Step {
	seconds := after.at.Sub(before.at).Seconds()
	cores := func(from, to time.Duration) float64 { return max(0, (to-from).Seconds()) / seconds }
	s := Step{
		From: (time.Duration(step) * r.Step).Seconds(), To: (time.Duration(step+1) * r.Step).Seconds(),
		Offered: map[string]float64{}, Answers: map[string]float64{}, Calls: r.record.calls(step, step, r.Step), Unfinished: r.unfinished.Load(),
		LoadCores: cores(before.load, after.load), StoreCores: cores(before.store, after.store),
		Commits: float64(growth(before.commits, after.commits)) / seconds, Elections: growth(before.term, after.term),
	}
	if after.all > before.all {
		s.Stolen = (after.stolen - before.stolen) / (after.all - before.all)
	}
	for load := range r.Loads {
		s.Offered[load] = r.rate(load, step)
	}
	for i, node := range r.cluster.Nodes() {
		s.Nodes = append(s.Nodes, describeNode(node, cores(before.nodes[i], after.nodes[i])))
		for kind, count := range after.answers[i] {
			if grown := count - before.answers[i][kind]; grown > 0 && len(before.answers[i]) > 0 {
				s.Answers[kind] += grown / seconds
			}
		}
	}
	s.Store = describeStore(before.requests, after.requests, seconds)
	if !r.isIdle() {
		r.askCatalog(ctx, &s)
	}
	return s
}

func describeNode(node *local.Process, cores float64) NodeLoad {
	n := NodeLoad{Cores: cores}
	if process, err := procfs.NewProc(node.PID()); err == nil {
		stat, _ := process.Stat() // It may just have been killed.
		n.MiB = stat.ResidentMemory() >> 20
		n.Descriptors, _ = process.FileDescriptorsLen()
	}
	return n
}

// askCatalog leaves out what the cluster does not say in time.
func (r *run) askCatalog(ctx context.Context, s *Step) {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	topology, _ := r.admin.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
	for _, leader := range topology.GetLeaders() {
		if i := slices.Index(r.cluster.File().URLs(), leader); i >= 0 {
			s.Nodes[i].Leads++
		}
	}
	if namespace, err := r.admin.Namespace(ctx, tenant); err == nil {
		s.Snapshots = new(namespace.GetUsage().GetSnapshots())
	}
}
