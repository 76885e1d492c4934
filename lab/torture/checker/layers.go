package checker

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/lab/torture/history"
)

type layer struct {
	// Layer is how AddLayers described the layer, except that its state is sealed, as it is in any
	// chain that a reply returns. If the reply to AddLayers never came, only the ID is known.
	history.Layer
	parent *layer
	depth  int
	chain  string
	life   life

	// needed is the latest moment at which it, or a descendant, was certainly alive.
	needed need
	// lost is the first sign that it was condemned or deleted.
	lost span
	// unsealable has the refusals to seal it.
	unsealable []span

	// These are the first times at which an upload was sent, an upload was acknowledged, a DELETE
	// was sent, a DELETE was confirmed, and a reply called the layer deleted.
	putSent, put, deleteSent, deleted, calledDeleted time.Duration
	// chainPutSent and chainPut are the latest putSent and put of its chain.
	chainPutSent, chainPut time.Duration
}

// A need is a reason why a layer must be alive until some time.
type need struct {
	until time.Duration
	rule  Rule
	by    string
}

func (c *checker) layer(name string) *layer {
	l := c.layers[name]
	if l == nil {
		l = &layer{Layer: history.Layer{ID: name}, life: newLife(), lost: span{end: never},
			putSent: never, put: never, deleteSent: never, deleted: never, calledDeleted: never}
		l.life.allow(gone, 0)
		c.layers[name] = l
	}
	return l
}

func (c *checker) depthOf(name string) int {
	if name == "" {
		return 0
	}
	return c.layer(name).depth
}

func (l *layer) need(n need) {
	if n.until > l.needed.until {
		l.needed = n
	}
}

// saw notes an answer that shows the layer alive.
func (l *layer) saw(low, high stage, when span) {
	l.life.see(low, high, when)
	l.need(need{when.start, Protected, l.ID})
}

func (l *layer) sawGone(when span) {
	if when.end < l.lost.end {
		l.lost = when
	}
}

func (l *layer) sawUnsealable(when span) { l.unsealable = append(l.unsealable, when) }

// makeLayers takes the first reply to an AddLayers, and returns its last layer.
func (c *checker) makeLayers(e *history.Event) string {
	if len(e.Layers) != len(e.Specs) || c.depthOf(e.Layer)+len(e.Layers) > maxDepth {
		c.fail(RightAnswer, "AddLayers %s of %d layers at depth %d returned %d", id(e.Token), len(e.Specs), c.depthOf(e.Layer), len(e.Layers))
		return ""
	}
	parent := e.Layer
	for i, got := range e.Layers {
		l := c.layer(got.ID)
		if l.depth > 0 {
			c.fail(UniqueIDs, "layer %s was issued again, to %s", id(got.ID), id(e.Token))
			return ""
		}
		c.checkUnused(got.ID, e)
		if !c.isLayerKey(got.Key) || path.Base(got.Key) != got.ID {
			c.fail(UniqueIDs, "layer %s has the key %q, which does not come from its ID", id(got.ID), got.Key)
		}
		l.Layer = history.Layer{ID: got.ID, Parent: parent, Spec: e.Specs[i], Key: got.Key, State: history.Sealed}
		l.depth = 1
		l.chain = history.Extend("", l.Layer)
		if parent != "" {
			l.parent = c.layer(parent)
			l.depth = l.parent.depth + 1
			l.chain = history.Extend(l.parent.chain, l.Layer)
		}
		c.made = append(c.made, l)
		parent = got.ID
	}
	return parent
}

// sawLayer takes a description of a layer.
func (c *checker) sawLayer(got history.Layer, e *history.Event) {
	l := c.layer(got.ID)
	state := got.State
	got.State = history.Sealed
	if got != l.Layer {
		c.fail(WholeChain, "layer %s is %+v, but %s at %s described it as %+v", id(l.ID), l.Layer, e.Op, e.End, got)
	}
	switch state {
	case history.Open:
		l.saw(fresh, fresh, spanOf(e))
	case history.Sealed:
		l.saw(middle, middle, spanOf(e))
	case history.Deleted:
		l.calledDeleted = min(l.calledDeleted, e.End)
		fallthrough
	case history.Condemned:
		l.sawGone(spanOf(e))
	default:
		c.fail(RightAnswer, "%s at %s gave layer %s the state %q", e.Op, e.End, id(l.ID), state)
	}
}

func (c *checker) checkChain(head string, e *history.Event, about string) {
	l := c.layer(head)
	if l.depth == 0 || e.Chain != l.chain {
		c.fail(WholeChain, "%s %s at %s did not return the %d sealed layers that end in %s", e.Op, id(about), e.End, l.depth, id(head))
	}
	l.saw(middle, middle, spanOf(e))
}

func (c *checker) addSeal(e *history.Event) {
	switch l := c.layer(e.Layer); e.Result {
	case history.OK:
		l.saw(middle, middle, spanOf(e))
	case layerNotSealed:
		l.sawUnsealable(spanOf(e))
	case layerCondemned, notFound:
		l.sawGone(spanOf(e))
	default:
		c.unexpected(e, e.Layer)
	}
}

func (c *checker) addGetLayer(e *history.Event) {
	switch l := c.layer(e.Layer); {
	case e.Result == history.OK && len(e.Layers) == 1 && e.Layers[0].ID == e.Layer:
		c.sawLayer(e.Layers[0], e)
	case e.Result == notFound:
		l.sawGone(spanOf(e))
		l.calledDeleted = min(l.calledDeleted, e.End)
	default:
		c.unexpected(e, e.Layer)
	}
}

func (c *checker) addUpload(e *history.Event) {
	l := c.layer(e.Layer)
	switch {
	case e.Altered && e.Result == history.OK:
		c.fail(RightBytes, "the store took the wrong bytes for %s at %s", id(e.Layer), e.End)
	case e.Altered:
	case e.Result == history.OK:
		l.put = min(l.put, e.End)
		if l.deleted < e.Start {
			c.Orphans++
		}
		fallthrough
	case !e.Answered():
		l.putSent = min(l.putSent, e.Start)
	default:
		c.unexpected(e, e.Layer)
	}
}

func (c *checker) addRead(e *history.Event) {
	switch e.Result {
	case history.OK:
	case history.Missing:
		c.layer(e.Layer).sawGone(spanOf(e))
	case history.Corrupt:
		c.fail(RightBytes, "layer %s was read with the wrong bytes at %s", id(e.Layer), e.End)
	default:
		c.unexpected(e, e.Layer)
	}
}

// scratchKey matches the objects that nodes write only to delete them again.
var scratchKey = regexp.MustCompile(`^tidemark/(probes/[A-Z2-7]{26}(-[A-Z2-7]{26}|-[0-9])?|ballast/([0-9]{2}-[0-9]{2}|whole|trial))$`)

// incrementKey matches the increments of a repository's logs, which a leader deletes once its head has them.
var incrementKey = regexp.MustCompile(`^tidemark/([a-z2-7]{12})/next/owners/[0-9]+/[A-Z2-7]{26}/[0-9]{20}$`)

// addDelete records a DELETE. Only a condemned layer may be named in one, so it counts even if the
// store never carried it out.
func (c *checker) addDelete(e *history.Event) {
	for _, key := range e.Keys {
		if scratchKey.MatchString(key) {
			continue
		}
		if match := incrementKey.FindStringSubmatch(key); match != nil && match[1] == c.Setting.Repository {
			if e.Node == history.Copy {
				c.fail(CopyDeletes, "a copy of the cluster sent the DELETE of %s at %s", id(key), e.Start)
			}
			continue
		}
		if !c.isLayerKey(key) {
			c.fail(OwnKeysOnly, "%s is not a layer of this repository, but its DELETE was sent at %s", id(key), e.Start)
			continue
		}
		l := c.layer(history.LayerOf(key))
		if e.Node == history.Copy {
			c.fail(CopyDeletes, "a copy of the cluster sent the DELETE of %s at %s", id(l.ID), e.Start)
		}
		c.checkPastLayer(l.ID, "its DELETE was sent", e)
		l.deleteSent = min(l.deleteSent, e.Start)
		l.sawGone(span{e.Start, e.Start, e.Op, "sent to the store"})
	}
	for _, key := range e.Confirmed {
		if scratchKey.MatchString(key) {
			continue
		}
		l := c.layer(history.LayerOf(key))
		l.deleted = min(l.deleted, e.End)
	}
}

func (c *checker) isLayerKey(key string) bool {
	return strings.HasPrefix(key, "layers/"+c.Setting.Repository+"/") && !c.decoys[key]
}

func (c *checker) finishLayers() {
	for _, l := range slices.Backward(c.made) {
		if l.parent != nil {
			l.parent.need(l.needed)
		}
	}
	for _, l := range c.made {
		l.chainPutSent = l.putSent
		l.chainPut = l.put
		if p := l.parent; p != nil {
			l.chainPutSent = max(l.putSent, p.chainPutSent)
			l.chainPut = max(l.put, p.chainPut)
			if shardOf(l.ID) != shardOf(p.ID) {
				c.Linked++
			}
		}
		c.finishLayer(l)
	}
	c.Layers += len(c.made)
}

func (c *checker) finishLayer(l *layer) {
	// A condemned layer never becomes usable again. So any evidence that it was condemned is a
	// violation if the layer is needed at a later time, even by a reference that is granted later.
	// This is the whole check of its last stage.
	if l.lost.end < l.needed.until {
		c.fail(l.needed.rule, "layer %s is needed by %s until %s, but %s (%s) showed it gone at %s",
			id(l.ID), id(l.needed.by), l.needed.until, l.lost.op, l.lost.result, l.lost.end)
	}
	l.life.allow(middle, l.chainPutSent)
	c.linearize(layerKind, l.ID, &l.life)
	for _, u := range l.unsealable {
		if l.chainPut < u.start && u.end < l.needed.until {
			c.fail(RightAnswer, "%s at %s called %s not sealed, but its chain was uploaded by %s", u.op, u.start, id(l.ID), l.chainPut)
		}
	}
	if !c.Setting.StoreWatched {
		return
	}
	if p := l.parent; p != nil && p.deleteSent < l.deleted {
		c.fail(LeavesFirst, "the DELETE of %s was sent at %s, but that of its child %s was not confirmed until %s",
			id(p.ID), p.deleteSent, id(l.ID), l.deleted)
	}
	if l.calledDeleted < l.deleted {
		c.fail(LeavesFirst, "layer %s was called deleted at %s, but the store did not confirm that until %s", id(l.ID), l.calledDeleted, l.deleted)
	}
}

func shardOf(name string) string {
	shard, _, _ := strings.Cut(name, "-")
	return shard
}
