package main

import (
	"math"
	"testing"
)

// The counts are those of journal/cells.md.
func TestTheEstimatesAreNearWhatWasCounted(t *testing.T) {
	for l, counted := range map[load]cost{
		{nodes: 3, hosts: 200, rate: 800, shards: 6}:  {hosts: 2.6, raft: 12.2},
		{nodes: 7, hosts: 200, rate: 600, shards: 14}: {hosts: 3.3, raft: 25.8},
		{nodes: 16, hosts: 100, rate: 600, shards: 2}: {hosts: 2.8, raft: 9.6},
	} {
		estimated := designs[0].cost(l)
		for _, ratio := range []float64{estimated.hosts / counted.hosts, estimated.raft / counted.raft} {
			if math.Abs(ratio-1) > 0.25 {
				t.Errorf("%+v: estimated %+v, counted %+v", l, estimated, counted)
			}
		}
	}
}
