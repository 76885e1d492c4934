package shipper

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// restBetweenParts leaves the processor and the disk to the calls, unless those are waiting for the base.
const restBetweenParts = 10 * time.Millisecond

// AskForBase has a base taken of all that is committed now.
func (s *Shipper) AskForBase() {
	index := s.Engine.Committed().Index
	s.mu.Lock()
	defer s.mu.Unlock()
	s.baseWanted = max(s.baseWanted, index)
	s.bases.Notify()
}

// baseIsDue applies B4. The caller has locked mu.
func (s *Shipper) baseIsDue() bool {
	d := s.draft
	if d == nil || d.ready != nil {
		return false
	}
	base, found := d.head.Base()
	switch {
	case !found, base.At.Index < s.baseWanted, s.outgrown(), s.finding.affects(d.head):
		return true
	case !base.IsUnder(s.Archive.CurrentKey()): // A recovery must not need a key that the bucket has lost.
		return true
	case engine.RecoveredBetween(engine.Group(base.At.Term), engine.Group(s.term)):
		return true // A recovery from a disk succeeds even if the log is damaged.
	}
	return s.isOld(base)
}

func (s *Shipper) isOld(base bucketlog.Base) bool {
	return s.Now().Sub(time.UnixMilli(base.Taken)) >= s.BaseEvery
}

// outgrown reports whether the log since the newest base is larger than a new base would be. The caller has locked mu.
func (s *Shipper) outgrown() bool {
	base, _ := s.draft.head.Base()
	least := s.Sizes.LeastLog
	if s.Store.Full() && s.basesMakeRoom() { // The log then takes the place of the ballast, which may be smaller than that.
		least = s.Sizes.Segment
	}
	return s.draft.head.SinceBase > max(base.Size, int64(least))
}

// basesMakeRoom reports whether new bases would let the log be trimmed. Its last Keep stays even in a
// full bucket, so until then they would only use up the ballast. The caller has locked mu.
func (s *Shipper) basesMakeRoom() bool {
	base, _ := s.draft.head.Base()
	return s.Now().Sub(time.UnixMilli(base.Taken)) >= s.Keep
}

func (s *Shipper) keepBases(ctx context.Context, wantHead func()) (time.Duration, error) {
	finished, err := s.stepBase(ctx)
	if finished {
		wantHead()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !s.baseIsDue(): // In an idle shard, no head wakes this task when the base has become old.
		return min(idle, max(s.BaseEvery/4, time.Second)), err
	case s.draft.awaitsBase && !s.baseBusy:
		return 0, err
	}
	return restBetweenParts, err
}

// stepBase writes the next part of a base, if one is due and nobody else is doing that.
func (s *Shipper) stepBase(ctx context.Context) (finished bool, err error) {
	s.mu.Lock()
	if s.baseBusy || s.closed || s.draft == nil {
		s.mu.Unlock()
		return false, nil
	}
	job, due := s.baseJob, s.baseIsDue()
	// Only a new base lets a log be trimmed, so without one it would use up a full bucket's ballast.
	lineage, needed := s.draft.head.Lineage, s.draft.awaitsBase || s.finding.affects(s.draft.head)
	needed = needed || s.outgrown() && s.basesMakeRoom()
	s.baseJob, s.baseBusy = nil, true
	s.mu.Unlock()
	defer func() { s.putBack(job, err) }()

	if job != nil && (!due || job.lineage != lineage) {
		job.close()
		job = nil
	}
	if !due {
		return false, nil
	}
	if job == nil {
		job, err = s.newBaseJob(lineage)
		if err != nil {
			return false, err
		}
	}
	finished, err = job.step(ctx, s, needed)
	if finished {
		s.offerBase(job)
	}
	return finished, err
}

// putBack ends a step of a base.
func (s *Shipper) putBack(job *baseJob, failure error) {
	s.mu.Lock()
	s.baseBusy, s.baseFailure = false, failure
	keep := job != nil && !job.ended && !s.closed
	if keep {
		s.baseJob = job
	}
	s.mu.Unlock()
	if !keep {
		job.close()
	}
}

// offerBase gives the draft a base that has been uploaded.
func (s *Shipper) offerBase(job *baseJob) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.draft
	if d.head.Lineage != job.lineage {
		return
	}
	if d.awaitsBase {
		d.startAt(job.point)
	}
	// The draft may have been made anew since the job began, from a head that an earlier leader wrote late.
	newest, _ := d.head.Base()
	if job.base.At.Index < max(d.head.Start.Index, newest.At.Index) {
		return
	}
	s.Log.Info("wrote a base of the log", "index", job.base.At.Index, "rows", job.base.Rows, "bytes", job.base.Stored)
	d.ready = &job.base
	s.nameReadyBase(d)
}

// nameReadyBase adds a new base to a draft's head, once the log has reached it (B4). The caller has locked mu.
func (s *Shipper) nameReadyBase(d *draft) {
	if d.ready == nil || d.head.End.Index < d.ready.At.Index {
		return
	}
	d.head.Bases = append(slices.Clone(d.head.Bases), *d.ready)
	d.head.SinceBase = 0
	d.ready = nil
}

// keptBases returns the bases that a head goes on naming. Those are the newest two, and the newest that is
// older than keep, so that the log reaches back that far. Of those between, only seven or so are named,
// since a busy shard takes many and every head repeats their names.
func keptBases(bases []bucketlog.Base, now time.Time, keep time.Duration) (kept []bucketlog.Base) {
	const always, between = 2, 7
	for len(bases) > always && now.Sub(time.UnixMilli(bases[1].Taken)) >= keep {
		bases = bases[1:]
	}
	for i, base := range bases {
		atEitherEnd := i == 0 || i >= len(bases)-always
		if atEitherEnd || base.Taken-kept[len(kept)-1].Taken >= keep.Milliseconds()/between {
			kept = append(kept, base)
		}
	}
	return kept
}
