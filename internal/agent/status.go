package agent

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/version"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// lowDiskBytes is the free space below which writes to volumes are about to fail.
const lowDiskBytes = 256 << 20

// noteInterval is how often the agent checks for problems to report to the catalog.
const noteInterval = 2 * time.Second

// A reporter tells operators and the catalog how the host is.
type reporter struct {
	a     *agent
	kinds reportedKinds
}

// GetAgentStatus answers at once, even while the server is starting.
func (rep *reporter) GetAgentStatus(context.Context, *api.GetAgentStatusRequest) (*api.GetAgentStatusResponse, error) {
	a := rep.a
	status := &api.GetAgentStatusResponse{
		Version:       version.String(),
		Mount:         a.Mount,
		ServerPid:     int32(os.Getpid()),
		ResidentBytes: residentBytes(),
		Problems:      rep.problems(),
		Cordoned:      a.isCordoned(),
	}
	for _, l := range waits.List() {
		status.Waits = append(status.Waits, &api.AgentWait{What: l.For, WaitedMs: l.Waited.Milliseconds(), Cause: l.Cause})
	}
	if a.isReady() {
		status.Holder = a.life.Host().ID()
		status.Volumes = int32(len(a.manager.Volumes()))
		status.Lacks = rep.lacks()
		shared := a.peers.Stats()
		status.PeerAddress, status.BytesFromStore = a.Peers.Address, a.layers.Stats().FetchedBytes
		status.BytesFromPeers, status.BytesToPeers = shared.FetchedBytes, shared.ServedBytes
	}
	return status, nil
}

func (a *agent) isReady() bool {
	select {
	case <-a.ready:
		return true
	default:
		return false
	}
}

func residentBytes() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat() // it is zero after an error
	return int64(stat.ResidentMemory())
}

// freeDisk returns the room on the state directory's disk, and whether writes to volumes are about to fail.
func (rep *reporter) freeDisk() (free int64, isLow bool) {
	var disk unix.Statfs_t
	err := unix.Statfs(rep.a.State, &disk)
	free = int64(disk.Bavail) * disk.Bsize
	return free, err == nil && free < lowDiskBytes
}

func (rep *reporter) problems() []*api.Problem {
	a := rep.a
	var problems []*api.Problem
	for _, p := range a.health.Problems() {
		problems = append(problems, &api.Problem{Kind: p.Kind, What: p.What, Advice: p.Advice})
	}
	for _, l := range waits.List() {
		if l.For == waits.Store && l.Cause != "" {
			problems = append(problems, &api.Problem{
				Kind:   "agent_store_failing",
				What:   "reads or checkpoints are " + l.String(),
				Advice: "Check the store, and this host's way to it. If both are well, run `tidemark fsck`. VMs that need it wait meanwhile.",
			})
		}
	}
	if free, isLow := rep.freeDisk(); isLow {
		problems = append(problems, &api.Problem{
			Kind:   "agent_disk_low",
			What:   fmt.Sprintf("the disk of %s has %d MiB free, and writes to volumes fail when it is full", a.State, free>>20),
			Advice: "Checkpoint or close volumes, lower --cache-size, or make the disk larger.",
		})
	}
	if setting := fusedev.ForcedTimeout(); setting != "" {
		problems = append(problems, &api.Problem{
			Kind:   "agent_fuse_timeout",
			What:   setting + " is set, so the kernel will end the whole mount, and every VM on it, if a read waits that long for the store",
			Advice: "Set it to 0, and then mount again: a mount keeps the timeout that it began with.",
		})
	}
	if !a.isReady() {
		return problems
	}
	if err := a.layers.Stats().DiskError; err != nil {
		problems = append(problems, &api.Problem{
			Kind:   "agent_cache_unwritable",
			What:   fmt.Sprint("the cache cannot be written, so reads go to the store more often: ", err),
			Advice: "Make room on the cache's disk, or lower --cache-size.",
		})
	}
	if pool := a.layers.Indexes(); pool.Used() > pool.Limit()-pool.Allowance() {
		problems = append(problems, &api.Problem{
			Kind:   "agent_indexes_full",
			What:   fmt.Sprintf("the open volumes' indexes have used up their %d MiB, so only small snapshots and forks of open ones can be opened", pool.Limit()>>20),
			Advice: "Close volumes, or raise --max-memory, of which the indexes get an eighth.",
		})
	}
	for _, v := range a.manager.Volumes() {
		status := v.Status()
		if status.Unchecked != nil {
			problems = append(problems, &api.Problem{
				Kind: "agent_writes_unchecked",
				What: fmt.Sprintf("volume %s: if the disk lost its unsaved writes, that could go unnoticed: %v", v.Name(), status.Unchecked),
				Advice: "Take a checkpoint. If this comes back, make room in /dev/shm, or set RUNTIME_DIRECTORY " +
					"to a directory on a larger tmpfs that outlives the agent, and restart the agent.",
			})
		}
		if lapse := lapseProblem(v.Name(), status.Terms, time.Now()); lapse != nil {
			problems = append(problems, lapse)
		}
		if status.AtRisk {
			problems = append(problems, &api.Problem{
				Kind: "agent_volume_at_risk",
				What: fmt.Sprintf("volume %s: its hold is lost or a layer of its chain is missing, so deletion could destroy it", v.Name()),
				Advice: "Take a checkpoint before `tidemark gc resume`. If layers are missing, first put them back or run `tidemark gc accept-loss`. " +
					"If this stays after a checkpoint, resume the VM from that checkpoint in a new volume, and close this one.",
			})
		}
		if err := cmp.Or(a.fs.Loss(v), status.Err); err != nil {
			problems = append(problems, &api.Problem{
				Kind: "agent_volume_failed",
				What: fmt.Sprintf("volume %s: %v", v.Name(), err),
				Advice: "If a checkpoint failed or a layer cannot be pinned again, take a checkpoint, and do so before deletion is resumed. " +
					"Mend the agent's other problems first. Only if this one stays, copy out what you need, close the volume with --discard, which drops its unsaved writes, and open its last snapshot.",
			})
		}
	}
	return problems
}

// noteKinds checks for problems in the background, and saves their kinds for the heartbeats to
// send. A check can hang on a failing disk. A heartbeat must not hang with it, or the host could be
// fenced.
func (rep *reporter) noteKinds(ctx context.Context) {
	for clock.Sleep(ctx, noteInterval) {
		isWhole := rep.a.isReady() && rep.a.manager.HasCheckedHolds()
		rep.kinds.note(rep.kindsToReport(), isWhole)
	}
}

// kindsToReport returns the kinds of problem that the catalog should hear of.
func (rep *reporter) kindsToReport() []string {
	var kinds []string
	for _, p := range rep.problems() {
		// If the report reaches the catalog, this problem is over, so we leave it out.
		if p.Kind != "agent_catalog_unreachable" {
			kinds = append(kinds, p.Kind)
		}
	}
	return kinds
}

// lacks describes the features that this kernel is missing.
func (rep *reporter) lacks() []string {
	var lacks []string
	if !rep.a.fuse.Resends() {
		lacks = append(lacks, "This kernel cannot resend FUSE requests, which needs Linux 6.9. Upgrades are safe, "+
			"but if the server is killed, the reads and writes that it had begun fail, and their VMs may crash. "+
			"Each volume that had a file open for reading and writing then needs a checkpoint with --accept-loss.")
	}
	return lacks
}

var (
	problemsMetric  = prometheus.NewDesc("tidemark_agent_problems", "The agent's present problems, by kind.", []string{"kind"}, nil)
	requestsMetric  = prometheus.NewDesc("tidemark_agent_store_requests_total", "Reads that were sent to the store.", nil, nil)
	fetchedMetric   = prometheus.NewDesc("tidemark_agent_fetched_bytes_total", "Bytes that were asked of the store.", nil, nil)
	wrongMetric     = prometheus.NewDesc("tidemark_agent_wrong_reads_total", "Reads from the cache, another host or the store that failed their check, and were made again.", nil, nil)
	fromPeersMetric = prometheus.NewDesc("tidemark_agent_peer_fetched_bytes_total", "Bytes that other hosts have sent.", nil, nil)
	toPeersMetric   = prometheus.NewDesc("tidemark_agent_peer_served_bytes_total", "Bytes that were sent to other hosts.", nil, nil)
	shunnedMetric   = prometheus.NewDesc("tidemark_agent_peer_failures_total", "Times that another host was set aside as dead, slow or wrong.", nil, nil)
	volumesMetric   = prometheus.NewDesc("tidemark_agent_volumes", "The volumes that are open.", nil, nil)
	dirtyMetric     = prometheus.NewDesc("tidemark_agent_dirty_bytes", "Bytes of volumes that were changed since their last checkpoints.", nil, nil)
)

func (rep *reporter) metricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), uncheckedCollector(rep.collect))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

func (rep *reporter) collect(metrics chan<- prometheus.Metric) {
	a := rep.a
	byKind := map[string]float64{}
	for _, p := range rep.problems() {
		byKind[p.Kind]++
	}
	for kind, count := range byKind {
		metrics <- prometheus.MustNewConstMetric(problemsMetric, prometheus.GaugeValue, count, kind)
	}
	var volumes, dirty float64
	if a.isReady() {
		stats := a.layers.Stats()
		metrics <- prometheus.MustNewConstMetric(requestsMetric, prometheus.CounterValue, float64(stats.Requests))
		metrics <- prometheus.MustNewConstMetric(fetchedMetric, prometheus.CounterValue, float64(stats.FetchedBytes))
		metrics <- prometheus.MustNewConstMetric(wrongMetric, prometheus.CounterValue, float64(stats.WrongReads))
		shared := a.peers.Stats()
		metrics <- prometheus.MustNewConstMetric(fromPeersMetric, prometheus.CounterValue, float64(shared.FetchedBytes))
		metrics <- prometheus.MustNewConstMetric(toPeersMetric, prometheus.CounterValue, float64(shared.ServedBytes))
		metrics <- prometheus.MustNewConstMetric(shunnedMetric, prometheus.CounterValue, float64(shared.Failures))
		for _, v := range a.manager.Volumes() {
			volumes++
			dirty += float64(v.Status().DirtyBytes)
		}
	}
	metrics <- prometheus.MustNewConstMetric(volumesMetric, prometheus.GaugeValue, volumes)
	metrics <- prometheus.MustNewConstMetric(dirtyMetric, prometheus.GaugeValue, dirty)
}

// An uncheckedCollector describes no metrics beforehand, since the kinds of problem vary.
type uncheckedCollector func(chan<- prometheus.Metric)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc)           {}
func (c uncheckedCollector) Collect(metrics chan<- prometheus.Metric) { c(metrics) }
