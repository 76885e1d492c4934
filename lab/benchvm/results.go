package main

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
)

// results are the values of each measure, in the order of the rounds.
type results struct {
	names  []string
	values map[string][]float64
}

// add also shows the value at once, as a sign of progress.
func (r *results) add(name string, value float64) {
	if r.values == nil {
		r.values = map[string][]float64{}
	}
	if r.values[name] == nil {
		r.names = append(r.names, name)
	}
	r.values[name] = append(r.values[name], value)
	fmt.Fprintln(os.Stderr, name, format(value))
}

// print writes one line for each measure: its median, its range, and every value.
func (r *results) print(w io.Writer) {
	for _, name := range r.names {
		sorted := slices.Sorted(slices.Values(r.values[name]))
		last := len(sorted) - 1
		median := (sorted[last/2] + sorted[(last+1)/2]) / 2
		var all []string
		for _, value := range r.values[name] {
			all = append(all, format(value))
		}
		fmt.Fprintf(w, "%s: %s (%s to %s): %s\n", name, format(median), format(sorted[0]), format(sorted[last]), strings.Join(all, " "))
	}
}

func format(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}

func mebibytes(bytes int64) float64 { return float64(bytes) / (1 << 20) }
