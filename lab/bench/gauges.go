package bench

import (
	"io/fs"
	"math"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/bench/meter"
)

// gauges are readings at one moment. Those that the system does not give are 0.
type gauges struct {
	at time.Time
	catalogCounts
	// Seconds of CPU.
	nodes, stores, workers, machine float64
	peakMemory, disk                int64
}

func (r *run) gauges() gauges {
	g := gauges{at: time.Now()}
	g.workers, _ = usage(r.fleet.pids)
	g.machine = meter.BusySeconds()
	if r.own != nil {
		g.nodes, g.peakMemory = usage(pids(r.own.Nodes()))
		g.stores, _ = usage(pids(r.own.Stores()))
		for _, node := range append(r.own.Nodes(), r.own.Databases()...) {
			g.disk += diskUsage(node.Dir)
		}
	}
	g.catalogCounts = r.catalogCounts(r.fleet.ctx)
	return g
}

func pids(processes []*local.Process) (list []int) {
	for _, p := range processes {
		list = append(list, p.PID())
	}
	return list
}

// usage returns the processes' seconds of CPU, and the most memory that any has had.
func usage(pids []int) (cpu float64, peak int64) {
	for _, pid := range pids {
		if p, err := procfs.NewProc(pid); err == nil {
			stat, _ := p.Stat()
			status, _ := p.NewStatus()
			cpu += stat.CPUTime()
			peak = max(peak, int64(status.VmHWM))
		}
	}
	return cpu, peak
}

func diskUsage(dir string) (total int64) {
	// Files come and go meanwhile, so errors are passed over.
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}

func (g gauges) catalogUntil(end gauges) Catalog {
	return Catalog{
		RowsStart: g.rows, RowsEnd: end.rows, LiveHolds: end.holds, Waiting: end.waiting,
		FullMarks: max(0, end.marks-g.marks), MarkSeconds: float64(end.slowestMarkMillis) / 1e3,
	}
}

func (r *run) cost(s step, referencesPerSecond float64) Cost {
	a := s.before
	b := s.after
	tenths := func(x float64) float64 { return math.Round(x*10) / 10 }
	c := Cost{
		Over:     tenths(b.at.Sub(a.at).Seconds()),
		NodesCPU: tenths(b.nodes - a.nodes), StoresCPU: tenths(b.stores - a.stores),
		WorkersCPU: tenths(b.workers - a.workers), MachineCPU: tenths(b.machine - a.machine),
		NodePeakMiB: b.peakMemory >> 20,
	}
	if references := referencesPerSecond * b.at.Sub(a.at).Seconds(); references > 0 {
		c.NodesMicros = math.Round((b.nodes - a.nodes) / references * 1e6)
		c.StoresMicros = math.Round((b.stores - a.stores) / references * 1e6)
		c.WorkersMicros = math.Round((b.workers - a.workers) / references * 1e6)
	}
	if b.rows > 0 {
		c.DiskPerLayer = b.disk / b.rows / int64(min(len(r.nodes), config.Default().Replicas))
	}
	return c
}
