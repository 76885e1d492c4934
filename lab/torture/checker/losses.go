package checker

import (
	"maps"

	"github.com/tidemark/tidemark/lab/torture/history"
)

// The loss of a majority's disks undoes the last pins, adds and releases, so no one order
// explains the answers from before and after it. The checker judges the two parts
// of the record apart, each by all the rules. The second part has other hosts and
// namespaces. This file has what a recovery promises across the loss.

// A past is what the checker remembers from before a loss.
type past struct {
	// used has every ID that a reply showed.
	used map[string]bool
	// untilResume has the layers of every snapshot and hold that had not been ended.
	untilResume map[string]*layer
	// kept has all those snapshots, and the holds that were shipped, and
	// keptLayers has their chains. They last until the test discards them.
	kept       []string
	keptLayers map[string]*layer
	// ended has every snapshot and holder that was seen deleted or fenced, and the holds whose end was shipped.
	ended   []string
	holders []string
}

func (c *checker) addLoss(e *history.Event) {
	c.finish()
	c.past = past{used: map[string]bool{}, untilResume: map[string]*layer{}, keptLayers: map[string]*layer{}}
	for _, l := range c.layers {
		c.past.used[l.ID] = true
		if l.needed.until == never {
			c.past.untilResume[l.ID] = l
		}
	}
	for _, t := range c.things {
		c.past.used[t.ID] = true
		if end := t.life.seenGone(); end < e.Start || end != never && t.kind != holdKind {
			c.past.ended = append(c.past.ended, t.ID)
		}
		if t.kind == holderKind && t.known != never {
			c.past.holders = append(c.past.holders, t.ID)
		}
		mayBeLost := t.kind == holdKind && t.known >= e.Start
		if t.kind == holderKind || mayBeLost || t.life.allowed[gone] != never {
			continue
		}
		c.past.kept = append(c.past.kept, t.ID)
		for l := c.layer(t.Layer); l != nil; l = l.parent {
			c.past.keptLayers[l.ID] = l
		}
	}
	c.Kept = len(c.past.kept)
	c.Forgettable = len(c.past.untilResume) - len(c.past.keptLayers)
	c.forget()
}

// checkUnused requires that an ID which has just been issued was not in use before the loss.
func (c *checker) checkUnused(name string, e *history.Event) {
	if c.past.used[name] {
		c.fail(UniqueIDs, "%s was in use before the loss, and %s issued it again at %s", id(name), e.Op, e.End)
	}
}

// checkPastLayer is given evidence that a layer's bytes are gone. It reports a violation if that
// layer had to survive the loss.
func (c *checker) checkPastLayer(name, sign string, e *history.Event) {
	if c.past.keptLayers[name] != nil {
		c.fail(SurvivesLoss, "layer %s has a reference that no recovery may lose, but %s at %s", id(name), sign, e.Start)
	} else if l := c.past.untilResume[name]; l != nil {
		c.fail(UntilResume, "layer %s was needed by %s at the loss, but %s at %s, before the resume", id(name), id(l.needed.by), sign, e.Start)
	}
}

func (c *checker) addSurvey(e *history.Event) {
	found := map[string]bool{}
	for _, t := range e.Things {
		found[t.ID] = !t.Gone
	}
	for _, key := range e.Keys {
		found[key] = true
	}
	for _, name := range c.past.kept {
		if !found[name] {
			c.fail(SurvivesLoss, "%s was acknowledged, but is not listed at %s", id(name), e.Start)
		}
	}
	for _, name := range c.past.ended {
		if found[name] {
			c.fail(SurvivesLoss, "%s had ended before the loss, but is alive at %s", id(name), e.Start)
		}
	}
	for _, name := range c.past.holders {
		if _, listed := found[name]; !listed {
			c.fail(SurvivesLoss, "%s was registered, but is not listed at %s", id(name), e.Start)
		}
	}
	layers := map[string]*layer{}
	maps.Copy(layers, c.past.untilResume)
	maps.Copy(layers, c.past.keptLayers)
	for _, l := range layers {
		if l.put != never && !found[l.Key] {
			c.checkPastLayer(l.ID, "it is not in the bucket", e)
		}
	}
}
