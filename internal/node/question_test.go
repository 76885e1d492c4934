package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

type fakeRespondent struct{ asked, rechecked atomic.Int32 }

func (r *fakeRespondent) Ask()           { r.asked.Add(1) }
func (r *fakeRespondent) AskForHead()    { r.Ask() }
func (*fakeRespondent) Superseded() bool { return false }

func (r *fakeRespondent) Recheck(context.Context) {
	time.Sleep(time.Second)
	r.rechecked.Add(1)
}

// A jumpingClock jumps as a frozen process sees it do.
type jumpingClock struct {
	clock.Clock
	began  time.Time
	jumped atomic.Int64
}

func (c *jumpingClock) Monotonic() time.Duration {
	return time.Since(c.began) + time.Duration(c.jumped.Load())
}

func TestLeadersRespondOnceToEachQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var question atomic.Value
		question.Store("")
		read := func(context.Context, int) (string, error) { return question.Load().(string), nil }
		q, leader := newQuestionPoll(read, 1, time.Second, &jumpingClock{began: time.Now()}), new(fakeRespondent)
		defer q.lead(3, leader)()
		go q.run(t.Context())
		for want, text := range []string{"", "first", "second"} {
			question.Store(text)
			time.Sleep(5 * time.Second)
			if got := int(leader.asked.Load()); got != want {
				t.Fatalf("after the question %q the leader has responded %d times", text, got)
			}
		}
	})
}

func TestLeadersRespondIfTheQuestionCannotBeRead(t *testing.T) {
	for name, read := range map[string]func(context.Context, int) (string, error){
		"fails": func(context.Context, int) (string, error) { return "", errors.New("denied") },
		"hangs": func(ctx context.Context, _ int) (string, error) { <-ctx.Done(); return "", ctx.Err() },
	} {
		synctest.Test(t, func(t *testing.T) {
			q, leader := newQuestionPoll(read, 1, time.Second, &jumpingClock{began: time.Now()}), new(fakeRespondent)
			defer q.lead(3, leader)()
			go q.run(t.Context())
			time.Sleep(2500 * time.Millisecond)
			if leader.asked.Load() == 0 {
				t.Errorf("the poll %s, and the leader has not responded", name)
			}
		})
	}
}

func TestOnlyANodeThatHasStoodStillHoldsBackItsAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hangs := func(ctx context.Context, _ int) (string, error) { <-ctx.Done(); return "", ctx.Err() }
		c := &jumpingClock{began: time.Now()}
		q, leader := newQuestionPoll(hangs, 1, time.Second, c), new(fakeRespondent)
		defer q.lead(3, leader)()
		go q.run(t.Context())
		time.Sleep(time.Minute)
		if began := time.Now(); q.await(t.Context()) != nil || time.Since(began) > 0 || leader.rechecked.Load() > 0 {
			t.Fatal("a bucket that hangs has held up an answer")
		}
		c.jumped.Add(int64(2 * time.Second))
		if err := q.await(t.Context()); err != nil || leader.rechecked.Load() != 1 {
			t.Fatalf("after a freeze an answer left with %v, and the head was read %d times", err, leader.rechecked.Load())
		}
	})
}

func TestAPollVouchesOnlyForAQuestionThatItHasFoundUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes = 100 * time.Millisecond
		var question atomic.Value
		read := func(ctx context.Context, bucket int) (string, error) {
			if bucket == 1 {
				<-ctx.Done()
				return "", ctx.Err()
			}
			clock.Sleep(ctx, takes)
			return question.Load().(string), nil
		}
		q := newQuestionPoll(read, 2, time.Second, &jumpingClock{began: time.Now()})
		defer q.lead(0, new(fakeRespondent))()
		go q.run(t.Context())
		time.Sleep(time.Second / 2)
		for _, step := range []struct {
			question     string
			since, until time.Duration // in seconds
		}{{"first", 1, 1}, {"first", 1, 2}, {"", 1, 2}, {"", 1, 2}, {"second", 5, 5}, {"second", 5, 6}} {
			question.Store(step.question)
			time.Sleep(time.Second)
			if got := q.lastPoll(0); got.Since != step.since*time.Second+takes || got.Until != step.until*time.Second {
				t.Fatalf("after the question %q, the last poll is %+v", step.question, got)
			}
		}
		if got := q.lastPoll(1); got.Until != 0 {
			t.Errorf("a bucket that hangs has the poll %+v", got)
		}
	})
}
