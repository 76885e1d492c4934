package checker

import "github.com/tidemark/tidemark/lab/torture/history"

// A new workload, with other hosts and namespaces, begins after the loss of a majority's disks. So the checker judges
// the two parts of the record apart, each by all the rules. This file has what a recovery promises across the loss.
// The hosts have no tickets, so it may undo no answer.

// A past is what the checker remembers from before a loss.
type past struct {
	// used has every ID that a reply showed.
	used map[string]bool
	// kept has every snapshot and hold that had not been ended, and keptLayers has their chains. They last until the test discards them.
	kept       []string
	keptLayers map[string]*layer
	// ended has everything that was seen deleted, released or fenced.
	ended   []string
	holders []string
}

func (c *checker) addLoss() {
	c.finish()
	c.past = past{used: map[string]bool{}, keptLayers: map[string]*layer{}}
	for _, l := range c.layers {
		c.past.used[l.ID] = true
	}
	for _, t := range c.things {
		c.past.used[t.ID] = true
		if t.life.seenGone() != never {
			c.past.ended = append(c.past.ended, t.ID)
		}
		if t.kind == holderKind && t.known != never {
			c.past.holders = append(c.past.holders, t.ID)
		}
		wasNeverShown := t.kind == holdKind && t.known == never
		if t.kind == holderKind || wasNeverShown || t.life.allowed[gone] != never {
			continue
		}
		c.past.kept = append(c.past.kept, t.ID)
		for l := c.layer(t.Layer); l != nil; l = l.parent {
			c.past.keptLayers[l.ID] = l
		}
	}
	c.Kept = len(c.past.kept)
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
	for _, l := range c.past.keptLayers {
		if l.put != never && !found[l.Key] {
			c.checkPastLayer(l.ID, "it is not in the bucket", e)
		}
	}
}
