package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/bench/meter"
	"github.com/tidemark/tidemark/lab/bench/score"
)

// This file shows where a run's time goes.

// startMeters samples this machine, and each process of our own cluster as if it were one. The result stops that.
func (r *run) startMeters(ctx context.Context) (stop func() []meter.Sample, err error) {
	if r.own == nil { // Its machines run SampleMachine.
		return func() []meter.Sample { return nil }, nil
	}
	admin, err := client.Config{Credential: r.credential}.HTTP()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	echo, err := meter.StartEcho(ctx, "127.0.0.1:0", nil)
	if err != nil {
		cancel()
		return nil, err
	}
	subjects := []meter.Subject{{Name: "this one", Role: "machine", Sources: []meter.Source{meter.Machine("lo")}, Echo: echo}}
	for _, p := range r.own.Nodes() {
		subjects = append(subjects, meter.Subject{Name: p.Name, Role: "node", Sources: []meter.Source{meter.Process(p.PID()), meter.Node(admin, p.URL)}})
	}
	for _, p := range r.own.Stores() {
		subjects = append(subjects, meter.Subject{Name: p.Name, Role: "store", Sources: []meter.Source{meter.Process(p.PID()), meter.Store(p.URL)}})
	}
	for i, pid := range r.fleet.pids {
		subjects = append(subjects, meter.Subject{Name: fmt.Sprint("worker", i+1), Role: "worker", Sources: []meter.Source{meter.Process(pid)}})
	}
	var following sync.WaitGroup
	var mu sync.Mutex
	var samples []meter.Sample
	for _, subject := range subjects {
		following.Go(func() {
			subject.Follow(ctx, func(s meter.Sample) {
				mu.Lock()
				defer mu.Unlock()
				samples = append(samples, s)
			})
		})
	}
	return func() []meter.Sample {
		cancel()
		following.Wait()
		admin.CloseIdleConnections()
		return samples
	}, nil
}

// A Machine is one of a cluster that runs on several.
type Machine struct {
	// Device is the network interface to count, and PID the node's or the store's process, or 0.
	Device string
	PID    int
	// Node or Store is the URL of what runs here. With neither, the machine makes load.
	Node, Store string
	// EchoOn is the address on which to answer echoes, and EchoTo has those of some other machines.
	EchoOn string
	EchoTo []string
}

// SampleMachine writes a line of JSON each second, until ctx ends.
func SampleMachine(ctx context.Context, m Machine, out io.Writer) (err error) {
	subject := meter.Subject{Role: "load", Sources: []meter.Source{meter.Machine(m.Device)}}
	if m.PID != 0 {
		subject.Sources = append(subject.Sources, meter.Process(m.PID))
	}
	switch {
	case m.Node != "":
		admin, err := client.Config{Credential: os.Getenv("TIDEMARK_CREDENTIAL")}.HTTP()
		if err != nil {
			return err
		}
		subject.Role = "node"
		subject.Sources = append(subject.Sources, meter.Node(admin, m.Node))
	case m.Store != "":
		subject.Role = "store"
		subject.Sources = append(subject.Sources, meter.Store(m.Store))
	}
	subject.Echo, err = meter.StartEcho(ctx, m.EchoOn, m.EchoTo)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lines := json.NewEncoder(out)
	subject.Follow(ctx, func(s meter.Sample) {
		if err = lines.Encode(s); err != nil {
			cancel()
		}
	})
	return err
}

// ReadSamples reads files of SampleMachine, each of which may end in the middle of a line. A file's name is its machine's.
func ReadSamples(paths []string) (samples []meter.Sample, _ error) {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		for lines := json.NewDecoder(file); err == nil; {
			var s meter.Sample
			if err = lines.Decode(&s); err == nil {
				s.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
				samples = append(samples, s)
			}
		}
		file.Close()
		if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return samples, nil
}

// AddSamples gives the result a table for its rate, and one for each further rate.
func (r *Record) AddSamples(samples []meter.Sample) {
	if len(samples) == 0 {
		return
	}
	table := func(span score.Span, v score.Verdict) meter.Table {
		at := func(second int) time.Time { return r.Epoch.Add(time.Duration(second) * time.Second) }
		return meter.Summarise(samples, at(span.From), at(span.To), v.References)
	}
	r.Result.Where = []meter.Table{table(r.Span, r.Result.Verdict)}
	for i, s := range r.Then {
		r.Result.Where = append(r.Result.Where, table(s.Span, r.Result.Then[i]))
	}
}

// PrintWhere writes, as Markdown, where the time went at each rate. The limits count on a store that is this far away.
func (r Result) PrintWhere(w io.Writer, storeTrip time.Duration) {
	for i, v := range append([]score.Verdict{r.Verdict}, r.Then...) {
		fmt.Fprintf(w, "\n### %.0f references a second: %s\n\n", v.Rate, sentence(v))
		fmt.Fprintf(w, "%.0f a second were served, with %d misses and %d violations. The load was %.1f ms late at the p99. Reclamation's p99 was %.1f s.\n\n",
			v.References, v.Misses, v.Violations, v.LateP99, v.ReclaimP99)
		var table meter.Table
		if i < len(r.Where) {
			table = r.Where[i]
		}
		printRequests(w, v, table.EchoP50, storeTrip.Seconds()*1e3)
		if table.Rows != nil {
			table.Print(w)
		}
	}
}

func printRequests(w io.Writer, v score.Verdict, echo, store float64) {
	const diskSync = 1.0
	commit := 2*echo + diskSync // to the leader, and from there to a follower's disk
	fmt.Fprint(w, "| Request | p50, ms | p99 | The limit | Which counts |\n|---|--:|--:|--:|---|\n")
	row := func(name string, p50, p99 float64, commits, trips int) {
		if p99 > 0 {
			limit := float64(commits)*commit + float64(trips)*(store+echo)
			fmt.Fprintf(w, "| %s | %.1f | %.1f | %.0f | commits %d, trips to the store %d |\n", name, p50, p99, limit, commits, trips)
		}
	}
	row("A pin, or an open's hold", v.PinP50, v.PinP99, 1, 0)
	row("An add", v.AddP50, v.AddP99, 1, 0)
	row("A publish, with its add and upload", v.PublishP50, v.PublishP99, 2, 2)
	row("A checkpoint, with those too", v.CheckpointP50, v.CheckpointP99, 2, 2)
	row("Its upload", v.UploadP50, v.UploadP99, 0, 1)
	row("Its last call", v.SealP50, v.SealP99, 1, 1)
	row("A fork", v.ForkP50, v.ForkP99, 1, 1)
	row("An open, until its hold is granted", v.OpenHoldP50, v.OpenHoldP99, 1, 0)
	row("An open, until its place is promised", v.OpenP50, v.OpenP99, 1, 1)
	row("A fork and its open", v.StartP50, v.StartP99, 1, 1)
	fmt.Fprintln(w)
}
