package meter

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/lab/latency"
)

// A Table says what the subjects did during some time.
type Table struct {
	EchoP50 float64 `json:"echo_p50_ms"`
	EchoP99 float64 `json:"echo_p99_ms"`
	Rows    []Row   `json:"rows"`
	// These are for each reference that was served.
	// MostCalls has, for each method, how many calls a second the node with the most of them answered.
	MostCalls     map[string]float64 `json:"most_calls_per_s"`
	Calls         map[string]float64 `json:"calls_per_reference"`
	StoreRequests map[string]float64 `json:"store_requests_per_reference"`
	// CallMillis is the mean time from a call's arrival at a node until its reply.
	CallMillis map[string]float64 `json:"call_mean_ms"`
}

// A Row is one measure of all subjects that have a role.
type Row struct {
	Role    string  `json:"role"`
	Count   int     `json:"count"`
	Measure string  `json:"measure"`
	Median  float64 `json:"median"`
	P90     float64 `json:"p90"`
	Most    float64 `json:"most"`
	MostOn  string  `json:"most_on"`
	// PerReference is the sum over the subjects, for each reference. Cores become microseconds.
	PerReference float64 `json:"per_reference"`
}

var measures = []struct {
	key, name string
	// A rate is shown times unit, and times unitPerReference for a reference.
	unit, unitPerReference float64
}{
	{busy, "cores computing", 1, 1e6},
	{running, "cores in Tidemark", 1, 1e6},
	{runnable, "threads waiting for a core", 1, 1e6},
	{stolen, "cores stolen", 1, 1e6},
	{ioWait, "cores waiting for the disk", 1, 1e6},
	{idle, "cores idle", 1, 1e6},
	{diskBusy, "disk busy, %", 100, 0},
	{packetsSent, "packets sent a second", 1, 1},
	{bytesSent, "kB sent a second", 1e-3, 1e-3},
}

// rates are how fast one subject's totals grew, in a second.
type rates struct {
	name, role string
	of         Totals
}

// Summarise makes the table of the samples between two times, in which references were served at some rate.
func Summarise(samples []Sample, from, to time.Time, referencesPerSecond float64) Table {
	var echoes latency.Histogram
	bySubject := map[string][]Sample{}
	for _, s := range samples {
		if !s.At.Before(from) && !s.At.After(to) {
			bySubject[s.Name] = append(bySubject[s.Name], s)
			echoes.Merge(s.Echoes)
		}
	}
	byRole := map[string][]rates{}
	sum, most := Totals{}, Totals{}
	for name, own := range bySubject {
		r := rates{name, own[0].Role, ratesIn(own)}
		byRole[r.role] = append(byRole[r.role], r)
		for key, rate := range r.of {
			sum[key] += rate
			most[key] = max(most[key], rate)
		}
	}
	perReference := 1 / max(referencesPerSecond, 1)
	t := Table{
		EchoP50: echoes.Millis(0.5), EchoP99: echoes.Millis(0.99),
		Calls: sum.under(calls, perReference), StoreRequests: sum.under(storeRequests, perReference), CallMillis: map[string]float64{},
		MostCalls: most.under(calls, 1),
	}
	for method := range t.Calls {
		t.CallMillis[method] = round(1e3 * sum[callSeconds+method] / sum[calls+method])
	}
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		t.Rows = append(t.Rows, rowsOf(byRole[role], perReference)...)
	}
	return t
}

// ratesIn goes by the samples that have each key, since a source may be silent. It leaves out a step
// in which a total fell, as it does when a process restarts.
func ratesIn(samples []Sample) Totals {
	slices.SortFunc(samples, func(a, b Sample) int { return a.At.Compare(b.At) })
	grown, seconds := Totals{}, Totals{}
	last := map[string]Sample{}
	for _, s := range samples {
		for key, total := range s.Totals {
			if before, seen := last[key]; seen && total >= before.Totals[key] {
				grown[key] += total - before.Totals[key]
				seconds[key] += s.At.Sub(before.At).Seconds()
			}
			last[key] = s
		}
	}
	for key := range grown {
		grown[key] /= seconds[key]
	}
	return grown
}

// under returns the totals whose keys have a prefix, times a factor. It leaves out those that round to nothing.
func (t Totals) under(prefix string, factor float64) map[string]float64 {
	found := map[string]float64{}
	for key, total := range t {
		if rest, has := strings.CutPrefix(key, prefix); has && round(total*factor) > 0 {
			found[rest] = round(total * factor)
		}
	}
	return found
}

func rowsOf(subjects []rates, perReference float64) (rows []Row) {
	for _, m := range measures {
		having := slices.DeleteFunc(slices.Clone(subjects), func(r rates) bool {
			_, has := r.of[m.key]
			return !has
		})
		if len(having) == 0 {
			continue
		}
		slices.SortFunc(having, func(a, b rates) int { return cmp.Compare(a.of[m.key], b.of[m.key]) })
		at := func(share float64) rates { return having[int(math.Ceil(share*float64(len(having))))-1] }
		var sum float64
		for _, r := range having {
			sum += r.of[m.key]
		}
		rows = append(rows, Row{
			Role: having[0].role, Count: len(having), Measure: m.name,
			Median: round(m.unit * at(0.5).of[m.key]), P90: round(m.unit * at(0.9).of[m.key]), Most: round(m.unit * at(1).of[m.key]),
			MostOn: at(1).name, PerReference: round(m.unitPerReference * sum * perReference),
		})
	}
	return rows
}

// round keeps three decimals of a small number, and none of a large one.
func round(x float64) float64 {
	switch {
	case x >= 100:
		return math.Round(x)
	case x >= 1:
		return math.Round(x*10) / 10
	}
	return math.Round(x*1000) / 1000
}

// Print writes the table as Markdown.
func (t Table) Print(w io.Writer) {
	fmt.Fprint(w, "| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |\n|---|---|--:|--:|--:|--:|\n")
	for _, r := range t.Rows {
		fmt.Fprintf(w, "| %d × %s | %s | %g | %g | %g, on %s | %g |\n", r.Count, r.Role, r.Measure, r.Median, r.P90, r.Most, r.MostOn, r.PerReference)
	}
	var callsText, mostText, storeText []string
	for _, method := range mostFirst(t.Calls) {
		callsText = append(callsText, fmt.Sprintf("%s %g (%g ms)", method, t.Calls[method], t.CallMillis[method]))
		mostText = append(mostText, fmt.Sprintf("%s %.0f", method, t.MostCalls[method]))
	}
	for _, kind := range mostFirst(t.StoreRequests) {
		storeText = append(storeText, fmt.Sprintf("%s %g", kind, t.StoreRequests[kind]))
	}
	fmt.Fprintf(w, "\n- An echo took %.1f ms, and %.1f ms at the p99.\n", t.EchoP50, t.EchoP99)
	fmt.Fprintf(w, "- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: %s.\n", strings.Join(callsText, ", "))
	fmt.Fprintf(w, "- The most that one node answered in a second: %s.\n", strings.Join(mostText, ", "))
	fmt.Fprintf(w, "- Store requests for a reference: %s.\n", strings.Join(storeText, ", "))
}

func mostFirst(counts map[string]float64) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
}
