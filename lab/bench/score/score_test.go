package score

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/lab/latency"
)

// healthy returns a minute at 1,000 references a second, changed by spoil.
func healthy(spoil func(second int, t *Tally)) Timeline {
	l := Timeline{}
	for second := range 60 {
		t := l.At(second)
		t.Counts[Offered] = 1000
		t.Counts[References] = 1000
		t.Counts[Requests] = 2500
		t.Counts[Dropped] = 200
		if second >= 3 {
			t.Counts[Gone] = 200
		}
		record(t, Pin, 750, 5*time.Millisecond)
		record(t, Add, 250, 5*time.Millisecond)
		record(t, Reclaim, 50, 3*time.Second)
		spoil(second, t)
	}
	return l
}

func record(t *Tally, timer Timer, n int, d time.Duration) {
	for range n {
		t.Times[timer].Record(d)
	}
}

var judged = Span{10, 60}

func TestEachLimitAloneFailsARate(t *testing.T) {
	for why, spoil := range map[string]func(int, *Tally){
		"":           func(int, *Tally) {},
		"served":     func(_ int, t *Tally) { t.Counts[References] = 989 },
		"pin p99":    func(_ int, t *Tally) { record(t, Pin, 8, GrantLimit) },
		"add p99":    func(_ int, t *Tally) { record(t, Add, 3, GrantLimit) },
		"misses":     func(_ int, t *Tally) { t.Counts[Misses] = 3 },
		"reclaim":    func(_ int, t *Tally) { record(t, Reclaim, 1, ReclaimLimit) },
		"backlog":    func(_ int, t *Tally) { t.Counts[Gone] = 180 },
		"violations": func(second int, t *Tally) { t.Counts[Violations] = int64(max(0, 1-second)) }, // in the warm-up
	} {
		v := healthy(spoil).Judge(1000, judged, true)
		if v.Held != (why == "") || len(v.NotHeld) > 1 || !strings.Contains(strings.Join(v.NotHeld, ""), why) {
			t.Errorf("spoiling %q gave held=%v because of %q", why, v.Held, v.NotHeld)
		}
	}
}

func TestReclamationMustHaveBeenSeen(t *testing.T) {
	blind := healthy(func(_ int, t *Tally) { t.Times[Reclaim] = latency.Histogram{} })
	if v := blind.Conclude(1000, judged, true); v.Held {
		t.Errorf("got %+v", v)
	}
	// A search goes on before the garbage of its last step has been timed.
	if !blind.Judge(1000, judged, true).Held || !blind.Conclude(1000, judged, false).Held {
		t.Error("samples were demanded too early, or with the collector off")
	}
	if v := healthy(func(int, *Tally) {}).Conclude(1000, judged, true); !v.Held {
		t.Errorf("got %+v", v)
	}
}

func TestTheWorstWindowShowsAStallThatTheWholeHides(t *testing.T) {
	v := healthy(func(second int, t *Tally) {
		if second == 35 {
			record(t, Pin, 200, time.Second)
		}
	}).Judge(1000, judged, true)
	if !v.Held || v.PinP99 > 6 || v.PinP99Worst < 1000 || v.PinP99s[2] != v.PinP99Worst {
		t.Errorf("got %+v", v)
	}
}

func TestOnlyAStepThatCannotPassIsHopeless(t *testing.T) {
	for slow, want := range map[int]bool{450: false, 700: true} {
		l := Timeline{}
		record(l.At(10), Pin, slow, time.Second)
		if got := l.Hopeless(1000, judged); got != want {
			t.Errorf("with %d slow pins of 50,000 arrivals: %v", slow, got)
		}
	}
}

func TestAStallShowsOnItsOwnShard(t *testing.T) {
	l := Timeline{}
	other := Timeline{}
	l.At(20).Pinned(0, 3*time.Millisecond)
	l.At(21).Pinned(1, 4*time.Millisecond)
	other.At(20).Pinned(1, time.Second)
	l.Merge(other)
	if got := fmt.Sprint(l.Judge(1000, judged, true).PinMaxes, l.Point(21).PinMaxes); got != "[3 1000] [0 4]" {
		t.Errorf("got %s", got)
	}
}
