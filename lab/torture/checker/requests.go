package checker

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/lab/torture/history"
)

// The reasons of api/repository.proto.
const (
	tokenMismatch   = "token_mismatch"
	tokenExpired    = "token_expired"
	layerCondemned  = "layer_condemned"
	layerNotSealed  = "layer_not_sealed"
	chainTooDeep    = "chain_too_deep"
	holderFenced    = "holder_fenced"
	notFound        = "not_found"
	snapshotDeleted = "snapshot_deleted"
)

const maxDepth = 60

// expirySlack allows for the difference between the clock of the test and
// that of the node which started a shard's horizon.
const expirySlack = time.Second

// A request is all the attempts under one token.
type request struct {
	token, holder, namespace string
	snapshot, layer          string
	specs                    int

	// outcome runs from the first attempt to the first answer. A lost attempt
	// may be the one that took effect, and a later one only heard of it.
	outcome span
	// answer sums up the first outcome, for comparison with the retries'.
	answer string
	// made is the hold or snapshot that the request made, and leaf the last of its layers.
	made    *thing
	leaf    string
	expired *span
	life    life
}

func (c *checker) addAttempt(e *history.Event) {
	if e.Altered {
		if e.Answered() && e.Result != tokenMismatch && e.Result != tokenExpired {
			c.fail(SameAnswer, "token %s was used again for a different %s, which was answered %q", id(e.Token), e.Op, e.Result)
		}
		return
	}
	r := c.requests[e.Token]
	if r == nil {
		r = &request{token: e.Token, holder: e.Holder, namespace: e.Name, snapshot: e.Snapshot, layer: e.Layer,
			specs: len(e.Specs), outcome: span{start: never, end: never, op: e.Op}, life: newLife()}
		r.life.allow(gone, 0)
		c.requests[e.Token] = r
	}
	r.outcome.start = min(r.outcome.start, e.Start)
	switch {
	case !e.Answered():
	case e.Result == tokenExpired:
		c.addExpiry(r, e)
	default:
		c.addOutcome(r, e)
	}
}

func (c *checker) addExpiry(r *request, e *history.Event) {
	when := spanOf(e)
	r.life.see(gone, gone, when)
	if r.expired == nil || e.End < r.expired.end {
		r.expired = &when
	}
	// A UUIDv7 starts with 48 bits of Unix milliseconds.
	milli, _ := strconv.ParseInt(strings.ReplaceAll(e.Token, "-", "")[:12], 16, 64)
	age := c.Setting.Began.Add(e.End).Sub(time.UnixMilli(milli))
	if window := c.Setting.TokenWindow; window > 0 && age < window-expirySlack {
		c.fail(TokenWindow, "token %s had expired at %s, when it was only %s old; the window is %s", id(e.Token), e.End, age, window)
	}
}

func (c *checker) addOutcome(r *request, e *history.Event) {
	r.life.see(fresh, fresh, spanOf(e))
	r.outcome.end = min(r.outcome.end, e.End)
	c.LatestRetry = max(c.LatestRetry, e.Start-r.outcome.start)
	answer := summarize(e)
	first := r.answer == ""
	if first {
		r.answer = answer
		r.outcome.result = e.Result
	} else if answer != r.answer {
		c.fail(SameAnswer, "%s %s was answered %q, and at %s %q", e.Op, id(e.Token), r.answer, e.End, answer)
		return
	}
	if e.Result != history.OK {
		return
	}
	if len(e.Things) != 1 || e.Things[0].Token != e.Token {
		c.fail(RightAnswer, "%s %s returned %v, which is not what that token made", e.Op, id(e.Token), e.Things)
		return
	}
	got := e.Things[0]
	switch e.Op {
	case history.Publish:
		c.sawThing(snapshotKind, got, e)
	case history.AddLayers:
		if first {
			r.leaf = c.makeLayers(e)
		}
		for _, l := range e.Layers {
			c.sawLayer(l, e)
		}
		c.sawThing(holdKind, got, e)
	case history.Pin:
		c.sawThing(holdKind, got, e)
		if !got.Gone {
			c.checkChain(got.Layer, e, e.Token)
		} else if e.Chain != "" {
			c.fail(RightAnswer, "Pin %s returned a chain with a released hold", id(e.Token))
		}
	}
}

// summarize returns the part of an answer that a retry must repeat.
func summarize(e *history.Event) string {
	parts := []string{e.Result}
	for _, t := range e.Things {
		parts = append(parts, t.ID)
	}
	for _, l := range e.Layers {
		parts = append(parts, l.ID)
	}
	return strings.Join(parts, " ")
}

// finishRequest turns an outcome into sightings of the things that it names.
func (c *checker) finishRequest(r *request) {
	if r.expired != nil {
		c.linearize(tokenKind, r.token, &r.life)
	}
	if r.answer == "" {
		return
	}
	op := r.outcome.op
	result := r.outcome.result
	switch {
	case result == history.OK:
		c.finishGrant(r)
	case result == holderFenced:
		c.thing(holderKind, r.holder).life.see(middle, gone, r.outcome)
	case r.snapshot != "" && (result == snapshotDeleted || result == notFound):
		c.thing(snapshotKind, r.snapshot).life.see(gone, gone, r.outcome)
	case r.layer != "" && (result == layerCondemned || result == notFound):
		c.layer(r.layer).sawGone(r.outcome)
	case r.layer != "" && result == layerNotSealed && op == history.Pin:
		c.layer(r.layer).saw(fresh, fresh, r.outcome)
	case result == layerNotSealed && op == history.Publish:
		c.layer(r.layer).sawUnsealable(r.outcome)
	case result == chainTooDeep && op == history.AddLayers && c.depthOf(r.layer)+r.specs > maxDepth:
	default:
		c.fail(RightAnswer, "%s %s was refused with %q, which cannot be true of it", op, id(r.token), result)
	}
}

func (c *checker) finishGrant(r *request) {
	c.thing(holderKind, r.holder).life.see(fresh, middle, r.outcome)
	switch {
	case r.snapshot != "":
		c.thing(snapshotKind, r.snapshot).life.see(fresh, fresh, r.outcome)
	case r.outcome.op != history.AddLayers:
		c.layer(r.layer).saw(middle, middle, r.outcome)
	case r.layer != "":
		c.layer(r.layer).saw(fresh, middle, r.outcome)
	}
}

// disagreement says how a hold or snapshot differs from what the request asked for.
func (c *checker) disagreement(r *request, t *thing) string {
	kind := holdKind
	owner := r.holder
	layer := r.layer
	switch {
	case r.outcome.op == history.Publish:
		kind = snapshotKind
		owner = r.namespace
	case r.outcome.op == history.AddLayers && r.leaf == "":
		layer = t.Layer // only a listing has shown it
	case r.outcome.op == history.AddLayers:
		layer = r.leaf
	case r.snapshot != "":
		layer = c.thing(snapshotKind, r.snapshot).Layer
	}
	switch {
	case r.answer != "" && r.outcome.result != history.OK:
		return fmt.Sprintf("was refused with %q", r.outcome.result)
	case r.made != nil:
		return "also made " + r.made.ID
	case t.kind != kind || t.Owner != owner || t.Layer != layer:
		return fmt.Sprintf("asked for a %s of %s for %s", kind.name, layer, owner)
	}
	return ""
}
