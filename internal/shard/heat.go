package shard

import (
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// A snapshot is hot while its shard's popular snapshots get busyPins a second, and at least hotPins are of that one.
// Pins that other shards grant count too. A borrowed pin needs two shards, and fewer would not pay for their links.
const busyPins, hotPins = 500, 25

// heat counts the pins of popular snapshots. It affects only placement, so it may be wrong.
type heat struct {
	mu    sync.Mutex
	all   pinCount
	slots [1024]struct {
		snapshot uint64
		pinCount
	}
}

type pinCount struct {
	second       int64
	pins, before int32 // in that second, and in the one before
}

// rate returns the pins of the present second or of the last, whichever had more.
func (c *pinCount) rate(now time.Time) int32 {
	switch second := now.Unix(); second {
	case c.second:
	case c.second + 1:
		*c = pinCount{second: second, before: c.pins}
	default:
		*c = pinCount{second: second}
	}
	return max(c.pins, c.before)
}

// note counts some pins, and reports whether their snapshot is hot.
func (h *heat) note(snapshot uint64, pins int32, now time.Time) bool {
	h.mu.Lock()
	h.all.rate(now)
	h.all.pins += pins
	slot := schema.Slot(h.slots[:], snapshot)
	if isFree := slot.rate(now) == 0; isFree || slot.snapshot == snapshot {
		slot.snapshot = snapshot
		slot.pins += pins
	} else { // The busier of two snapshots keeps the slot.
		slot.pins, slot.before = max(slot.pins-pins, 0), max(slot.before-pins, 0)
	}
	h.mu.Unlock()
	return h.isHot(snapshot, now)
}

func (h *heat) isHot(snapshot uint64, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	slot := schema.Slot(h.slots[:], snapshot)
	return slot.snapshot == snapshot && slot.rate(now) >= hotPins && h.all.rate(now) >= busyPins
}
