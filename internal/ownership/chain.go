package ownership

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// A chain has the records that an epoch sends to the log's bucket, in heads or in increments. Each increment is named after
// the record before it, so a reader gets from any of the epoch's heads to all later increments (N1).
type chain struct {
	// shipped is the last record that a reader would get to, and inHead the number of the last in an accepted head.
	shipped recovery.RecordWrite
	inHead  uint64
	// tip is the last record, and tipAt a position that the log had reached when that was added.
	tip   recovery.RecordWrite
	tipAt engine.Position
	// links lead from shipped to tip, unless some are left to a head. passed lead from the head to shipped.
	links, passed []*link
}

// A link is the step from one record to the next, which an increment can take.
type link struct {
	previous, record recovery.RecordWrite
	after, through   engine.Position

	sent, stored bool
	increment    bucketlog.Increment // once it is made
	size         int
}

// extend adds a committed record, unless the chain has a later one. The log has reached end.
func (c *chain) extend(record recovery.RecordWrite, end engine.Position) {
	if record.Number > c.tip.Number {
		c.links = append(c.links, &link{previous: c.tip, record: record, after: c.tipAt, through: end})
		c.tip, c.tipAt = record, end
	}
}

// leaveToHead gives up the increments up to the tip, which a head is about to have.
func (c *chain) leaveToHead() { c.links = nil }

// unsent returns the first link that nobody has taken, or nil.
func (c *chain) unsent() *link {
	for _, l := range c.links {
		if !l.sent {
			return l
		}
	}
	return nil
}

// hasIncrements reports whether one has been sent that no accepted head has.
func (c *chain) hasIncrements() bool {
	return len(c.passed) > 0 || len(c.links) > 0 && c.links[0].sent
}

// headAccepted is told of each record that has become the head's.
func (c *chain) headAccepted(record recovery.RecordWrite) {
	c.inHead = max(c.inHead, record.Number)
	isInHead := func(l *link) bool { return l.record.Number <= c.inHead }
	c.links = slices.DeleteFunc(c.links, isInHead)
	c.passed = slices.DeleteFunc(c.passed, isInHead)
	if record.Number > c.shipped.Number {
		c.shipped = record
	}
	c.advance()
}

// advance passes the increments that are stored, as far as the first that is not. A reader would stop there (N2).
func (c *chain) advance() {
	for len(c.links) > 0 && c.links[0].stored && c.links[0].previous.Number == c.shipped.Number {
		c.shipped = c.links[0].record
		c.passed, c.links = append(c.passed, c.links[0]), c.links[1:]
	}
}

// size returns the bytes of the entries in the increments that no accepted head has.
func (c *chain) size() (bytes int) {
	for _, links := range [][]*link{c.passed, c.links} {
		for _, l := range links {
			bytes += l.size
		}
	}
	return bytes
}
