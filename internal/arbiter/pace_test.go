package arbiter

import (
	"testing"
	"time"
)

func TestTheBeatLengthensOnlyWhileCommitsHaveSlowed(t *testing.T) {
	var p pacer
	for _, step := range []struct {
		what       string
		commits    int
		each, beat time.Duration
		spareBeat  time.Duration // with cores to spare
	}{
		{"distant replicas", 100, 5 * time.Millisecond, shortestBeat, 2 * shortestBeat},
		{"one stall", 1, time.Minute, shortestBeat, 2 * shortestBeat},
		{"a mild shortage", 100, 8 * time.Millisecond, 2 * shortestBeat, 2 * shortestBeat},
		{"an overload", 100, time.Second, longestBeat, longestBeat},
		{"its end", 100, 5 * time.Millisecond, shortestBeat, 2 * shortestBeat},
	} {
		for range step.commits {
			p.note(step.each)
		}
		const late = 300 * time.Microsecond
		now := time.Unix(1000, 0).Add(late)
		if pause := p.pause(now, false); pause != step.beat-late {
			t.Errorf("after %s the pause is %v", step.what, pause)
		}
		if pause := p.pause(now, true); pause != step.spareBeat-late {
			t.Errorf("after %s the pause is %v, with cores to spare", step.what, pause)
		}
	}
}
