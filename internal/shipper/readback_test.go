package shipper

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/bucketlog/logtest"
)

// longLog returns the leader of a log with two bases, and segments after each.
func longLog(t *testing.T) (*world, *leader) {
	w := newWorld(t)
	l := w.elect()
	l.run(10, 4)
	l.AskForBase()
	l.run(10, 4)
	return w, l
}

// untilRest runs a task up to its next long rest, and returns how many objects it has read.
func (w *world) untilRest(readBack task.Task) int {
	w.Helper()
	before := w.reads
	for {
		rest, err := readBack.Step(w.Context())
		w.check(err)
		if rest == readBackEvery {
			return w.reads - before
		}
	}
}

func TestExactlyTheDamageThatWouldStopARecoveryIsFoundAndMended(t *testing.T) {
	sample, _ := longLog(t)
	found := 0
	for _, name := range sample.Names() {
		if name == bucketlog.HeadName {
			continue // Package ownership reads that in each round.
		}
		for cause, data := range map[error][]byte{bucketlog.ErrMissing: nil, bucketlog.ErrCorrupt: []byte("rot")} {
			w, l := longLog(t)
			readBack := l.ReadBack()
			w.untilRest(readBack)
			w.untilRest(readBack) // The damage comes after the object has been read once.
			w.Set(name, data)
			for range maxPartialPasses {
				w.untilRest(readBack)
			}
			_, err := w.archive().Load(t.Context(), w.head(), logtest.Rows{}.Apply)
			damage := l.Status().Damage
			if (err != nil) != (damage != nil) {
				t.Fatalf("without %s a recovery gives %v, and the leader has found %v", name, err, damage)
			}
			if damage == nil {
				continue
			}
			found++
			if damage.Key != w.Key(name) || !errors.Is(damage, cause) {
				t.Fatalf("it reports %v, want %s: %v", damage, name, cause)
			}
			w.check(l.work())
			if l.Status().Damage == nil {
				t.Fatal("the report has ended before a head names the new base")
			}
			w.check(l.ship())
			w.wantWhole()
			if damage := l.Status().Damage; damage != nil {
				t.Fatalf("after a new base: %v", damage)
			}
		}
	}
	if found < 10 {
		t.Fatalf("only %d cases had damage that matters", found)
	}
}

func TestAPassReadsOnlyWhatIsNew(t *testing.T) {
	w, l := longLog(t)
	readBack := l.ReadBack()
	if first, second, third := w.untilRest(readBack), w.untilRest(readBack), w.untilRest(readBack); first != 0 || second == 0 || third != 0 {
		t.Fatalf("it read %d objects at once, then %d, and then %d", first, second, third)
	}
	before := w.count(".segment")
	l.run(10, 4)
	if read, added := w.untilRest(readBack), w.count(".segment")-before; read != added || added == 0 {
		t.Fatalf("it read %d objects for %d new segments", read, added)
	}
}

// A tappedBucket calls a function before each read but the head's, and fails the read if that fails.
type tappedBucket struct {
	*world
	tap func() error
}

func (b tappedBucket) Read(ctx context.Context, name string) ([]byte, error) {
	if err := b.tap(); err != nil {
		return nil, err
	}
	return b.world.Read(ctx, name)
}

func TestNeitherAnOutageNorOneFalseAnswerIsDamage(t *testing.T) {
	w, l := longLog(t)
	l.Archive.Bucket = tappedBucket{w, func() error { return errDown }}
	if damage, err := l.Check(t.Context()); damage != nil || !errors.Is(err, errDown) {
		t.Fatalf("in an outage: %v, %v", damage, err)
	}
	lies := false
	l.Archive.Bucket = tappedBucket{w, func() error {
		if lies = !lies; lies {
			return bucketlog.ErrMissing
		}
		return nil
	}}
	if damage, err := l.Check(t.Context()); damage != nil || err != nil || l.Status().Damage != nil {
		t.Fatalf("with false answers: %v, %v, %v", damage, err, l.Status().Damage)
	}
}

func TestWhatASuccessorHasTrimmedIsNotDamage(t *testing.T) {
	w, former := longLog(t)
	base, _ := w.head().Base()
	l := w.elect()
	for range 4 {
		w.now = w.now.Add(8 * day)
		l.run(3, 4)
	}
	if _, err := w.Read(t.Context(), base.Name); err == nil {
		t.Fatal("the former leader's base was not trimmed")
	}
	if damage, err := former.Check(t.Context()); damage != nil || err != nil {
		t.Fatalf("it found %v, %v", damage, err)
	}
}

func TestABaseFromBeforeADamagedSegmentDoesNotMendIt(t *testing.T) {
	w, l := longLog(t)
	l.AskForBase()
	finished, err := l.stepBase(t.Context())
	w.check(err)
	l.commit(40)
	w.check(l.ship())
	w.Set(w.head().Segment.Name, nil)
	if damage, err := l.Check(t.Context()); damage == nil || finished {
		t.Fatalf("it found %v, %v; the base is finished: %v", damage, err, finished)
	}
	for !finished {
		finished, err = l.stepBase(t.Context())
		w.check(err)
	}
	w.check(l.ship())
	if l.Status().Damage == nil {
		t.Fatal("the report has ended, although a recovery still needs the segment")
	}
	l.run(1, 1)
}
