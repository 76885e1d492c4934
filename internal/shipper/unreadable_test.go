package shipper

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// A failingBucket gives an error for the reads that a function chooses.
type failingBucket struct {
	*world
	fails func(name string) bool
}

func (b failingBucket) Read(ctx context.Context, name string) ([]byte, error) {
	if b.fails(name) {
		return nil, errDown
	}
	return b.world.Read(ctx, name)
}

func (b failingBucket) ReadHead(ctx context.Context) ([]byte, string, error) {
	if b.fails(bucketlog.HeadName) {
		return nil, "", errDown
	}
	return b.world.ReadHead(ctx)
}

// runFor takes a task's steps for some time, by the world's clock.
func (w *world) runFor(span time.Duration, t task.Task) {
	end := w.now.Add(span)
	for w.now.Before(end) {
		rest, _ := t.Step(w.Context()) // A failed step is repeated.
		w.now = w.now.Add(max(rest, time.Millisecond))
	}
	w.now = end
}

func TestAnObjectThatGivesOnlyErrorsIsReportedAndReplaced(t *testing.T) {
	w, l := longLog(t)
	base, _ := w.head().Base()
	l.Archive.Bucket = failingBucket{w, func(name string) bool { return name == base.Name }}
	w.runFor(readBackEvery+2*time.Minute, l.ReadBack())
	damage := l.Status().Damage
	if damage == nil || damage.Key != w.Key(base.Name) || !errors.Is(damage, errDown) {
		t.Fatalf("it reports %v", damage)
	}
	l.run(1, 1)
	if mended, _ := w.head().Base(); mended.Name == base.Name || l.Status().Damage != nil {
		t.Fatalf("a recovery still needs the object: %v", l.Status().Damage)
	}
}

func TestNeitherALongOutageNorAFewErrorsAreDamage(t *testing.T) {
	errorsLeft := 4
	for _, fails := range []func(string) bool{
		func(string) bool { return true },
		func(name string) bool {
			errorsLeft--
			return errorsLeft >= 0 && name != bucketlog.HeadName
		},
	} {
		w, l := longLog(t)
		l.Archive.Bucket = failingBucket{w, fails}
		w.runFor(day, l.ReadBack())
		if damage := l.Status().Damage; damage != nil {
			t.Fatal(damage)
		}
	}
}

func TestShortEpochsReadTheLogBackToo(t *testing.T) {
	w, _ := longLog(t)
	base, _ := w.head().Base()
	w.Set(base.Name, nil)
	for range 10 {
		l := w.elect()
		w.check(l.ship())
		w.runFor(3*time.Minute, l.ReadBack())
		if l.Status().Damage != nil {
			return
		}
	}
	t.Fatal("no leader has found the damage in half an hour")
}
