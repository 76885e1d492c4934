package ownership

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// A leasedShard answers early, on a node that polls the question all the time.
type leasedShard struct {
	*testShard
	since    atomic.Int64 // when the node first saw the present question
	cutSince atomic.Int64 // when its polls began to fail, or 0
}

func startLeasedShard(t *testing.T) *leasedShard {
	s := new(leasedShard)
	s.testShard = startShard(t, answersEarly, func(o *Options) {
		clock := o.Clock
		o.LastPoll = func() Poll {
			poll := Poll{Since: time.Duration(s.since.Load()), Until: time.Duration(s.cutSince.Load())}
			if poll.Until == 0 {
				poll.Until = clock.Monotonic()
			}
			return poll
		}
	})
	s.askFor(1)
	return s
}

func (s *leasedShard) refuseWrites(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refusal = why
}

// wantAnswers tries a read, an early grant and a refusal.
func (s *leasedShard) wantAnswers(t *testing.T, want bool, when string) {
	t.Helper()
	for name, decision := range map[string]func(*catalog.Tx) (int, error){
		"read":    func(*catalog.Tx) (int, error) { return 0, nil },
		"refusal": func(*catalog.Tx) (int, error) { return 0, schema.UnknownSnapshot },
		"grant": func(tx *catalog.Tx) (int, error) {
			tx.AllowEarly()
			return int(tx.NewSerial()), nil
		},
	} {
		_, err := Answer(t.Context(), s.owner.Arbiter, s.owner, arbiter.Grant, decision)
		answered := err == nil || isFinal(err)
		if answered != want {
			t.Errorf("%s, a %s got %v", when, name, err)
		} else if !answered && !strings.Contains(err.Error(), "bucket") {
			t.Errorf("%s, the error of a %s does not name the bucket: %v", when, name, err)
		}
	}
}

var errCut = errors.New("no route")

func TestPollsKeepALeaseWithNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLeasedShard(t)
		s.refuseWrites(errCut)
		time.Sleep(time.Hour)
		s.wantAnswers(t, true, "an hour after the last write")
	})
}

func TestALeaderThatIsCutOffStopsAnsweringBeforeAClaimCanLand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLeasedShard(t)
		s.cutSince.Store(int64(s.Monotonic()))
		s.refuseWrites(errCut)
		time.Sleep(2 * DefaultPeriod)
		s.wantAnswers(t, true, "after one failed poll")
		time.Sleep(DefaultPeriod * 3 / 4)
		s.wantAnswers(t, false, "just before a claimer's wait ends")

		s.refuseWrites(nil)
		time.Sleep(time.Minute)
		before := s.setWitnesses(0, nil)
		s.wantAnswers(t, true, "with writes and no polls")
		if writes := s.setWitnesses(0, nil) - before; writes != 1 {
			t.Errorf("the lease came back with %d writes", writes)
		}
	})
}

func TestAPollAfterAHealedCutBringsNoLeaseBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLeasedShard(t)
		s.refuseWrites(errors.New("the head has changed"))
		time.Sleep(time.Minute)
		s.since.Store(int64(s.Monotonic()))
		time.Sleep(DefaultPeriod)
		s.wantAnswers(t, false, "under a question that the leader has not answered")
	})
}
