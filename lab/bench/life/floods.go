package life

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tidemark/tidemark/lab/bench/flood"
)

// FloodCommand is the subcommand of tidemark-lab that calls flood.Serve.
var FloodCommand = []string{"bench", "life", "flood-process"}

// A FloodResult is what one flood has got.
type FloodResult struct {
	Name    string `json:"name"`
	Answers string `json:"answers_per_s"`
}

func (r *run) prepareFloods(ctx context.Context) (err error) {
	if len(r.Floods) == 0 {
		return nil
	}
	namespace := "busy"
	if r.FloodAsBystander {
		namespace = bystander
	}
	r.stage, err = flood.NewStage(ctx, r.cluster, namespace)
	return err
}

// stepsForAFlood are one in which it starts, and one in which it is measured.
const stepsForAFlood = 2

// runFloods runs them in turn.
func (r *run) runFloods(ctx context.Context, result *Result) error {
	command := append([]string{cmp.Or(r.Binary, os.Args[0])}, FloodCommand...)
	for i, name := range r.Floods {
		next := stepsForAFlood * (i + 1)
		stop, err := flood.Start(ctx, command, name, r.stage)
		if err != nil {
			return fmt.Errorf("starting the flood %s: %w", name, err)
		}
		isLate := time.Now().After(r.record.start(next - 1))
		_ = sleepUntil(ctx, r.record.start(next)) // The flood must be stopped either way.
		answers, err := stop()
		if err != nil {
			return fmt.Errorf("the flood %s: %w", name, err)
		}
		if isLate {
			answers += " (it began late; use longer steps)"
		}
		result.Floods = append(result.Floods, FloodResult{name, answers})
	}
	return nil
}

func (r *Result) printFloods(w io.Writer) {
	fmt.Fprintf(w, "| %-10s %7s %7s %7s %7s %6s  %s\n", "flood", "pin p50", "p99", "add p99", "failed", "cores", "the flood's answers each second")
	for i, f := range r.Floods {
		s := r.Steps[stepsForAFlood*(i+1)-1]
		pins, adds := s.Calls["pin"], s.Calls["checkpoint.add"]
		fmt.Fprintf(w, "| %-10s %7.1f %7.1f %7.1f %7d %6.1f  %s\n", f.Name, pins.P50, pins.P99, adds.P99, s.failures(), s.cores(), f.Answers)
	}
}
