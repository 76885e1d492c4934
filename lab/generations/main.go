// Command generations measures a sandbox that is checkpointed thousands of times and
// keeps only its newest snapshots: what it stores, what it uploads, and what its last
// resume costs beside its first. It starts a cluster of its own, and checks every
// byte of the last snapshot. journal/runs/generations.md has results; `make bench-generations` runs it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/local"
)

var (
	program     = flag.String("tidemark", "bin/tidemark", "the program that the cluster runs")
	checkpoints = flag.Int("checkpoints", 2500, "how many checkpoints to take")
	keep        = flag.Int("keep", 1, "how many of the last checkpoints to keep")
	rewrite     = flag.Bool("rewrite", false, "write the same blocks each time, as many as -dirty says")
	resumes     = flag.Bool("resumes", true, "also compare the first resume with the last")
	moving      = flag.Bool("moving", false, "move to a host with an empty cache after every checkpoint")
	medianDirty = flag.Float64("dirty", 1, "the median of the MiB that are written between two checkpoints")
	interval    = flag.Duration("interval", 0, "how long the guest runs between two checkpoints")
	seed        = flag.Uint64("seed", 1, "the seed of the guest's writes")
)

// resumeAt is when a sandbox that stays on its host is resumed once, so that the chain
// behind its mapped memory is its own, and not just the template.
const resumeAt = 100

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := measure(ctx); err != nil {
		log.Fatal(err)
	}
}

// An experiment is a cluster with a template in it.
type experiment struct {
	dir      string
	nodes    []string
	sdk      *client.Client
	template *api.Snapshot
	traffic  traffic
}

func measure(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "generations-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Start(ctx, local.Options{Binary: *program, Dir: dir + "/cluster", Nodes: 1, Shards: 1})
	if err != nil {
		return err
	}
	defer cluster.Close()
	e := &experiment{dir: dir, nodes: cluster.File().URLs()}
	e.sdk, err = client.New(client.Config{Nodes: e.nodes})
	if err != nil {
		return err
	}
	defer e.sdk.Close(ctx)

	templateGuest := newGuest(*seed)
	if err := e.makeTemplate(ctx, templateGuest); err != nil {
		return fmt.Errorf("making the template: %w", err)
	}
	// The first snapshot is that of a twin, so that it can be kept without being shared.
	twin := templateGuest.fork(*seed)
	first, _, err := e.live(ctx, twin, 1)
	if err != nil {
		return err
	}
	sandbox := templateGuest.fork(*seed)
	last, history, err := e.live(ctx, sandbox, *checkpoints)
	if err != nil {
		return err
	}
	history.print()
	if !*resumes {
		return nil
	}
	return e.compareResumes(ctx, []subject{{"first", first, twin}, {"last", last, sandbox}})
}

func (e *experiment) makeTemplate(ctx context.Context, g *guest) (err error) {
	h, err := e.newHost(ctx, false)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.close(ctx)) }()
	v, err := h.Create(ctx, "sandbox", fileSizes, volume.OpenOptions{})
	if err != nil {
		return err
	}
	g.boot()
	e.template, _, err = g.checkpoint(ctx, v, true)
	return err
}

// live resumes the template, and takes checkpoints. It returns the last.
func (e *experiment) live(ctx context.Context, g *guest, checkpoints int) (*api.Snapshot, *history, error) {
	history, err := e.newHistory(ctx)
	if err != nil {
		return nil, nil, err
	}
	newest := e.template
	for taken := 0; taken < checkpoints; {
		stay := checkpoints - taken
		switch {
		case *moving:
			stay = 1
		case taken == 0:
			stay = min(stay, resumeAt)
		}
		newest, err = e.visit(ctx, g, newest, stay, history)
		if err != nil {
			return nil, nil, err
		}
		taken += stay
	}
	return newest, history, nil
}

// visit resumes a snapshot on a new host, and takes some checkpoints there.
func (e *experiment) visit(ctx context.Context, g *guest, newest *api.Snapshot, checkpoints int, history *history) (_ *api.Snapshot, err error) {
	h, err := e.newHost(ctx, false)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, h.close(ctx)) }()
	v, err := h.Open(ctx, "sandbox", newest.Id, volume.OpenOptions{Memory: "memory"})
	if err != nil {
		return nil, err
	}
	for left := checkpoints; left > 0; left-- {
		g.run()
		snapshot, cost, err := g.checkpoint(ctx, v, left == 1)
		if err != nil {
			return nil, err
		}
		newest = snapshot
		if err := history.keepLast(ctx, snapshot, v); err != nil {
			return nil, err
		}
		if err := history.note(ctx, v, cost); err != nil {
			return nil, err
		}
	}
	return newest, nil
}
