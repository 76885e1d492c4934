package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/tidemark/tidemark/lab/bench"
)

// A summary is the part of a benchmark's result that compares systems.
type summary struct {
	Rate      float64  `json:"rate"`
	Held      bool     `json:"held"`
	NotHeld   []string `json:"not_held_because,omitempty"`
	NotHeldAt float64  `json:"not_held_at,omitempty"`
	Layers    int      `json:"layers"`
	PinP50    float64  `json:"pin_p50_ms"`
	PinP99    float64  `json:"pin_p99_ms"`
	AddP99    float64  `json:"add_p99_ms"`
	Reclaim   float64  `json:"reclaim_p99_s"`
	Requests  int64    `json:"requests"`
	Misses    int64    `json:"misses"`
	// Cores is how many the whole machine kept busy, store and load included.
	Cores float64 `json:"cores"`
	// Steps has each rate that a search tried and the worse of its two p99s.
	// L marks a long step, and ! one that was not held.
	Steps string `json:"steps,omitempty"`
}

func (s summary) String() string {
	verdict := fmt.Sprintf("held %.0f/s", s.Rate)
	if !s.Held {
		verdict = fmt.Sprintf("did not hold %.0f/s", s.Rate)
	} else if s.NotHeldAt > 0 {
		verdict += fmt.Sprintf(" and not %.0f/s", s.NotHeldAt)
	}
	return fmt.Sprintf("%s; p99 %.0f ms to pin, %.0f to add; %.0f cores busy", verdict, s.PinP99, s.AddP99, s.Cores)
}

func (o options) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, o.tidemark, slices.Concat(args, o.bench)...)
	cmd.Stderr = os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

// runBench fails if the system broke a promise, as the benchmark does.
func (o options) runBench(ctx context.Context, clusterFile string) (summary, error) {
	if err := o.command(ctx, "bench", "load", "--cluster", clusterFile).Run(); err != nil {
		return summary{}, err
	}
	syscall.Sync() // or the kernel would write the load out in the middle of the run
	line, err := o.command(ctx, "bench", "--json", "--cluster", clusterFile).Output()
	if err != nil {
		return summary{}, err
	}
	var r bench.Result
	if err := json.Unmarshal(line, &r); err != nil {
		return summary{}, err
	}
	s := summary{
		Rate: r.Rate, Held: r.Held, NotHeld: r.NotHeld, Layers: r.RealLayers + r.Filler,
		PinP50: r.PinP50, PinP99: r.PinP99, AddP99: r.AddP99, Reclaim: r.ReclaimP99, Requests: r.Requests, Misses: r.Misses,
		Cores: float64(int(10*r.MachineCPU/max(r.Over, 1))) / 10,
	}
	if r.Search != nil {
		s.NotHeldAt = r.NotHeldAt
		s.Steps = describe(r.Steps)
	}
	return s, nil
}

func describe(steps []bench.Step) string {
	var words []string
	for _, s := range steps {
		word := fmt.Sprintf("%.0f:%.0f", s.Rate, max(s.PinP99, s.AddP99))
		if s.Long {
			word = "L" + word
		}
		if !s.Held {
			word += "!"
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}
