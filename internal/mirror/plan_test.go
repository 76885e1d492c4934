package mirror

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestShardsGetOneDateUnlessTheirClocksProvablyDiffer(t *testing.T) {
	moment := time.UnixMilli(1_000_000)
	readAt := func(offsets ...int64) (readings []reading) {
		for _, offset := range offsets { // Each is read 40 ms into a round trip of 80 ms.
			readings = append(readings, reading{unixMs: moment.UnixMilli() + 40 + offset, sent: moment, received: moment.Add(80 * time.Millisecond)})
		}
		return readings
	}
	for _, c := range []struct{ offsets, want []int64 }{
		{[]int64{0, 5, -5}, []int64{0, 0, 0}},
		{[]int64{0, 0, 2000}, []int64{0, 0, 1959}},
		{[]int64{0, 0, -2000}, []int64{0, 0, -1959}},
		{[]int64{60_000, 60_005, 59_995}, []int64{59_964, 59_964, 59_964}}, // The mirror's own clock is wrong.
	} {
		_, times := timeOnEach(moment, readAt(c.offsets...))
		for i := range times {
			times[i] -= moment.UnixMilli()
		}
		if !slices.Equal(times, c.want) {
			t.Errorf("clocks that are %v ms ahead get dates that are %v ms ahead, want %v", c.offsets, times, c.want)
		}
	}
}

// A restartingShard gives a cold start for each call, and notes when it has first answered after the last.
type restartingShard struct {
	Cluster
	coldStarts []uint64
	servedFrom time.Time
}

func (s *restartingShard) NoteMirror(context.Context, *api.NoteMirrorRequest) (*api.NoteMirrorResponse, error) {
	time.Sleep(5 * time.Millisecond)
	start := s.coldStarts[0]
	if len(s.coldStarts) > 1 {
		s.coldStarts = s.coldStarts[1:]
	} else if s.servedFrom.IsZero() {
		s.servedFrom = time.Now()
	}
	return &api.NoteMirrorResponse{UnixMs: time.Now().UnixMilli(), Shards: 1, ColdStart: start}, nil
}

func TestARoundsTimeFollowsTheLastColdStart(t *testing.T) {
	shard := &restartingShard{coldStarts: []uint64{1, 1, 2}}
	p := &Process{Cluster: shard}
	var next plan
	for range 2 {
		if _, err := p.chooseTime(t.Context(), record{}, &next); err != nil {
			t.Fatal(err)
		}
	}
	if next.UnixMs < shard.servedFrom.UnixMilli() {
		t.Errorf("the round's time is %d ms before the shard has served again", shard.servedFrom.UnixMilli()-next.UnixMs)
	}
}

func TestEveryLayerIsInOneJobOfBoundedNumber(t *testing.T) {
	for _, c := range []struct {
		layers int
		size   int64
	}{{0, 1}, {1, 1 << 40}, {1000, 4096}, {300_000, 4096}, {20_000, 1 << 30}} {
		layers := make([]layer, c.layers)
		for i := range layers {
			layers[i] = layer{Serial: uint64(i), Size: c.size}
		}
		jobs := divide(layers)
		same := slices.EqualFunc(slices.Concat(jobs...), layers, func(a, b layer) bool { return a.Serial == b.Serial })
		if !same || len(jobs) > 2*mostJobs {
			t.Errorf("%d layers of %d bytes make %d jobs; they have each layer once: %v", c.layers, c.size, len(jobs), same)
		}
	}
}
