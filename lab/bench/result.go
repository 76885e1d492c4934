package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/meter"
	"github.com/tidemark/tidemark/lab/bench/score"
)

// A Result is the outcome of a run. After a search for the capacity, every field except Search
// describes the long step at that capacity, or the last step if no rate was held.
type Result struct {
	*Search
	score.Verdict
	// Then has the verdicts on the further rates of Options.Then.
	Then     []score.Verdict `json:"then,omitempty"`
	Scenario any             `json:"scenario,omitempty"`
	Catalog
	Cost
	Setting
	// Where says where the time went: at the first rate, and then at each further one.
	Where []meter.Table `json:"where,omitempty"`
	// Notes describe the first few misses and violations.
	Notes []string `json:"notes,omitempty"`
}

// A Search is the outcome of looking for the capacity.
type Search struct {
	Capacity float64 `json:"capacity_per_s"`
	// NotHeldAt is the next higher rate that failed a long step, or 0 if the time
	// ran out before any did.
	NotHeldAt float64 `json:"not_held_at_per_s"`
	Steps     []Step  `json:"steps"`
}

// A Step is one rate that a search tried.
type Step struct {
	Rate       float64  `json:"rate"`
	Seconds    float64  `json:"seconds"`
	Long       bool     `json:"long"`
	Held       bool     `json:"held"`
	NotHeld    []string `json:"not_held_because,omitempty"`
	References float64  `json:"served_per_s"`
	PinP99     float64  `json:"pin_p99"`
	AddP99     float64  `json:"add_p99"`
}

// Catalog is what the shards reported about themselves. The verdict does not depend on it.
type Catalog struct {
	RowsStart   int64   `json:"rows_start"`
	RowsEnd     int64   `json:"rows_end"`
	LiveHolds   int64   `json:"live_holds_end"`
	Waiting     int64   `json:"collector_queue_end"`
	FullMarks   int64   `json:"full_marks"`
	MarkSeconds float64 `json:"slowest_last_mark_s"`
}

// Cost says what the run used, which shows where the bottleneck is. The figures for nodes and
// stores are known only if the run started them.
type Cost struct {
	Over         float64 `json:"cpu_measured_over_s,omitempty"`
	NodesCPU     float64 `json:"nodes_cpu_s,omitempty"`
	StoresCPU    float64 `json:"stores_cpu_s,omitempty"`
	WorkersCPU   float64 `json:"workers_cpu_s,omitempty"`
	MachineCPU   float64 `json:"machine_cpu_s,omitempty"`
	NodePeakMiB  int64   `json:"node_peak_mib,omitempty"`
	DiskPerLayer int64   `json:"disk_bytes_per_layer_per_replica,omitempty"`
	// These are the CPU for each reference that was served.
	NodesMicros   float64 `json:"nodes_us_per_reference,omitempty"`
	StoresMicros  float64 `json:"stores_us_per_reference,omitempty"`
	WorkersMicros float64 `json:"workers_us_per_reference,omitempty"`
}

// Setting says what was run.
type Setting struct {
	Seed        uint64  `json:"seed,string"`
	RealLayers  int     `json:"real_layers"`
	Filler      int     `json:"filler_layers"`
	PinShare    float64 `json:"pin_share"`
	Holders     int     `json:"holders"`
	Clients     int     `json:"clients"`
	ReadsAsked  float64 `json:"read_share_asked"`
	HotShare    float64 `json:"hot_share,omitempty"`
	HotByName   bool    `json:"hot_by_name,omitempty"`
	Grants      bool    `json:"grants,omitempty"`
	Heartbeats  bool    `json:"heartbeats,omitempty"`
	Sandboxes   int     `json:"sandboxes,omitempty"`
	LargeBucket bool    `json:"large_bucket,omitempty"`
	MemoryStore bool    `json:"memory_store,omitempty"`
	Lean        bool    `json:"lean_client,omitempty"`
	StoreDelay  int64   `json:"store_delay_ms,omitempty"`
	StoreLike   string  `json:"store_like,omitempty"`
	Encrypted   bool    `json:"encrypted,omitempty"`
	NodeBinary  string  `json:"node_binary,omitempty"`
	Holds       int     `json:"lasting_holds"`
	Collector   bool    `json:"collector"`
	TokenWindow string  `json:"token_window"`
	Nodes       int     `json:"nodes"`
	Shards      int     `json:"shards"`
	Stores      int     `json:"stores"`
	Workers     int     `json:"workers"`
	Cores       int     `json:"cores"`
	Setup       int     `json:"setup_s"`
}

func (t *target) setting(f *forest.Forest, setup time.Duration) Setting {
	w := t.Workload
	return Setting{
		Seed: f.Seed, RealLayers: f.RealLayers(), Filler: f.FillerLayers(),
		PinShare: w.PinShare, Holders: w.Holders, Holds: w.Holds, Collector: w.Collector, TokenWindow: w.TokenWindow.String(),
		Clients: max(w.Clients, t.Workers*t.Parts), ReadsAsked: w.ReadShare, HotShare: w.HotShare, HotByName: w.HotByName, Grants: w.Grants,
		Nodes: len(t.nodes), Shards: t.shards, Stores: len(t.stores), Workers: t.Workers, Cores: runtime.NumCPU(),
		Heartbeats: w.Heartbeats, Sandboxes: w.Sandboxes, LargeBucket: t.LargeBucket,
		Lean: t.isLean(), MemoryStore: t.hasMemoryStores(), StoreDelay: t.StoreDelay.Milliseconds(), NodeBinary: t.NodeBinary,
		StoreLike: string(t.StoreLike), Encrypted: f.Encrypted, Setup: int(setup.Seconds()),
	}
}

// Print writes the result for people.
func (r Result) Print(w io.Writer) {
	if r.Search != nil {
		fmt.Fprintf(w, "Capacity: %.0f references/s\n", r.Capacity)
	}
	fmt.Fprintf(w, "%.0f/s for %.0f s: %s\n", r.Rate, r.Seconds, sentence(r.Verdict))
	fmt.Fprintf(w, "  references  %.0f/s; %d misses and %d violations in %d requests\n", r.References, r.Misses, r.Violations, r.Requests)
	fmt.Fprintf(w, "  pin         p50 %.1f ms, p99 %.1f ms, and %.1f ms in the worst 10 s\n", r.PinP50, r.PinP99, r.PinP99Worst)
	fmt.Fprintf(w, "  slowest pin %.0f ms, by shard\n", r.PinMaxes)
	fmt.Fprintf(w, "  add         p50 %.1f ms, p99 %.1f ms, and %.1f ms in the worst 10 s\n", r.AddP50, r.AddP99, r.AddP99Worst)
	fmt.Fprintf(w, "  publish     p50 %.1f ms, p99 %.1f ms\n", r.PublishP50, r.PublishP99)
	if r.Sandboxes > 0 {
		fmt.Fprintf(w, "  fork        p50 %.1f ms, p99 %.1f ms; with its open %.1f and %.1f ms; %.0f/s\n", r.ForkP50, r.ForkP99, r.StartP50, r.StartP99, r.Forks)
		fmt.Fprintf(w, "  open        p50 %.1f ms, p99 %.1f ms; its hold %.1f and %.1f ms; %.0f/s\n", r.OpenP50, r.OpenP99, r.OpenHoldP50, r.OpenHoldP99, r.Opens)
		fmt.Fprintf(w, "  checkpoint  p50 %.1f ms, p99 %.1f ms; %.0f/s\n", r.CheckpointP50, r.CheckpointP99, r.Checkpoints)
	}
	fmt.Fprintf(w, "  reclaim     p50 %.1f s, p99 %.1f s; %d of %d never went\n", r.ReclaimP50, r.ReclaimP99, r.NeverReclaimed, r.ReclaimSamples)
	fmt.Fprintf(w, "  catalog     %d to %d rows (%d filler), mean depth %.1f to %.1f\n", r.RowsStart, r.RowsEnd, r.Filler, r.DepthStart, r.DepthEnd)
	fmt.Fprintf(w, "  generator   %.1f ms late at p99\n", r.LateP99)
	if r.NodesCPU > 0 && r.Over > 0 {
		fmt.Fprintf(w, "  cores busy  nodes %.1f, stores %.1f, workers %.1f; %.1f of %d in all\n",
			r.NodesCPU/r.Over, r.StoresCPU/r.Over, r.WorkersCPU/r.Over, r.MachineCPU/r.Over, r.Cores)
		fmt.Fprintf(w, "  a reference nodes %.0f µs, stores %.0f µs, workers %.0f µs of CPU\n", r.NodesMicros, r.StoresMicros, r.WorkersMicros)
		fmt.Fprintf(w, "  a node      %d MiB at most, %d B of disk a layer\n", r.NodePeakMiB, r.DiskPerLayer)
	}
	for _, note := range r.Notes {
		if strings.HasPrefix(note, "VIOLATION") {
			fmt.Fprintf(w, "  %s\n", note)
		}
	}
	if r.Scenario != nil {
		fmt.Fprintf(w, "  scenario    %+v\n", r.Scenario)
	}
	for _, v := range r.Then {
		fmt.Fprintf(w, "Then %.0f/s: %s; %s\n", v.Rate, sentence(v), brief(v))
	}
}

// A Record is a result with all that it was worked out from.
type Record struct {
	Result      Result
	Part, Parts int
	Epoch       time.Time
	Seconds     int        // of load
	Span        score.Span // that the result is about
	Then        []Stretch
	Timeline    score.Timeline
}

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

// SaveSeries writes a line of JSON for each second of load, warm-up included.
func (r *Record) SaveSeries(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	lines := json.NewEncoder(file)
	for second := 0; second < r.Seconds && err == nil; second++ {
		err = lines.Encode(struct {
			Unix int64 `json:"unix_ms"`
			score.Point
		}{r.Epoch.UnixMilli() + 1000*int64(second), r.Timeline.Point(second)})
	}
	return errors.Join(err, file.Close())
}

// PrintWindows writes a line for each 10 s of load, warm-up included.
func (r *Record) PrintWindows(w io.Writer) {
	for from := 0; from+score.Window <= r.Seconds; from += score.Window {
		span := score.Span{From: from, To: from + score.Window}
		began := r.Epoch.Add(time.Duration(from) * time.Second).UTC().Format(time.TimeOnly)
		slowest := r.Timeline.Sum(span).Times[score.Pin].Millis(1)
		fmt.Fprintf(w, "%s %4d s  %s; slowest pin %.0f ms\n", began, from-r.Span.From, brief(r.Timeline.Judge(0, span, false)), slowest)
	}
}

// Merge judges the saved parts of one run together. It needs every part.
func Merge(paths []string) (*Record, error) {
	var sum *Record
	seen := map[int]bool{}
	for _, path := range paths {
		part := new(Record)
		data, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(data, part)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		case part.Parts != len(paths) || seen[part.Part] || part.Timeline == nil:
			return nil, fmt.Errorf("%s is part %d of %d; name each part's --out file once", path, part.Part, part.Parts)
		case sum == nil:
			sum = part
		case !part.hasScheduleOf(sum):
			return nil, fmt.Errorf("%s and %s are not from the same run", path, paths[0])
		default:
			sum.Timeline.Merge(part.Timeline)
			sum.Result.Notes = append(sum.Result.Notes, part.Result.Notes...)
			sum.Result.Workers += part.Result.Workers
			sum.Result.Cores += part.Result.Cores
			sum.Result.WorkersCPU += part.Result.WorkersCPU
			sum.Result.MachineCPU += part.Result.MachineCPU
		}
		seen[part.Part] = true
	}
	sum.Part = 1
	sum.Parts = 1
	sum.Result.Verdict = sum.Timeline.Conclude(sum.Result.Rate, sum.Span, sum.Result.Collector)
	sum.judgeFurtherRates()
	return sum, nil
}

func (r *Record) hasScheduleOf(other *Record) bool {
	if r.Epoch.Sub(other.Epoch).Abs() > time.Second || r.Span != other.Span {
		return false
	}
	return r.Result.Rate == other.Result.Rate && slices.Equal(r.Then, other.Then)
}
