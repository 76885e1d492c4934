package batch

import (
	"testing"
	"time"
)

func TestTheBeatFollowsTheRateOfPackets(t *testing.T) {
	const window = 10 * time.Millisecond
	var tempo Tempo
	now := time.Now()
	for _, step := range []struct {
		what             string
		windows, packets int
		silence, beat    time.Duration
	}{
		{"one burst", 1, 500, 0, ShortestBeat},
		{"5,000 a second", 100, 50, 0, 2 * ShortestBeat},
		{"20,000 a second", 100, 200, 0, LongestBeat},
		{"a silence", 0, 0, time.Second, ShortestBeat},
		{"the next packet", 1, 1, 0, ShortestBeat},
	} {
		for range step.windows {
			now = now.Add(window)
			tempo.Note(step.packets, now)
		}
		now = now.Add(step.silence)
		if beat := tempo.Beat(now); beat != step.beat {
			t.Errorf("after %s the beat is %v", step.what, beat)
		}
	}
}
