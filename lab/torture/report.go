package torture

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/lab/torture/checker"
	"github.com/tidemark/tidemark/lab/torture/history"
)

// A report shows the related events for the first few violations of each rule.
const (
	storiesPerRule = 3
	linesPerStory  = 60
)

// Judge checks the record in a run's directory, and writes the report beside
// it. It also returns an error if the run did not do all that it was meant to.
func Judge(dir string) (checker.Verdict, error) {
	record := filepath.Join(dir, historyName)
	v, err := checker.Check(record)
	if err != nil {
		return v, err
	}
	var text bytes.Buffer
	trouble := shortfall(v)
	if trouble != nil {
		fmt.Fprintf(&text, "THE RUN DID NOT FINISH: %v\n", trouble)
	}
	fmt.Fprintf(&text, "%s\n\nRun:     %s\nBegan:   %s (the times below count from then)\nRecord:  %s\nLogs:    %s\n",
		Summary(v), v.Setting.Command, v.Setting.Began.UTC().Format(time.RFC3339Nano), record, filepath.Join(dir, clusterName, "*.log"))
	if err := writeViolations(&text, record, v.Violations); err != nil {
		return v, err
	}
	writeCounts(&text, v)
	text.WriteString("\nFAULTS\n")
	slices.SortFunc(v.Faults, func(a, b history.Event) int { return cmp.Compare(a.Start, b.Start) })
	for _, f := range v.Faults {
		fmt.Fprintf(&text, "%7.1fs to %7.1fs  %-20s %s\n", f.Start.Seconds(), f.End.Seconds(), f.Name, f.Detail)
	}
	return v, errors.Join(trouble, os.WriteFile(filepath.Join(dir, ReportName), text.Bytes(), 0o644))
}

// shortfall returns the reason why a run must not pass although it found no violation, or nil.
func shortfall(v checker.Verdict) error {
	switch {
	case v.End.Op == "":
		return errors.New("its record has no end")
	case v.End.Result != history.OK:
		return errors.New(v.End.Detail)
	case len(v.Violations) > 0:
		return nil // a cluster that does not recover gets no audit
	case v.Results[history.Inspection] == nil:
		return errors.New("it never reached its audit")
	case v.Setting.Storms && len(v.Faults) == 0:
		return errors.New("it made no faults; give it more time, or kinds of fault that can happen in this cluster")
	}
	return nil
}

// Summary returns a verdict in one line.
func Summary(v checker.Verdict) string {
	return fmt.Sprintf("%d violations; %d faults; %d calls acknowledged of %d sent; %d histories checked",
		len(v.Violations), len(v.Faults), v.Acknowledged, v.Attempts, v.Histories)
}

// writeViolations reads the record again, for the events behind each violation.
func writeViolations(text *bytes.Buffer, record string, violations []checker.Violation) error {
	if len(violations) == 0 {
		return nil
	}
	counts := map[checker.Rule]int{}
	var told []checker.Violation
	for _, v := range violations {
		counts[v.Rule]++
		if counts[v.Rule] <= storiesPerRule {
			told = append(told, v)
		}
	}
	stories := make([][]string, len(told))
	err := history.Scan(record, func(line []byte) error {
		for i, v := range told {
			if slices.ContainsFunc(v.About, func(id string) bool { return bytes.Contains(line, []byte(id)) }) {
				stories[i] = append(stories[i], fmt.Sprintf("%.700s", bytes.TrimSpace(line)))
				if len(stories[i]) > linesPerStory {
					stories[i] = slices.Delete(stories[i], linesPerStory/2, linesPerStory/2+1)
				}
			}
		}
		return nil
	})
	text.WriteString("\nVIOLATIONS\n")
	for _, rule := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(text, "%7d  %s\n", counts[rule], rule)
	}
	for i, v := range told {
		fmt.Fprintf(text, "\n%s: %s\n", v.Rule, v.Text)
		if len(stories[i]) > 0 {
			fmt.Fprintf(text, "  The first and last events that name %s (times in nanoseconds):\n    %s\n",
				strings.Join(v.About, " or "), strings.Join(stories[i], "\n    "))
		}
	}
	return err
}

// writeCounts shows what happened during the run, so that a run in which little happened is not
// mistaken for a good one.
func writeCounts(text *bytes.Buffer, v checker.Verdict) {
	fmt.Fprintf(text, "\nWHAT HAPPENED\n%d layers: %d on another shard than their parent, %d uploaded after their deletion\n", v.Layers, v.Linked, v.Orphans)
	fmt.Fprintf(text, "the latest retry that got its outcome came after %v\n", v.LatestRetry.Round(time.Second))
	if v.Results[history.Loss] != nil {
		fmt.Fprintf(text, "%d snapshots and holds had to survive the loss\n", v.Kept)
	}
	for _, op := range slices.Sorted(maps.Keys(v.Results)) {
		if op == history.Begin || op == history.End || op == history.Decoy || op == history.Bucket || op == history.Fault {
			continue
		}
		fmt.Fprintf(text, "%-15s", op)
		for _, result := range slices.Sorted(maps.Keys(v.Results[op])) {
			fmt.Fprintf(text, "  %s %d", result, v.Results[op][result])
		}
		text.WriteString("\n")
	}
}

// command returns the command line of a run with these options.
func (o Options) command() string {
	line := fmt.Sprintf("tidemark-lab torture --seed %d --duration %v --rate %v --token-window %v --patience %v",
		o.Seed, o.Duration, o.Rate, o.TokenWindow, o.Timeout)
	if o.Given != nil {
		return line + " --cluster FILE"
	}
	line += fmt.Sprintf(" --nodes %d --replicas %d --spares %d --shards %d --more-shards %d --stores %d --gap %v",
		o.Nodes, o.Replicas, o.Spares, o.Shards, o.MoreShards, o.Stores, o.Gap)
	if o.Engine != "" {
		line += " --engine " + o.Engine
	}
	if o.FullMarkOnly {
		line += " --full-mark-only"
	}
	if o.SystemClock {
		line += " --system-clock"
	}
	if o.FailingSyncs {
		line += " --failing-syncs"
	}
	if o.LoseMajority {
		line += " --lose-majority"
	}
	if o.Secure {
		line += " --secure"
	}
	if o.ColdRows {
		line += " --cold-rows"
	}
	if o.RebuildKiB > 0 {
		line += fmt.Sprint(" --rebuild-kib ", o.RebuildKiB)
	}
	if len(o.Kinds) > 0 {
		line += " --faults " + strings.Join(o.Kinds, ",")
	}
	return line
}

// Tidy removes the data of a run that passed, and keeps its record, report and logs.
func Tidy(dir string) error {
	entries, _ := os.ReadDir(filepath.Join(dir, clusterName)) // a given cluster has none
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".log" {
			continue
		}
		if err := os.RemoveAll(filepath.Join(dir, clusterName, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}
