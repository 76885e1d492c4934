package meter

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/tidemark/tidemark/lab/bench/memstore"
)

// Machine reads the cores that this process may use, the disks, and a network interface.
func Machine(device string) Source {
	return func(_ context.Context, t Totals) {
		system, err := procfs.NewDefaultFS()
		if err != nil {
			return
		}
		self, _ := system.Self()
		status, _ := self.NewStatus()
		stat, _ := system.Stat()
		for _, core := range status.CpusAllowedList {
			cpu := stat.CPU[int64(core)]
			t[busy] += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
			t[idle] += cpu.Idle
			t[ioWait] += cpu.Iowait
			t[stolen] += cpu.Steal
		}
		network, _ := self.NetDev()
		if line, exists := network[device]; exists {
			t[packetsSent] = float64(line.TxPackets)
			t[bytesSent] = float64(line.TxBytes)
		}
		if devices, err := blockdevice.NewDefaultFS(); err == nil {
			disks, _ := devices.ProcDiskstats()
			for _, disk := range disks {
				t[diskBusy] = max(t[diskBusy], float64(disk.IOsTotalTicks)/1e3)
			}
		}
	}
}

// BusySeconds returns anyone's seconds of CPU on the cores that this process may use.
func BusySeconds() float64 {
	t := Totals{}
	Machine("")(context.Background(), t)
	return t[busy]
}

// Process reads the CPU time of a process, and how long its threads have waited for a core.
func Process(pid int) Source {
	return func(_ context.Context, t Totals) {
		process, _ := procfs.NewProc(pid)
		stat, err := process.Stat()
		if err != nil {
			return
		}
		t[running] += stat.CPUTime()
		threads, _ := procfs.AllThreads(pid)
		for _, thread := range threads {
			if s, err := thread.Schedstat(); err == nil {
				t[runnable] += float64(s.WaitingNanoseconds) / 1e9
			}
		}
	}
}

// Node reads how many calls of each method a node has answered, and how long they took there.
func Node(with *http.Client, url string) Source {
	return func(ctx context.Context, t Totals) {
		addCalls(t, readMetrics(ctx, with, url)[callMetric])
	}
}

const callMetric = "tidemark_call_seconds"

func readMetrics(ctx context.Context, with *http.Client, url string) map[string][]*dto.Metric {
	metrics := map[string][]*dto.Metric{}
	get(ctx, with, url+"/metrics", func(body io.Reader) {
		families := expfmt.NewDecoder(body, expfmt.NewFormat(expfmt.TypeTextPlain))
		for family := new(dto.MetricFamily); families.Decode(family) == nil; family = new(dto.MetricFamily) {
			metrics[family.GetName()] = family.Metric
		}
	})
	return metrics
}

// Answers counts a node's answers, by keys like "Pin" and "Pin overloaded". Those of its door are "door overloaded". It is empty if the node does not say.
func Answers(ctx context.Context, with *http.Client, url string) map[string]float64 {
	metrics := readMetrics(ctx, with, url)
	answers := map[string]float64{}
	for _, m := range metrics[callMetric] {
		var words []string
		for _, label := range m.Label {
			words = append(words, label.GetValue())
		}
		answers[strings.TrimSpace(strings.Join(words, " "))] = float64(m.Histogram.GetSampleCount())
	}
	for _, m := range metrics["tidemark_calls_turned_away_total"] {
		answers["door overloaded"] = m.Counter.GetValue()
	}
	return answers
}

func addCalls(t Totals, metrics []*dto.Metric) {
	for _, m := range metrics {
		for _, label := range m.Label {
			if label.GetName() == "method" {
				t[calls+label.GetValue()] += float64(m.Histogram.GetSampleCount())
				t[callSeconds+label.GetValue()] += m.Histogram.GetSampleSum()
			}
		}
	}
}

// Store reads how many requests of each kind a memory store has had.
func Store(url string) Source {
	return func(ctx context.Context, t Totals) {
		get(ctx, http.DefaultClient, url+memstore.CountsPath, func(body io.Reader) {
			var counts map[string]float64
			_ = json.NewDecoder(body).Decode(&counts) // another store has none
			for kind, n := range counts {
				t[storeRequests+kind] = n
			}
		})
	}
}

func get(ctx context.Context, with *http.Client, url string, read func(io.Reader)) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return
	}
	reply, err := with.Do(req)
	if err != nil {
		return
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusOK {
		read(reply.Body)
	}
}
