package shard

import (
	"testing"
	"time"
)

func TestOnlyASnapshotThatKeepsItsShardBusyIsHot(t *testing.T) {
	var h heat
	now := time.Unix(1000, 0)
	pinForASecond := func(pins int) (isHot bool) {
		for i := range pins {
			if h.note(uint64(100+i%500), 1, now) {
				t.Fatal("one of many snapshots is hot")
			}
			isHot = h.note(1, 1, now)
			now = now.Add(time.Second / time.Duration(pins))
		}
		return isHot
	}
	for _, step := range []struct {
		pins  int
		isHot bool
	}{{busyPins / 4, false}, {busyPins, true}, {busyPins / 4, true}, {busyPins / 4, false}} {
		if isHot := pinForASecond(step.pins); isHot != step.isHot {
			t.Errorf("at %d pins a second, hot is %v", step.pins, isHot)
		}
	}
}
