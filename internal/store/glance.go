package store

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// This file sends the HEADs of a batch of seals, or of a witness. With many buckets each has only a key or two
// of a batch, so one goroutine sweeps them all.

const (
	// batchPatience is how many of the hedger's delays a batch waits for an object, before it goes on without.
	batchPatience = 4
	// It waits for at least this long, or a node that is short of CPU would leave its seals to the dearer path.
	leastBatchPatience = 750 * time.Millisecond
)

// glance returns the head of each upload that is found promptly, and nil for the others.
func (l *Layers) glance(keys []string, guards []*guard) []*s3.Head {
	runs := l.planRuns(keys, guards)
	l.sweep(context.Background(), runs, func(r *run) {
		ctx, cancel := context.WithTimeout(context.Background(), max(batchPatience*r.guard.heads.Delay(), r.guard.budget.Limit(leastBatchPatience, 1)))
		defer cancel()
		r.glance(ctx)
	})
	found := make([]*s3.Head, len(keys))
	for _, r := range runs {
		for k, head := range r.found {
			found[r.places[k]] = head
			if head != nil {
				r.guard.ballast.arrived(head.Size)
			}
		}
	}
	return found
}

// A run is the keys that are asked for together in a bucket, which is on one connection unless it sweeps.
type run struct {
	guard  *guard
	keys   []string
	places []int // of those keys among all
	sweeps bool  // the bucket is distant, so each key needs a connection of its own

	sweep *s3.Sweep // nil unless one has begun
	late  []int     // the keys that the sweep has had no reply for
	found []*s3.Head
}

// planRuns takes the guard of each key's bucket.
func (l *Layers) planRuns(keys []string, guards []*guard) (runs []*run) {
	for _, g := range l.guards {
		var own []string
		var places []int
		for i, key := range keys {
			if guards[i] == g {
				own, places = append(own, key), append(places, i)
			}
		}
		if len(own) == 0 {
			continue
		}
		length, sweeps := s3.RunLength(g.Bucket), false
		if _, isClient := g.Bucket.(*s3.Client); isClient && length == 1 && len(own) <= maxRequests {
			length, sweeps = s3.MaxSweep, true
		}
		for from := 0; from < len(own); from += length {
			to := min(from+length, len(own))
			runs = append(runs, &run{guard: g, keys: own[from:to], places: places[from:to], sweeps: sweeps})
		}
	}
	return runs
}

// sweep sweeps the runs that it can. It calls goOn, in parallel, for each run whose keys that has not all found.
func (l *Layers) sweep(ctx context.Context, runs []*run, goOn func(*run)) {
	mayUse := l.mayUseLayers() == nil
	var begun, others []*run
	for _, r := range runs {
		if r.sweeps && mayUse {
			r.sweep = s3.BeginSweep(ctx, r.guard.Bucket, r.keys, r.guard.heads.Delay())
		}
		if r.sweep != nil {
			begun = append(begun, r)
		} else {
			others = append(others, r)
		}
	}
	inParallel(1+len(others), func(i int) {
		if i > 0 {
			goOn(others[i-1])
			return
		}
		var unfinished []*run
		for _, r := range begun {
			r.endSweep()
			if slices.Contains(r.found, nil) {
				unfinished = append(unfinished, r)
			}
		}
		inParallel(len(unfinished), func(u int) { goOn(unfinished[u]) })
	})
}

func (r *run) endSweep() {
	r.found, r.late = r.sweep.End()
	if len(r.late) == 0 {
		r.guard.heads.Note(time.Since(r.sweep.Began()))
	}
}

// glance sets found. It asks one by one for the keys of a sweep that are late, or that it could not send.
func (r *run) glance(ctx context.Context) {
	if r.sweep == nil {
		r.found = make([]*s3.Head, len(r.keys))
		for k := range r.keys {
			r.late = append(r.late, k)
		}
	}
	switch {
	case r.guard.layers.mayUseLayers() != nil:
	case r.sweeps:
		inParallel(len(r.late), func(i int) {
			k := r.late[i]
			r.found[k] = r.guard.glance(ctx, r.keys[k:k+1])[0]
		})
	default:
		r.found = r.guard.glance(ctx, r.keys)
	}
}

func (g *guard) glance(ctx context.Context, keys []string) []*s3.Head {
	return hedge.Do(ctx, &g.heads, func(ctx context.Context) []*s3.Head { return s3.Glance(ctx, g.Bucket, keys) })
}
