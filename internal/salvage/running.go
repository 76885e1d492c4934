package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/store"
)

// ErrRunning means that a cluster uses the bucket, as when the file of a rehearsal names the real one.
var ErrRunning = errors.New("its cluster is running, and nothing was changed; check that the file names the bucket that you mean, and turn that cluster off")

const (
	// rollCallWait gives three chances to a node, which polls every two seconds.
	rollCallWait = 7 * time.Second
	// slowestRecord is how long a running shard may take to replace its record. It allows for a slow
	// store, for a change of leader, and for the wait after a cold start.
	slowestRecord = 12 * time.Second
	lookEvery     = 500 * time.Millisecond
)

// checkStopped fails if a node answers the roll call, or a shard writes its record. The question makes every leader
// write (G3). The roll call finds a cluster that has no leader at the moment.
func (p *Plan) checkStopped(ctx context.Context) error {
	p.Progress("making sure that the old cluster is off")
	if err := errors.Join(patiently(ctx, p.Store.CallRoll), patiently(ctx, p.Store.AskQuestion)); err != nil {
		return fmt.Errorf("asking whether a cluster uses this bucket: %w", err)
	}
	wait := rollCallWait
	if slices.ContainsFunc(p.shards, (*shard).mayBeServing) {
		wait = max(wait, cmp.Or(p.Node.Testing.RecordEvery*6/5, slowestRecord))
	}
	for began := time.Now(); time.Since(began) < wait; {
		if !clock.Sleep(ctx, lookEvery) {
			return ctx.Err()
		}
		node, err := p.Store.RollCallAnswer(ctx)
		if err != nil {
			return fmt.Errorf("asking whether a cluster uses this bucket: %w", err)
		}
		if node != "" {
			return fmt.Errorf("node %q has just answered through this bucket, so %w", node, ErrRunning)
		}
	}
	return onEach(ctx, p.shards, lightShardsAtOnce, func(ctx context.Context, s *shard) error {
		now, err := p.Store.ReadRecords(ctx, s.id)
		if err == nil && !sameRecords(now, s.seen) {
			err = fmt.Errorf("shard %d has just written to this bucket, so %w", s.id, ErrRunning)
		}
		return err
	})
}

func (s *shard) mayBeServing() bool {
	return slices.ContainsFunc(s.seen, func(stored store.Record) bool {
		record, _ := recovery.ParseRecord(string(stored.Data))
		return !record.Final
	})
}

func sameRecords(a, b []store.Record) bool {
	return slices.EqualFunc(a, b, func(a, b store.Record) bool { return a.Version == b.Version })
}
