package checker

import (
	"time"

	"github.com/tidemark/tidemark/lab/torture/history"
)

// A thing is a hold, a snapshot or a holder.
type thing struct {
	history.Thing
	kind *kind
	life life
	// known is when a reply first showed it. A listing sent later must have it.
	known time.Duration
}

// A list is what one listing covers: a holder's holds, a namespace's
// snapshots, or a host's holders.
type list struct {
	kind  *kind
	owner string
}

func (c *checker) thing(kind *kind, name string) *thing {
	t := c.things[name]
	if t == nil {
		t = &thing{Thing: history.Thing{ID: name}, kind: kind, life: newLife(), known: never}
		c.things[name] = t
	}
	return t
}

// introduce notes that a reply described a thing.
func (c *checker) introduce(kind *kind, got history.Thing, e *history.Event) *thing {
	t := c.thing(kind, got.ID)
	got.Gone = false
	if t.known == never {
		c.checkUnused(got.ID, e)
		t.Thing = got
		in := list{kind, got.Owner}
		if c.current[in] == nil {
			c.current[in] = map[string]*thing{}
		}
		c.current[in][t.ID] = t
	} else if t.Thing != got {
		c.fail(UniqueIDs, "%s %s was %+v, and at %s %s returned it as %+v", kind.name, id(t.ID), t.Thing, e.End, e.Op, got)
	}
	t.known = min(t.known, e.End)
	return t
}

// sawThing notes that a reply described a thing and said whether it is gone.
func (c *checker) sawThing(kind *kind, got history.Thing, e *history.Event) {
	t := c.introduce(kind, got, e)
	switch {
	case kind == holderKind && got.Gone:
		t.life.see(middle, gone, spanOf(e))
	case kind == holderKind:
		t.life.see(fresh, middle, spanOf(e))
	case got.Gone:
		c.sawEnded(t, e)
	default:
		t.life.see(fresh, fresh, spanOf(e))
	}
}

func (c *checker) sawEnded(t *thing, e *history.Event) {
	t.life.see(gone, gone, spanOf(e))
	if t.kind != holderKind { // a fenced holder stays in its list
		delete(c.current[list{t.kind, t.Owner}], t.ID)
	}
}

func (c *checker) addRegistration(e *history.Event) {
	if e.Result != history.OK {
		c.unexpected(e, e.Name)
		return
	}
	boot := [2]string{e.Name, e.Boot}
	holder := e.Things[0].ID
	if earlier, ok := c.boots[boot]; ok && earlier != holder {
		c.fail(SameAnswer, "host %s, boot %s, was registered as %s and as %s", e.Name, e.Boot, id(earlier), id(holder))
	}
	c.boots[boot] = holder
	c.introduce(holderKind, history.Thing{ID: holder, Owner: e.Name, Token: e.Boot}, e)
}

// addEnding takes a release, a deletion or a fence.
func (c *checker) addEnding(e *history.Event, kind *kind, name string) {
	t := c.thing(kind, name)
	t.life.allow(gone, e.Start)
	if kind == holderKind {
		t.life.allow(middle, e.Start)
	}
	if e.Result == history.OK {
		c.sawEnded(t, e)
	} else {
		c.unexpected(e, name)
	}
}

func (c *checker) addGetSnapshot(e *history.Event) {
	switch {
	case e.Result == history.OK && len(e.Things) == 1 && e.Things[0].ID == e.Snapshot:
		c.sawThing(snapshotKind, e.Things[0], e)
		if !e.Things[0].Gone {
			c.checkChain(e.Things[0].Layer, e, e.Snapshot)
		}
	case e.Result == snapshotDeleted || e.Result == notFound:
		c.sawEnded(c.thing(snapshotKind, e.Snapshot), e)
	default:
		c.unexpected(e, e.Snapshot)
	}
}

// addListing takes a listing, whose pages need not come from one moment. What
// it has was there at some time during it, and what it lacks was not.
func (c *checker) addListing(e *history.Event, in list) {
	if e.Result != history.OK {
		c.unexpected(e, in.owner)
		return
	}
	listed := map[string]bool{}
	for _, got := range e.Things {
		if listed[got.ID] || got.Owner != in.owner {
			c.fail(RightAnswer, "%s of %s at %s has %s twice, or should not have it", e.Op, in.owner, e.End, id(got.ID))
		}
		listed[got.ID] = true
		c.sawThing(in.kind, got, e)
	}
	for _, t := range c.current[in] {
		switch {
		case listed[t.ID] || t.known >= e.Start:
		case in.kind == holderKind:
			c.fail(RightAnswer, "ListHolders of %s at %s lacks %s", in.owner, e.End, id(t.ID))
		default:
			c.sawEnded(t, e)
		}
	}
	if e.Settled && in.kind == holdKind {
		c.settled = append(c.settled, *e)
	}
}

// finishThing checks a thing against the request that made it, and makes it
// protect its layer until the first moment at which it may have ended.
func (c *checker) finishThing(t *thing) {
	defer c.linearize(t.kind, t.ID, &t.life)
	if t.kind == holderKind || t.known == never {
		return
	}
	r := c.requests[t.Token]
	if r == nil {
		c.fail(RightAnswer, "%s %s exists, but nobody sent its token %s", t.kind.name, id(t.ID), id(t.Token))
		return
	}
	if how := c.disagreement(r, t); how != "" {
		c.fail(SameAnswer, "%s %s is %+v, but its request %s %s", t.kind.name, id(t.ID), t.Thing, id(t.Token), how)
	}
	r.made = t
	if r.expired != nil { // a record outlives what it made
		t.life.see(gone, gone, *r.expired)
	}
	rule := Saved
	if t.kind == holdKind {
		rule = Held
		if holder := c.things[t.Owner]; holder != nil {
			t.life.allow(gone, holder.life.allowed[gone])
		}
	}
	c.layer(t.Layer).need(need{max(t.life.allowed[gone], r.outcome.start), rule, t.ID})
}
