// Command baselines measures Tidemark's two engines, plain PostgreSQL and
// containerd, one after another. It prints progress on stderr, and ends with a
// line of JSON and then a line of text for each result. `make bench-baselines` runs it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/lab/baselines/containerd"
)

// search has long steps of 20 s, so that one system takes under five minutes, its load included.
const search = "--layers 2000000 --working-set 20000 --workers 8 --find-capacity --rate 6000 --duration 140s"

type options struct {
	tidemark    string
	bench       []string // flags for `tidemark-lab bench`
	stores      int
	shards      int
	connections int
	scratch     string
}

func main() {
	var o options
	flag.StringVar(&o.tidemark, "tidemark", "bin/tidemark-lab", "the program")
	flag.IntVar(&o.stores, "stores", 4, "how many object stores")
	flag.IntVar(&o.shards, "shards", 12, "how many shards the engines have")
	flag.IntVar(&o.connections, "connections", 128, "the size of plain PostgreSQL's pool")
	flag.StringVar(&o.scratch, "memory", "/dev/shm", "a file system in memory, for the stores' objects and for all of containerd")
	bench := flag.String("bench", search, "flags for tidemark-lab bench")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage: peers [flags] {raft | postgres | plain | containerd:LAYERS}...")
		flag.PrintDefaults()
	}
	flag.Parse()
	o.bench = strings.Fields(*bench)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var details, verdicts []byte
	var failures error
	for _, system := range flag.Args() {
		if ctx.Err() != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: interrupted", system))
			continue
		}
		began := time.Now()
		result, err := o.measure(ctx, system)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", system, err))
			continue
		}
		line, _ := json.Marshal(result)
		details = fmt.Appendf(details, "{\"system\":%q,%s\n", system, line[1:])
		verdicts = fmt.Appendf(verdicts, "%s: %v (took %.0f s)\n", system, result, time.Since(began).Seconds())
	}
	os.Stdout.Write(append(details, verdicts...)) // together and last, after all the progress
	if failures != nil {
		fmt.Fprintln(os.Stderr, failures)
		os.Exit(1)
	}
}

func (o options) measure(ctx context.Context, system string) (fmt.Stringer, error) {
	switch system {
	case "raft", "postgres", "plain":
		return o.runCluster(ctx, system)
	}
	size, named := strings.CutPrefix(system, "containerd:")
	layers, err := strconv.Atoi(size)
	if !named || err != nil {
		return nil, errors.New("name raft, postgres, plain or containerd:LAYERS")
	}
	dir, err := os.MkdirTemp(o.scratch, "tidemark-peer-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	return containerd.Measure(ctx, dir, layers)
}
