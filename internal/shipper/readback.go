package shipper

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

const (
	// readBackEvery is the rest before each pass over the objects that are new.
	readBackEvery = 10 * time.Minute
	// maxPartialPasses is how many passes in a row may leave out what has been read before.
	maxPartialPasses = int(12 * time.Hour / readBackEvery)
	restBetweenReads = 100 * time.Millisecond
	// An object counts as damaged if so many tries in a row fail, with this rest between them, while the store serves the head.
	// A try is two reads, each of which the store's client repeats for many seconds.
	triesOfAnObject  = 2
	restBetweenTries = 10 * time.Second
)

// A pass reads back what a recovery from one head would load.
type pass struct {
	*bucketlog.Walk
	head bucketlog.Head
}

// newPass leaves out what an earlier head needed too.
func (s *Shipper) newPass(earlier bucketlog.Head) *pass {
	head := s.lastHead()
	return &pass{s.Archive.Walk(head, earlier), head}
}

// lastHead is zero until this epoch has written a head.
func (s *Shipper) lastHead() bucketlog.Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.confirmed == nil {
		return bucketlog.Head{}
	}
	return *s.confirmed
}

func sameBase(a, b bucketlog.Head) bool {
	first, _ := a.Base()
	second, _ := b.Base()
	return first.Name == second.Name
}

// A finding says that an object which a head needed cannot be used.
type finding struct {
	head   bucketlog.Head
	damage *bucketlog.DamageError
}

// affects reports whether a later head may still need the object. A base that was under way
// when that was found may precede it, and then mends nothing.
func (f *finding) affects(head bucketlog.Head) bool {
	if f == nil || head.Lineage != f.head.Lineage {
		return false
	}
	base, _ := head.Base()
	return sameBase(head, f.head) || base.At.Index < f.head.TailStart().Index
}

var errNeedless = errors.New("the bucket's head no longer needs the object")

// readNext reads the next object of a pass. If that is damaged, it has a new base taken.
func (s *Shipper) readNext(ctx context.Context, p *pass) (*bucketlog.DamageError, error) {
	err := p.Step(ctx)
	if err != nil {
		err = p.Step(ctx) // One wrong answer proves nothing.
	}
	damage, damaged := errors.AsType[*bucketlog.DamageError](err)
	if !damaged {
		return nil, err
	}
	if err := s.requireNeeded(ctx, p); err != nil {
		return nil, err
	}
	s.noteDamage(p, damage)
	return damage, nil
}

// requireNeeded returns nil if the bucket's head still needs the objects of a pass.
// Nothing that follows the newest base is trimmed (G15). The bucket is asked, since a later leader may have taken another.
func (s *Shipper) requireNeeded(ctx context.Context, p *pass) error {
	head, _, err := s.Archive.ReadHead(ctx)
	if err == nil && !sameBase(head, p.head) {
		return errNeedless
	}
	return err
}

// noteDamage reports an object of a pass, and has a new base taken.
func (s *Shipper) noteDamage(p *pass, damage *bucketlog.DamageError) {
	s.Log.Error("alarm: the log in the bucket is damaged, so a new base is taken", "error", damage)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.finding == nil || !p.head.End.Before(s.finding.head.End) {
		s.finding = &finding{p.head, damage}
	}
	s.bases.Notify()
}

// Check reads all that a recovery would now load, and returns the first damage, for which it has a new base taken.
func (s *Shipper) Check(ctx context.Context) (*bucketlog.DamageError, error) {
	const maxFailures = 10 // in a row
	failures := 0
	for p := s.newPass(bucketlog.Head{}); !p.Done(); {
		damage, err := s.readNext(ctx, p)
		switch {
		case damage != nil, errors.Is(err, errNeedless):
			return damage, nil
		case err == nil:
			failures = 0
		case failures == maxFailures, ctx.Err() != nil:
			return nil, fmt.Errorf("reading back the shard's log: %w", err)
		default:
			failures++
		}
	}
	return nil, nil
}

// ReadBack returns the task that finds damage to the log before a recovery would.
func (s *Shipper) ReadBack() task.Task {
	return task.Task{Name: "read back the log", Step: (&reader{s: s}).step}
}

// A reader has the state of ReadBack. It reads everything again once there have been as many passes
// as there are objects, so a small log is read often and a large one twice a day.
type reader struct {
	s       *Shipper
	rested  bool           // an epoch begins with a rest, so that elections cost no reads
	pass    *pass          // nil between two
	checked bucketlog.Head // that of the last pass which was finished
	// These count from the start of the last pass that left nothing out.
	passes, objects int
	failures        int // of the next object, in a row
}

func (r *reader) step(ctx context.Context) (time.Duration, error) {
	if !r.rested {
		return r.firstRest(), nil
	}
	if r.pass == nil || !sameBase(r.pass.head, r.s.lastHead()) {
		r.beginPass()
	}
	if r.pass.Done() {
		r.checked, r.pass = r.pass.head, nil
		r.passes++
		return readBackEvery, nil
	}
	damage, err := r.s.readNext(ctx, r.pass)
	switch {
	case damage != nil, errors.Is(err, errNeedless):
		r.pass = nil
		return readBackEvery, nil
	case err != nil:
		return r.afterFailure(ctx, err)
	}
	r.objects++
	r.failures = 0
	return restBetweenReads, nil
}

// firstRest counts from the newest base, and not from the election. So passes also begin on a shard whose epochs are all short.
func (r *reader) firstRest() time.Duration {
	base, found := r.s.lastHead().Base()
	if !found {
		return restBetweenTries
	}
	r.rested = true
	age := max(r.s.Now().Sub(time.UnixMilli(base.Taken)), 0)
	return readBackEvery - age%readBackEvery
}

// afterFailure tells an outage from an object that cannot be read, which would stop a recovery as surely as a missing one.
func (r *reader) afterFailure(ctx context.Context, failure error) (time.Duration, error) {
	if err := r.s.requireNeeded(ctx, r.pass); err != nil {
		r.rested = false // The store is left alone for a while.
		r.failures = 0
		return 0, failure
	}
	r.failures++
	if r.failures < triesOfAnObject {
		return restBetweenTries, nil
	}
	cause := fmt.Errorf("the store gives only errors for it: %w", failure)
	r.s.noteDamage(r.pass, &bucketlog.DamageError{Key: r.s.Archive.Bucket.Key(r.pass.Next()), Cause: cause})
	r.pass = nil
	return readBackEvery, nil
}

func (r *reader) beginPass() {
	due := r.passes >= min(r.objects, maxPartialPasses)
	if due || !sameBase(r.checked, r.s.lastHead()) {
		r.checked, r.passes, r.objects = bucketlog.Head{}, 0, 0
	}
	r.pass = r.s.newPass(r.checked)
	r.failures = 0
}
