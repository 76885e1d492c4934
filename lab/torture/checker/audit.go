package checker

import (
	"github.com/tidemark/tidemark/lab/torture/history"
)

// addAudit takes what the test saw of the processes and the healed cluster.
func (c *checker) addAudit(e *history.Event) {
	switch e.Op {
	case history.Decoy:
		for _, key := range e.Keys {
			c.decoys[key] = true
		}
	case history.Exit, history.Recovery:
		if e.Result == history.Failed {
			c.fail(Recovers, "at %s: %s", e.End, e.Detail)
		}
	case history.Unattended:
		if e.Result == history.Failed {
			c.fail(NoOperator, "at %s: %s", e.End, e.Detail)
		}
	case history.Unsynced:
		if e.Result == history.Failed {
			c.fail(Saved, "at %s: %s", e.End, e.Detail)
		}
	case history.Inspection:
		for _, problem := range e.Problems {
			c.fail(Consistent, "at %s: %s", e.End, problem)
		}
	case history.Bucket:
		c.settled = append(c.settled, *e)
	}
}

// finishAudit judges a listing from a time when no request was open and the
// cluster had caught up. Whatever had been asked to end must have ended.
func (c *checker) finishAudit(e *history.Event) {
	if e.Op == history.Bucket {
		c.finishBucket(e)
		return
	}
	for _, got := range e.Things {
		if ended := c.things[got.ID].life.allowed[gone]; !got.Gone && ended < e.Start {
			c.fail(Reclaimed, "hold %s was released, or %s fenced, at %s, but it is still there at %s", id(got.ID), id(got.Owner), ended, e.Start)
		}
	}
}

func (c *checker) finishBucket(e *history.Event) {
	present := map[string]bool{}
	for _, key := range e.Keys {
		present[key] = true
		if l := c.layers[history.LayerOf(key)]; c.isLayerKey(key) && (l == nil || l.needed.until < e.Start) {
			c.fail(Reclaimed, "nothing refers to %s, but its object is still in the bucket at %s", id(history.LayerOf(key)), e.Start)
		}
	}
	for _, l := range c.made {
		if l.needed.until > e.End && l.put < e.Start && !present[l.Key] {
			c.fail(l.needed.rule, "layer %s is needed by %s, but is not in the bucket at %s", id(l.ID), id(l.needed.by), e.Start)
		}
	}
	for key := range c.decoys {
		if !present[key] {
			c.fail(OwnKeysOnly, "%s is not a layer of this repository, but it is gone at %s", id(key), e.Start)
		}
	}
}
