package life

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/api"
)

// A Result is what a run has measured.
type Result struct {
	Case   string        `json:"case"`
	Steps  []Step        `json:"steps"`
	Floods []FloodResult `json:"floods,omitempty"`
	// Calls covers all steps, and the time after them in which the last arrivals ended.
	Calls   map[string]Calls `json:"calls"`
	Drained float64          `json:"drained_s"`
	// ReadBack counts the sandboxes whose every byte the audit has read.
	ReadBack int `json:"read_back"`
	// Examples has one error for each sort of call and reason.
	Examples        map[string]string `json:"examples,omitempty"`
	Violations      int64             `json:"violations"`
	FirstViolations []string          `json:"first_violations,omitempty"`
}

// A Step has the calls that ended in it, and the state at its end.
type Step struct {
	From       float64            `json:"from_s"`
	To         float64            `json:"to_s"`
	Offered    map[string]float64 `json:"offered_per_s"`
	Calls      map[string]Calls   `json:"calls"`
	Unfinished int64              `json:"unfinished"`
	// Snapshots counts the tenant's snapshots and sandboxes. It rises while retention lags.
	Snapshots *int64 `json:"snapshots,omitempty"`

	Nodes      []NodeLoad `json:"nodes"`
	LoadCores  float64    `json:"load_cores"`
	StoreCores float64    `json:"store_cores"`
	Stolen     float64    `json:"stolen_share"`
	Commits    float64    `json:"commits_per_s"`
	// Answers has the nodes' answers, as meter.Answers names them. A relayed call counts twice.
	Answers   map[string]float64 `json:"answers_per_s"`
	Elections uint64             `json:"elections"`
	Store     *StoreLoad         `json:"store,omitempty"`
}

// Calls describes one sort of call. The times are of those that were served.
type Calls struct {
	Served    int64            `json:"served"`
	PerSecond float64          `json:"per_s"`
	P50       float64          `json:"p50_ms"`
	P90       float64          `json:"p90_ms"`
	P99       float64          `json:"p99_ms"`
	Max       float64          `json:"max_ms"`
	Failed    map[string]int64 `json:"failed,omitempty"`
}

// NodeLoad is what one node uses, and how many shards it leads.
type NodeLoad struct {
	Cores       float64 `json:"cores"`
	MiB         int     `json:"mib"`
	Descriptors int     `json:"descriptors"`
	Leads       int     `json:"leads"`
}

// StoreLoad is the store's requests, and what S3 would charge for them.
type StoreLoad struct {
	PerSecond map[string]float64 `json:"per_s"` // by kinds like "HEAD layer"
	Dollars   float64            `json:"dollars_a_month"`
}

func (s Step) print(w io.Writer) {
	fmt.Fprintf(w, "%g to %g s:", s.From, s.To)
	for _, load := range slices.Sorted(maps.Keys(s.Offered)) {
		fmt.Fprintf(w, " %s=%g", load, s.Offered[load])
	}
	fmt.Fprintf(w, " (%d unfinished)\n", s.Unfinished)
	var cores []float64
	var largest NodeLoad
	for _, n := range s.Nodes {
		cores = append(cores, n.Cores)
		largest.MiB = max(largest.MiB, n.MiB)
		largest.Descriptors = max(largest.Descriptors, n.Descriptors)
	}
	slices.Sort(cores)
	fmt.Fprintf(w, "  cores: nodes %.2f (median %.3f, most %.3f), load %.1f, store %.1f, %.0f%% stolen\n",
		s.cores(), cores[len(cores)/2], slices.Max(cores), s.LoadCores, s.StoreCores, 100*s.Stolen)
	fmt.Fprintf(w, "  %.0f commits/s, %d elections; a node has up to %d MiB and %d descriptors", s.Commits, s.Elections, largest.MiB, largest.Descriptors)
	if s.Snapshots != nil {
		fmt.Fprintf(w, "; %d snapshots and sandboxes", *s.Snapshots)
	}
	fmt.Fprintln(w)
	if s.Store != nil {
		fmt.Fprint(w, "  store/s:")
		for _, kind := range slices.Sorted(maps.Keys(s.Store.PerSecond)) {
			fmt.Fprintf(w, " %s %.1f;", kind, s.Store.PerSecond[kind])
		}
		fmt.Fprintf(w, " $%.0f a month\n", s.Store.Dollars)
	}
	fmt.Fprint(w, "  answers/s:")
	for _, kind := range slices.Sorted(maps.Keys(s.Answers)) {
		if s.Answers[kind] >= 10 {
			fmt.Fprintf(w, " %s %.0f;", kind, s.Answers[kind])
		}
	}
	fmt.Fprintln(w)
	printCalls(w, s.Calls)
}

func printCalls(w io.Writer, calls map[string]Calls) {
	for _, what := range slices.Sorted(maps.Keys(calls)) {
		c := calls[what]
		fmt.Fprintf(w, "  %-19s %7.0f/s  p50 %6.0f  p90 %6.0f  p99 %6.0f  max %6.0f ms", what, c.PerSecond, c.P50, c.P90, c.P99, c.Max)
		for _, reason := range slices.Sorted(maps.Keys(c.Failed)) {
			fmt.Fprintf(w, "  %d %s", c.Failed[reason], reason)
		}
		fmt.Fprintln(w)
	}
}

// Print writes the figures of the whole run. Those of its steps have gone to Options.Progress.
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "The whole run, whose last arrival ended %.1f s after its last step:\n", r.Drained)
	printCalls(w, r.Calls)
	for _, sort := range slices.Sorted(maps.Keys(r.Examples)) {
		fmt.Fprintf(w, "  an example of %s: %s\n", sort, r.Examples[sort])
	}
	if len(r.Floods) > 0 {
		r.printFloods(w)
	} else {
		r.printSteps(w)
	}
	for _, violation := range r.FirstViolations {
		fmt.Fprintln(w, "VIOLATION:", violation)
	}
	fmt.Fprintf(w, "%d sandboxes were read back; %d violations\n", r.ReadBack, r.Violations)
}

// printSteps writes a table with a column for each step, which shows at a glance how long a trouble has lasted.
func (r *Result) printSteps(w io.Writer) {
	row := func(name string, value func(Step) float64) {
		fmt.Fprintf(w, "| %-16s", name)
		for _, s := range r.Steps {
			fmt.Fprintf(w, " %5.0f", value(s))
		}
		fmt.Fprintln(w)
	}
	row("until, s", func(s Step) float64 { return s.To })
	for _, what := range slices.Sorted(maps.Keys(r.Calls)) {
		if loads[what] != nil && (what != "checkpoint" && what != "fork" || r.Calls["life"].Served == 0) {
			row(what+"/s", func(s Step) float64 { return s.Calls[what].PerSecond })
			row(what+" p99", func(s Step) float64 { return s.Calls[what].P99 })
		}
	}
	row("failed", func(s Step) float64 { return float64(s.failures()) })
	row("refused/s", func(s Step) float64 { return s.refused() })
	row("nodes' CPU, %", func(s Step) float64 { return 100 * s.cores() })
	row("elections", func(s Step) float64 { return float64(s.Elections) })
}

// failures counts the calls that failed. A life that one of them has ended does not count again.
func (s Step) failures() (sum int64) {
	for _, c := range s.Calls {
		for reason, n := range c.Failed {
			if reason != errUnfinished.Error() {
				sum += n
			}
		}
	}
	return sum
}

// refused counts the tries that were told to come again.
func (s Step) refused() (perSecond float64) {
	for kind, rate := range s.Answers {
		if _, reason, _ := strings.Cut(kind, " "); api.Reason(reason).Retryable() {
			perSecond += rate
		}
	}
	return perSecond
}

func (s Step) cores() (sum float64) {
	for _, n := range s.Nodes {
		sum += n.Cores
	}
	return sum
}
