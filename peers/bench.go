package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/tidemark/tidemark/internal/bench"
	"github.com/tidemark/tidemark/internal/clusterfile"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/peers/plain"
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
	Setup int     `json:"setup_s"`
	// Steps has each rate that a search tried and the worse of its two p99s.
	// L marks a long step, and ! one that was not held.
	Steps string `json:"steps,omitempty"`
}

// runBench fails if the system broke a promise, as the benchmark does.
func (o options) runBench(ctx context.Context, target ...string) (summary, error) {
	cmd := exec.CommandContext(ctx, o.tidemark, slices.Concat([]string{"bench", "--json"}, target, o.bench)...)
	cmd.Stderr, cmd.Cancel = os.Stderr, func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	line, err := cmd.Output()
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
		Cores: float64(int(10*r.MachineCPU/max(r.Over, 1))) / 10, Setup: r.Setup,
	}
	if r.Search != nil {
		s.NotHeldAt, s.Steps = r.NotHeldAt, describe(r.Steps)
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

// runPlain serves the plain design from this process, on the same stores and
// the same three PostgreSQL servers that the engine gets.
func (o options) runPlain(ctx context.Context) (summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // its heap is tiny, and would be collected all the time
	dir, err := os.MkdirTemp("", "tidemark-peer-")
	if err != nil {
		return summary{}, err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Start(ctx, local.Options{Binary: o.tidemark, Dir: dir, Engine: config.EnginePostgres, Stores: o.stores, StoresOnly: true})
	if err != nil {
		return summary{}, err
	}
	defer cluster.Close()
	buckets := make([]store.Bucket, len(cluster.Buckets()))
	for i, settings := range cluster.Buckets() {
		if buckets[i], err = store.NewS3(settings); err != nil {
			return summary{}, err
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return summary{}, err
	}
	defer listener.Close()
	file, path := cluster.File(), filepath.Join(dir, "plain.json")
	file.Nodes = []clusterfile.Node{{URL: "http://" + listener.Addr().String()}}
	if err := file.Save(path); err != nil {
		return summary{}, err
	}
	server, err := plain.Create(ctx, file.Nodes[0].URL, cluster.DatabaseURL(cluster.Databases()[0]), o.connections, buckets)
	if err != nil {
		return summary{}, err
	}
	defer server.Close()
	defer cancel() // the collector must let go of its connections first
	go http.Serve(listener, server.Handler())
	go server.Collect(ctx)
	return o.runBench(ctx, "--cluster", path)
}
