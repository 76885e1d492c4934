package salvage

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog/mend"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A run of a salvage takes two generations of the repository. No node can run in the first, so it ends the
// old cluster, and nobody sees some shards salvaged and others not. The second begins once all is written.
//
// A run that follows an unfinished one takes its name, ignores what that has written, and does not repeat its wait.
// It also takes the generation with which the other would have finished, so of two runs at once only one can finish.

// namePrefix begins the name of a salvage, which is part of its bases' names.
const namePrefix = "salvage"

var errOvertaken = errors.New("another salvage has begun since this one")

// A run carries out a plan.
type run struct {
	*Plan
	// layers is the repository in the run's first generation. hasty is the same without patient buckets, for reading layers.
	layers, hasty *store.Layers
	name          string // of the salvage
	epoch         string // of the run; it begins with the name
	stubs         []schema.TicketStub
}

// Carry hands the repository to the new cluster. It returns the time to which another salvage must go back to undo this one.
func (p *Plan) Carry(ctx context.Context) (undo time.Time, _ error) {
	buckets, err := s3.OpenAll(p.Node.Stores)
	if err != nil {
		return undo, err
	}
	if !p.EvenIfRunning {
		if err := p.checkStopped(ctx); err != nil {
			return undo, err
		}
	}
	r := &run{Plan: p, name: cmp.Or(p.Store.UnfinishedSalvage(), namePrefix+rand.Text())}
	r.epoch = r.name + "-" + rand.Text()
	p.Progress("ending the old cluster")
	cluster, err := p.Store.Supersede(ctx, store.Restore{Unfinished: r.name})
	if err == nil {
		r.layers, r.hasty = store.NewLayers(cluster, store.Patient(buckets)), store.NewLayers(cluster, buckets)
		undo, err = r.finish(ctx)
	}
	if errors.Is(err, store.ErrGenerationTaken) || errors.Is(err, errOvertaken) {
		return undo, errOvertaken
	}
	if err != nil {
		return undo, fmt.Errorf("%w; the salvage is unfinished, and no node can start until you run it again", err)
	}
	return undo, nil
}

func (r *run) finish(ctx context.Context) (at time.Time, _ error) {
	for _, step := range []func(context.Context) error{r.checkBuckets, r.fenceAll, r.keepRevocations, r.awaitLateDeletes, r.readStubs} {
		if err := step(ctx); err != nil {
			return at, err
		}
	}
	r.Progress("looking for missing layers")
	if err := onEach(ctx, r.shards, lightShardsAtOnce, r.compareWithBucket); err != nil {
		return at, err
	}
	r.Progress("making the shards agree")
	at = r.date()
	records, err := mend.Run(r.catalog(at))
	if err != nil {
		return at, err
	}
	r.Progress("writing the new logs")
	err = onEach(ctx, r.shards, lightShardsAtOnce, func(ctx context.Context, s *shard) error { return r.writeLog(ctx, s, records[s.id], at) })
	if err != nil {
		return at, err
	}
	_, err = r.layers.Supersede(ctx, store.Restore{Founders: r.Node.Founders, At: at.UnixMilli()})
	return at, err
}

func (r *run) checkBuckets(ctx context.Context) error {
	return errors.Join(patiently(ctx, r.layers.Check), patiently(ctx, r.hasty.Check))
}

func (r *run) fenceAll(ctx context.Context) error {
	changed := make([]bool, len(r.shards))
	err := onEach(ctx, r.shards, lightShardsAtOnce, func(ctx context.Context, s *shard) (err error) {
		changed[s.id], err = r.fence(ctx, s)
		return err
	})
	if err != nil {
		return err
	}
	// An idle leader that still runs then finds the fence at once.
	if err := patiently(ctx, r.layers.AskQuestion); err != nil {
		return err
	}
	for _, s := range r.shards {
		if !changed[s.id] {
			continue
		}
		// The old cluster has acknowledged more since its log was read.
		if err := r.choose(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// fence puts a record of no history in place of a shard's head and records. A leader that wakes
// later can then neither ship nor delete (I15). It reports whether one has written since the plan was made.
func (r *run) fence(ctx context.Context, s *shard) (changed bool, err error) {
	const tries = 10 // a leader that still runs may win the race a few times
	fence := recovery.Record{Epoch: r.epoch + "-fence", Generation: r.layers.Generation(), Buckets: r.layers.Buckets()}
	try := func(ctx context.Context) error {
		records, err := r.layers.ReadRecords(ctx, s.id)
		if err != nil {
			return err
		}
		// This follows the read, so that the records of a later run are never replaced.
		if err := r.checkNotOvertaken(ctx); err != nil {
			return err
		}
		for _, stored := range records {
			old, _ := recovery.ParseRecord(string(stored.Data))
			fence.Block = max(fence.Block, old.Block)
		}
		own := store.LogBucket(s.id, len(records))
		changed = changed || records[own].Head != nil && records[own].Version != s.seen[own].Version
		saved, err := r.saveHead(ctx, s, records[own].Head)
		if err != nil {
			return err
		}
		changed = changed || saved.hasIncrements && saved.end != s.latest().At
		fence.Number++
		_, err = r.layers.WriteRecords(ctx, s.id, records, []byte(fence.String()))
		return err
	}
	for range tries {
		err = patiently(ctx, try)
		if err == nil || !changed {
			break
		}
	}
	if err != nil {
		return changed, fmt.Errorf("taking shard %d from the old cluster: %w", s.id, err)
	}
	return changed, nil
}

func (r *run) checkNotOvertaken(ctx context.Context) error {
	err := r.layers.CheckGeneration(ctx)
	if errors.Is(err, store.ErrForeign) {
		return errOvertaken
	}
	return err
}

// A logEnd is where an old log was ended.
type logEnd struct {
	end           engine.Position
	hasIncrements bool
}

// saveHead ends the old log's increments, and keeps them with its head, so that the salvage can be run again or undone.
func (r *run) saveHead(ctx context.Context, s *shard, stored []byte) (logEnd, error) {
	archive := r.layers.Archive(s.id, r.Keys)
	hash := sha256.Sum256(stored)
	unique := fmt.Sprintf("%x", hash[:12]) // so that a second try finds the first one's copy
	var saved bucketlog.Object
	var ended logEnd
	switch head, err := archive.OpenHead(stored); {
	case errors.Is(err, bucketlog.ErrKey):
		next, err := r.unusedLineage(ctx, s)
		if err != nil {
			return ended, err
		}
		record, _ := bucketlog.RecordOf(stored)
		chain, err := archive.Follow(ctx, record)
		if err == nil {
			err = archive.End(ctx, chain)
		}
		if _, damaged := errors.AsType[*bucketlog.DamageError](err); err != nil && !damaged {
			return ended, err
		}
		saved = bucketlog.SaveUnopenedHead(stored, chain, next-1, unique)
	case err != nil, strings.HasPrefix(head.Writer, r.name):
		return ended, nil
	default:
		head, chain, err := archive.Continue(ctx, head)
		_, head.BeforeHole = errors.AsType[*bucketlog.DamageError](err)
		if err == nil {
			err = archive.End(ctx, chain)
		}
		if err != nil && !head.BeforeHole {
			return ended, err
		}
		ended = logEnd{head.End, chain.Len() > 0}
		if saved, err = archive.SaveHead(head, unique); err != nil {
			return ended, err
		}
	}
	return ended, r.layers.Log(s.id).Create(ctx, saved.Name, saved.Data, true)
}

func (r *run) keepRevocations(ctx context.Context) error {
	for _, credential := range r.Revoked {
		err := patiently(ctx, func(ctx context.Context) error {
			return r.layers.Credentials().Revoke(ctx, credential, "a node of the old cluster")
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitLateDeletes waits until the store refuses every DELETE that the old cluster can have signed.
// Before that, a layer could be found and then vanish under a new snapshot.
func (r *run) awaitLateDeletes(ctx context.Context) error {
	if r.Mirror != nil { // A mirror deletes nothing that a time which it keeps needs.
		return nil
	}
	var waited time.Duration
	err := patiently(ctx, func(ctx context.Context) (err error) {
		waited, err = r.layers.NoteFenced(ctx, r.name)
		return err
	})
	if err != nil {
		return err
	}
	if left := cmp.Or(r.Node.Testing.RequestLife, store.RequestLife) - waited; left > 0 {
		r.Progress(fmt.Sprintf("waiting %v, until the store refuses the old cluster's last DELETEs", left.Round(time.Second)))
		clock.Sleep(ctx, left)
	}
	return ctx.Err()
}

// date returns the present, but in any case a time after the old cluster's last write.
func (r *run) date() time.Time {
	at := r.layers.EarliestTime().UnixMilli()
	for _, s := range r.shards {
		at = max(at, s.latest().state().Shipping.WrittenAt+1)
	}
	return time.UnixMilli(at)
}

func (r *run) catalog(at time.Time) mend.Catalog {
	c := mend.Catalog{
		Scratch: r.space.NewTable(), Secret: rand.Text(), Report: r.Report, Stubs: r.stubs,
		Now: at.UnixMilli(), Window: r.Node.Collector.TokenWindow.Milliseconds(),
		Writer: recovery.Writer{Epoch: r.epoch, Generation: r.layers.Generation() + 1, Buckets: r.layers.Buckets()},
	}
	for _, s := range r.shards {
		found := mend.Shard{Rows: s.chosen.Rows, Ends: s.ends, FirstSerial: s.firstSerial, Absent: s.absent}
		found.EndsEarly = r.Mirror != nil || !r.To.IsZero() && s.chosen.At != s.latest().At
		if s.newest != nil {
			found.Newest = s.newest.Rows
			found.FromDisk = r.To.IsZero()
		}
		c.Shards = append(c.Shards, found)
	}
	return c
}
