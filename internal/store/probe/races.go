package probe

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
	// RacesInRoutine is for a node's start, and then for each RaceEvery. Three nodes nearly always find such a store within an hour.
	RacesInRoutine = 2
	RaceEvery      = 30 * time.Minute
	// racesToAccept is for a founding and for doctor. They miss such a store once in 10,000 times.
	racesToAccept = 32
	// RacesToAcquit is for a store that has failed. It is probed again and again, and must not pass by luck.
	RacesToAcquit = 64

	racesAtOnce = 16
)

// RaceCreates checks that only one of two simultaneous create-only writes wins.
func (p *Probe) RaceCreates(ctx context.Context) error {
	return p.race(ctx, func(own *Probe) error {
		return wantOneWinner(ctx, "If-None-Match", func() error { return own.create(ctx) })
	})
}

// RaceReplaces checks that only one of two simultaneous writes with the same ETag wins.
func (p *Probe) RaceReplaces(ctx context.Context) error {
	return p.race(ctx, func(own *Probe) error {
		if err := own.create(ctx); err != nil {
			return err
		}
		_, version, err := own.bucket.Read(ctx, own.Key)
		if err != nil {
			return err
		}
		return wantOneWinner(ctx, "If-Match", func() error { return own.replace(ctx, version) })
	})
}

// race runs p.Races races, each on an object of its own, and removes those objects. Up to half of the races may fail to run.
func (p *Probe) race(ctx context.Context, run func(own *Probe) error) error {
	if p.Races == 0 {
		return nil
	}
	keys := make([]string, p.Races)
	outcomes := make([]error, p.Races)
	var running errgroup.Group
	running.SetLimit(racesAtOnce)
	for i := range keys {
		keys[i] = fmt.Sprint(p.Key, "-", rand.Text())
		running.Go(func() error {
			outcomes[i] = run(&Probe{bucket: p.bucket, Key: keys[i], Write: p.Write})
			return outcomes[i]
		})
	}
	firstFailure := running.Wait()
	p.bucket.Delete(ctx, keys) // RemoveOld finds what this leaves
	failed := 0
	for _, err := range outcomes {
		if errors.Is(err, s3.ErrUnfit) {
			return err
		}
		if err != nil {
			failed++
		}
	}
	if 2*failed > p.Races {
		return firstFailure
	}
	return nil
}

// wantOneWinner sends a write twice at once. Any error is right for the loser, since S3 may answer 409 as well as 412.
func wantOneWinner(ctx context.Context, condition string, write func() error) error {
	return outwaitKeyLimit(ctx, func() error {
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
	})
}
