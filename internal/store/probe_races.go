package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// A store can enforce a condition on writes that come one after another, and yet let two win that come at once.
// MinIO with two pools does so in about one race of four, and a pool can be added at any time. These say how many
// races a probe runs (journal/racing-the-stores-conditions.md).
const (
	// racesInRoutine is for a node's start, and then for each raceEvery. Three nodes nearly always find such a store within an hour.
	racesInRoutine = 2
	raceEvery      = 30 * time.Minute
	// racesToAccept is for a founding and for doctor. They miss such a store once in 10,000 times.
	racesToAccept = 32
	// racesToAcquit is for a store that has failed. It is probed again and again, and must not pass by luck.
	racesToAcquit = 64

	racesAtOnce = 16
)

// racesDue returns how many races a node's next probe runs.
func (g *guard) racesDue() int {
	last := g.raced.Load()
	switch {
	case g.unfit.err() != nil:
		return racesToAcquit
	case last == nil, time.Since(*last) > raceEvery:
		return racesInRoutine
	}
	return 0
}

// raceCreates checks that only one of two simultaneous create-only writes wins.
func (p *probe) raceCreates(ctx context.Context) error {
	return p.race(ctx, func(own *probe) error {
		return wantOneWinner("If-None-Match", func() error { return own.create(ctx) })
	})
}

// raceReplaces checks that only one of two simultaneous writes with the same ETag wins.
func (p *probe) raceReplaces(ctx context.Context) error {
	return p.race(ctx, func(own *probe) error {
		if err := own.create(ctx); err != nil {
			return err
		}
		_, version, err := own.bucket.Read(ctx, own.key)
		if err != nil {
			return err
		}
		return wantOneWinner("If-Match", func() error { return own.replace(ctx, version) })
	})
}

// race runs p.races races, each on an object of its own, and removes those objects. Up to half of the races may fail to run.
func (p *probe) race(ctx context.Context, run func(own *probe) error) error {
	if p.races == 0 {
		return nil
	}
	keys := make([]string, p.races)
	outcomes := make([]error, p.races)
	var running errgroup.Group
	running.SetLimit(racesAtOnce)
	for i := range keys {
		keys[i] = fmt.Sprint(p.key, "-", rand.Text())
		running.Go(func() error {
			outcomes[i] = run(&probe{bucket: p.bucket, key: keys[i], write: p.write})
			return outcomes[i]
		})
	}
	firstFailure := running.Wait()
	p.bucket.Delete(ctx, keys) // removeOldProbes finds what this leaves
	failed := 0
	for _, err := range outcomes {
		if errors.Is(err, s3.ErrUnfit) {
			return err
		}
		if err != nil {
			failed++
		}
	}
	if 2*failed > p.races {
		return firstFailure
	}
	return nil
}

// wantOneWinner sends a write twice at once. Any error is right for the loser, since S3 may answer 409 as well as 412.
func wantOneWinner(condition string, write func() error) error {
	var first, second error
	var writing sync.WaitGroup
	writing.Go(func() { first = write() })
	writing.Go(func() { second = write() })
	writing.Wait()
	if first == nil && second == nil {
		return fmt.Errorf("%w: two simultaneous PUTs with %s have both succeeded, as on a MinIO with several pools", s3.ErrUnfit, condition)
	}
	if first == nil || second == nil {
		return nil
	}
	return first
}
