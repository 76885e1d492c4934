package arbiter

import (
	"math"
	"testing"
	"time"
)

func TestTheBacklogIsTheRateTimesTheWait(t *testing.T) {
	var b backlog
	at := time.Duration(0)
	for ; at < 10*time.Second; at += 10 * time.Millisecond {
		b.add(50, at)
		b.add(-50, at+4*time.Millisecond)
	}
	if math.Abs(b.mean-20) > 1 {
		t.Errorf("5,000 a second that wait 4 ms make a backlog of %.1f", b.mean)
	}
	b.add(1, at+time.Minute)
	if b.mean != 0 {
		t.Errorf("after a minute's rest it is %.1f", b.mean)
	}
}
