package life

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/lab/bench/worker"
	"github.com/tidemark/tidemark/lab/latency"
)

// An Event happens at a time after the first step has begun.
type Event struct {
	At   time.Duration
	Verb string
	N    int // the number of a node, a store or a shard, from 1; the lives of a storm; or how many deletions a purge sends at once
}

var verbs = map[string]func(r *run, ctx context.Context, n int) error{
	"kill":          func(r *run, _ context.Context, n int) error { r.cluster.Nodes()[n-1].Kill(); return nil },
	"start":         func(r *run, _ context.Context, n int) error { return r.cluster.Nodes()[n-1].Start() },
	"freeze-store":  func(r *run, _ context.Context, n int) error { r.cluster.Stores()[n-1].Freeze(); return nil },
	"thaw-store":    func(r *run, _ context.Context, n int) error { r.cluster.Stores()[n-1].Thaw(); return nil },
	"freeze-leader": (*run).freezeLeader,
	"crowd-leader":  (*run).crowdLeader,
	"storm":         (*run).storm,
	"purge":         (*run).purge,
}

// ParseEvent reads an event like "12s:kill=1".
func ParseEvent(text string) (Event, error) {
	at, rest, _ := strings.Cut(text, ":")
	verb, number, _ := strings.Cut(rest, "=")
	after, timeErr := time.ParseDuration(at)
	n, numberErr := strconv.Atoi(number)
	if timeErr != nil || numberErr != nil {
		return Event{}, fmt.Errorf("%q is not like 12s:kill=1", text)
	}
	return Event{after, verb, n}, nil
}

func (e Event) String() string { return fmt.Sprintf("%v:%s=%d", e.At, e.Verb, e.N) }

func (e Event) validate(c Case) error {
	most := mostArrivals
	switch e.Verb {
	case "kill", "start":
		most = c.Nodes
	case "freeze-store", "thaw-store":
		most = 1
	case "freeze-leader", "crowd-leader":
		most = c.Shards - 1
	}
	switch {
	case verbs[e.Verb] == nil:
		return fmt.Errorf("there is no event %q; use one of %v", e.Verb, slices.Sorted(maps.Keys(verbs)))
	case e.N < 1 || e.N > most:
		return fmt.Errorf("%v: use a number from 1 to %d", e, most)
	case e.At < 0 || e.At >= c.length():
		return fmt.Errorf("%v: the steps end after %v", e, c.length())
	case e.Verb == "purge" && c.Doomed == 0:
		return fmt.Errorf("%v needs doomed sandboxes", e)
	}
	return nil
}

// storm begins n lives within a second, all from one new checkpoint. Each is timed from the storm's start.
func (r *run) storm(ctx context.Context, n int) error {
	parent, err := r.newOpenBox(ctx, 1)
	if err != nil {
		return fmt.Errorf("making the storm's parent: %w", err)
	}
	began := time.Now()
	latency.OpenLoop(n, time.Second, func(int, time.Time) {
		r.record.note("storm", began, r.live(ctx, source{parent.Id, parent.chain}, began))
	})
	r.retire(ctx, parent)
	return nil
}

// purge deletes the doomed sandboxes, and is timed as one call.
func (r *run) purge(ctx context.Context, atOnce int) error {
	began := time.Now()
	err := worker.Each(ctx, len(r.doomed), atOnce, func(ctx context.Context, i int) error {
		_ = r.delete(ctx, r.doomed[i]) // It has been counted.
		return nil
	})
	r.record.note("purge", began, err)
	return err
}
