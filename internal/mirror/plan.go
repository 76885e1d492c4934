package mirror

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	shardsAtOnce  = 16
	objectsAtOnce = 32
	// defaultRoundLayers take about 100 MB.
	defaultRoundLayers = 500_000
	// A job has up to jobLayers layers or jobBytes bytes, unless a round would then have more than twice mostJobs.
	jobLayers, jobBytes, mostJobs = 256, 256 << 20, 500
)

// planRound plans the round that follows a finished one. All that it stores is harmless unless the record accepts it (M1).
func (p *Process) planRound(ctx context.Context, r record) error {
	last, missed, err := p.finishedRound(ctx, r.Round)
	if err != nil {
		return err
	}
	next := plan{Arrived: true, Chains: slices.Clone(last.Chains)}
	times, err := p.chooseTime(ctx, r, &next)
	if err != nil {
		return err
	}
	room := cmp.Or(p.RoundLayers, defaultRoundLayers) / len(times)
	followers := make([]*follower, len(times))
	group, following := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for id := range followers {
		f := &follower{Process: p, shard: ids.Shard(id), before: times[id], room: room, hasDeleted: r.Ripe > 0}
		if id < len(last.Chains) {
			f.chain = last.Chains[id]
		}
		followers[id] = f
		group.Go(func() error { return f.follow(following) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	wanted := next.gather(followers, append(last.Waiting, missed...))
	jobs := divide(wanted)
	r.Round = roundRef{Number: r.Round.Number + 1, ID: rand.Text()[:12], Jobs: len(jobs)}
	if err := p.storeRound(ctx, r.Round, next, jobs); err != nil {
		return err
	}
	return p.to.writeRecord(ctx, r)
}

// finishedRound returns a round's plan, and the layers that its jobs have missed.
func (p *Process) finishedRound(ctx context.Context, round roundRef) (last plan, missed []layer, err error) {
	if round.Number == 0 {
		return last, nil, nil
	}
	if known := p.finished; known.id == round.ID {
		return known.plan, known.Missed, nil
	}
	if err := p.to.readJSON(ctx, round.name(planName), &last); err != nil {
		return last, nil, err
	}
	result, err := p.readOutcomes(ctx, round)
	return last, result.Missed, err
}

// chooseTime gives a plan its time, and returns that by the clock of each shard (M2).
//
// A cold start may finish checkpoints that were acknowledged before it, under a later date (T3). So the
// time counts only if each shard had already answered before it, and has not started cold since.
func (p *Process) chooseTime(ctx context.Context, r record, next *plan) (times []int64, _ error) {
	const tries = 3
	for range tries {
		now, before := time.Now(), p.readings
		readings, err := p.readClocks(ctx, r, len(next.Chains))
		if err != nil {
			return nil, err
		}
		p.readings = readings
		if slices.EqualFunc(before, readings, func(a, b reading) bool { return a.coldStart == b.coldStart }) {
			next.UnixMs, times = timeOnEach(now, readings)
			return times, nil
		}
	}
	return nil, errors.New("the first site's shards keep starting anew")
}

// readClocks also counts the shards. One that it does not know has nothing from before the call.
func (p *Process) readClocks(ctx context.Context, r record, leastShards int) ([]reading, error) {
	first, err := p.readClock(ctx, r, 0)
	if err != nil {
		return nil, err
	}
	readings := make([]reading, max(first.shards, leastShards, 1))
	readings[0] = first
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4 * shardsAtOnce)
	for id := 1; id < len(readings); id++ {
		group.Go(func() (err error) {
			readings[id], err = p.readClock(ctx, r, ids.Shard(id))
			return err
		})
	}
	return readings, group.Wait()
}

// A reading is a shard's date, which it took between two of this process's times.
type reading struct {
	unixMs         int64
	sent, received time.Time
	shards         int
	coldStart      uint64
}

func (p *Process) readClock(ctx context.Context, r record, shard ids.Shard) (reading, error) {
	const timeout = 15 * time.Second // A later answer would only give the round an old time.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sent := time.Now()
	reply, err := p.Cluster.NoteMirror(ctx, &api.NoteMirrorRequest{Shard: uint32(shard)})
	if err != nil {
		return reading{}, fmt.Errorf("shard %d: %w", shard, err)
	}
	if reply.Repository != string(r.Repository) {
		return reading{}, fmt.Errorf("%w: the cluster has repository %s, and the mirror %s", ErrMismatch, reply.Repository, r.Repository)
	}
	return reading{reply.UnixMs, sent, time.Now(), int(reply.Shards), reply.ColdStart}, nil
}

// timeOnEach returns a moment from before some readings, by the cluster's clocks and by each shard's.
// Shards get the same date unless their readings prove that their clocks differ. Their clocks are then better than any reading.
func timeOnEach(moment time.Time, readings []reading) (agreed int64, times []int64) {
	earliest := func(r reading) int64 { return r.unixMs - r.received.Sub(moment).Milliseconds() - 1 }
	latest := func(r reading) int64 { return r.unixMs - r.sent.Sub(moment).Milliseconds() + 1 }
	// The best date is one that the most readings allow. This process's own clock wins a tie.
	votes := func(date int64) (n int) {
		for _, r := range readings {
			if earliest(r) <= date && date <= latest(r) {
				n++
			}
		}
		return n
	}
	agreed = moment.UnixMilli()
	best := votes(agreed)
	for _, r := range readings {
		if n := votes(earliest(r)); n > best {
			agreed, best = earliest(r), n
		}
	}
	for _, r := range readings {
		times = append(times, min(max(agreed, earliest(r)), latest(r)))
	}
	return agreed, times
}

// gather adds what the followers have found to a plan, and returns the layers to copy (M3).
func (next *plan) gather(followers []*follower, missed []layer) []layer {
	next.Chains = nil
	for _, f := range followers {
		next.Chains = append(next.Chains, f.chain)
		next.Arrived = next.Arrived && f.arrived
		next.Garbage = append(next.Garbage, f.garbage...)
	}
	for _, l := range missed {
		switch f := followers[l.Shard]; {
		case f.restarted, f.condemned[l.Serial]: // A new chain's base names the layer again if it is needed.
		case f.arrived:
			f.sealed[l.Serial] = l
		default: // It has most likely been deleted, which a later page will show.
			next.Waiting = append(next.Waiting, l)
		}
	}
	var wanted []layer
	for _, f := range followers {
		wanted = slices.AppendSeq(wanted, maps.Values(f.sealed))
	}
	// The largest go first, so that no process is left with one of them at the end.
	slices.SortFunc(wanted, func(a, b layer) int { return cmp.Compare(b.Size, a.Size) })
	return wanted
}

func divide(layers []layer) (jobs [][]layer) {
	var total int64
	for _, l := range layers {
		total += l.Size
	}
	count, bytes := max(jobLayers, len(layers)/mostJobs), max(jobBytes, total/mostJobs)
	for len(layers) > 0 {
		n, size := 0, int64(0)
		for ; n < min(count, len(layers)) && size < bytes; n++ {
			size += layers[n].Size
		}
		jobs, layers = append(jobs, layers[:n]), layers[n:]
	}
	return jobs
}

func (p *Process) storeRound(ctx context.Context, round roundRef, next plan, jobs [][]layer) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(objectsAtOnce)
	group.Go(func() error { return p.to.createJSON(ctx, round.name(planName), next) })
	for job, layers := range jobs {
		group.Go(func() error { return p.to.createJSON(ctx, round.name(jobName(job)), layers) })
	}
	return group.Wait()
}
