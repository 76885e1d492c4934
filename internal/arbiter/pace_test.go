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
	}{
		{"distant replicas", 100, 5 * time.Millisecond, shortestBeat},
		{"one stall", 1, time.Minute, shortestBeat},
		{"a mild shortage", 100, 8 * time.Millisecond, 2 * shortestBeat},
		{"an overload", 100, time.Second, longestBeat},
		{"its end", 100, 5 * time.Millisecond, shortestBeat},
	} {
		for range step.commits {
			p.note(step.each)
		}
		const late = 300 * time.Microsecond
		now := time.Unix(1000, 0).Add(late)
		if pause := p.pause(now, false); pause != step.beat-late {
			t.Errorf("after %s the pause is %v", step.what, pause)
		}
		if pause := p.pause(now, true); pause != shortestBeat-late {
			t.Errorf("after %s the pause is %v, with cores to spare", step.what, pause)
		}
	}
}
