package sim

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A salvageChecker works out what a salvage promises, from the rows as they were before it. Each reference whose chain
// is whole goes to a new oracle. Each of the others must stay, and get no pin, until the operator accepts its loss.
type salvageChecker struct {
	w      *world
	chosen []*schema.View
	fences []uint32 // that any shard has had

	broken []string
	names  []schema.Name // whose snapshots exist
}

func newSalvageChecker(w *world, found []*salvagedRows) *salvageChecker {
	c := &salvageChecker{w: w}
	for id, rows := range found {
		c.chosen = append(c.chosen, rows.chosen.view(ids.Shard(id)))
		c.fences = slices.Concat(c.fences, c.chosen[id].Fenced(0, maxSteps), rows.newest.view(ids.Shard(id)).Fenced(0, maxSteps))
	}
	old := w.oracle
	w.oracle = newOracle(w)
	w.oracle.sawFuture, w.oracle.misled = old.sawFuture, old.misled
	w.template, w.linkHolds, w.bucket.stuck = nil, nil, nil
	w.ownershipChecker.salvaged, w.ownershipChecker.awaitsResume = true, true
	for _, v := range c.chosen {
		c.readReferences(v)
	}
	for _, name := range names.List(c.chosen[0], ids.Snapshot{}, "", "", maxSteps) {
		_, gone := c.chosen[name.Snapshot.Shard].Snapshot(name.Snapshot)
		w.reachIf(gone != nil, nameDangled)
		if gone == nil {
			c.names = append(c.names, name)
		}
	}
	return c
}

func (c *salvageChecker) readReferences(v *schema.View) {
	for _, key := range keysOf(v, schema.TableSnapshot) {
		if s, gone := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: key.LastSerial()}); gone == nil {
			c.noteReference(s.ID.String(), s.Head, nil)
		}
	}
	for _, hold := range allHolds(v) {
		if hold.ID.Holder != schema.LinkHolder && !slices.Contains(c.fences, hold.ID.Holder) {
			c.noteReference(hold.ID.String(), hold.Head(), &holder{})
		}
	}
	c.w.reachIf(slices.ContainsFunc(c.fences, func(n uint32) bool { return !slices.Contains(v.Fenced(0, maxSteps), n) }), fenceLost)
}

func (c *salvageChecker) noteReference(name string, head ids.Layer, h *holder) {
	w := c.w
	hadEnded := w.ownershipChecker.endAsked[name]
	w.ownershipChecker.endAsked[name] = false
	// A hold on a link needs its head's seal, as a child on another shard does.
	if l := c.wholeLayer(head); l != nil && (head.Shard == shardOf(name) || l.sealed != 0) {
		w.oracle.newRef(name, l, h)
		w.reachIf(hadEnded, returnedWhole)
	} else {
		c.broken = append(c.broken, name)
		w.ownershipChecker.endAsked[name] = w.ownershipChecker.givenUp[name] // These rows may be in the middle of dropping it.
	}
}

// wholeLayer tells the oracle of a layer and its ancestors. It returns nil if one of them is lost.
func (c *salvageChecker) wholeLayer(id ids.Layer) *layer {
	w := c.w
	if known := w.oracle.byID[id]; known != nil {
		return known
	}
	row, gone := c.chosen[id.Shard].Layer(id)
	if gone != nil || !row.State.Usable() {
		w.reach(chainLost)
		return nil
	}
	if row.State == schema.Sealed && !w.bucket.intact(id) {
		w.reach(objectLost)
		return nil
	}
	var parent *layer
	if row.Parent.Serial != 0 {
		parent = c.wholeLayer(row.Parent)
		if parent == nil {
			return nil
		}
		if parent.id.Shard != id.Shard && parent.sealed == 0 {
			w.reach(sealLost)
			return nil
		}
		w.reachIf(parent.id.Shard != id.Shard, linkSalvaged)
	}
	l := w.oracle.newLayer(id.String(), &api.LayerSpec{Kind: row.Spec.Kind, Size: row.Spec.Size, Sha256: fmt.Sprintf("%x", row.Spec.SHA256)}, parent)
	if row.State == schema.Sealed {
		w.note(&l.sealed)
	}
	return l
}

// checkRows requires that every shard has every fence, and that exactly the names of existing snapshots are left.
func (c *salvageChecker) checkRows() {
	w := c.w
	for _, shard := range w.shards {
		fenced := shard.ledger.view(shard.id).Fenced(0, maxSteps)
		if i := slices.IndexFunc(c.fences, func(n uint32) bool { return !slices.Contains(fenced, n) }); i >= 0 {
			w.breach("fence lost: shard %d does not refuse holder number %d", shard.id, c.fences[i])
		}
	}
	left := c.presentNames()
	if !slices.EqualFunc(left, c.names, func(a, b schema.Name) bool { return a.Name == b.Name && a.Snapshot == b.Snapshot }) {
		w.breach("wrong name: a salvage has left %v, and not %v", left, c.names)
	}
}

func (c *salvageChecker) presentNames() []schema.Name {
	return names.List(c.w.shards[0].ledger.view(0), ids.Snapshot{}, "", "", maxSteps)
}

// checkAnswers pins every snapshot, and tries to delete those that have names.
func (c *salvageChecker) checkAnswers() {
	w := c.w
	var calls []clientCall
	for _, r := range w.oracle.refs {
		if r.holder == nil {
			calls = append(calls, w.newRequest(request{verb: pin, layer: r.layer, snapshot: r, holder: w.anyHolder()}).clientCall(w))
		}
	}
	for _, name := range c.broken {
		if _, err := ids.ParseSnapshot(name); err == nil {
			calls = append(calls, c.pinBroken(name))
		}
	}
	for _, name := range c.names {
		calls = append(calls, c.deleteNamed(name))
	}
	w.retryUntilAnswered(calls...)
}

func (c *salvageChecker) pinBroken(snapshot string) clientCall {
	w := c.w
	req := &api.PinRequest{Token: w.newToken().String(), Holder: w.anyHolder().name, Target: &api.PinRequest_Snapshot{Snapshot: snapshot}}
	return clientCall{shardOf(snapshot), saying("Pin %s", snapshot), func(n *node, _ moment) error {
		if _, err := n.Pin(context.Background(), req); err == nil {
			w.breach("granted broken: %s is pinned, and lacks a layer", snapshot)
		}
		return nil
	}}
}

func (c *salvageChecker) deleteNamed(name schema.Name) clientCall {
	return clientCall{name.Snapshot.Shard, saying("the end of %v", name.Snapshot), func(n *node, _ moment) error {
		_, err := n.DeleteSnapshot(context.Background(), &api.DeleteSnapshotRequest{Snapshot: name.Snapshot.String()})
		if err == nil {
			c.w.breach("dangling name: %s points to %v, which is deleted", name.Name, name.Snapshot)
		}
		return err
	}}
}

// acceptAndResume is an operator who gives up all that is missing or unaccounted for. Exactly the broken references must go.
func (c *salvageChecker) acceptAndResume() {
	w := c.w
	for _, name := range c.broken {
		w.ownershipChecker.endAsked[name] = true
		w.ownershipChecker.givenUp[name] = true
	}
	w.eventually(func() string {
		if hadFindings := w.acceptAll(); hadFindings {
			return "no progress: the missing layers have not been given up"
		}
		return ""
	})
	w.ownershipChecker.awaitsResume = false
	w.eventually(func() string {
		w.acceptAll()
		w.onEachShard(w.resumeSalvaged)
		return w.needsOperator()
	})
	w.eventually(func() string {
		w.acceptAll()
		if i := slices.IndexFunc(w.bucket.objects.Items(), func(o object) bool { return w.oracle.byID[o.ID] == nil }); i >= 0 {
			return fmt.Sprintf("leak: %v was given up, and is not deleted", w.bucket.objects.Items()[i].ID)
		}
		return ""
	})
	w.eventually(c.findBrokenHold)
	left := c.presentNames()
	for _, name := range c.names {
		isLeft := slices.ContainsFunc(left, func(n schema.Name) bool { return n.Name == name.Name })
		if isLeft == slices.Contains(c.broken, name.Snapshot.String()) {
			w.breach("wrong name: %s pointed to %v, and %v are left after the acceptance", name.Name, name.Snapshot, left)
		}
	}
	w.eventually(c.removeNames)
}

// findBrokenHold requires that a hold which the oracle does not guard has ended, so that its holder is told.
func (c *salvageChecker) findBrokenHold() (problem string) {
	c.w.acceptAll()
	for _, shard := range c.w.shards {
		for _, hold := range allHolds(shard.ledger.view(shard.id)) {
			if slices.Contains(c.broken, hold.ID.String()) {
				return fmt.Sprintf("no progress: hold %v lacks a layer or its seal, and has not been given up", hold.ID)
			}
		}
	}
	return ""
}

// removeNames spares the new oracle the names that it has never seen set.
func (c *salvageChecker) removeNames() (problem string) {
	for _, name := range c.presentNames() {
		problem = "no progress: " + name.Name + " cannot be removed"
		req := &api.SetNameRequest{Token: c.w.newToken().String(), Name: name.Name, Expected: new(name.Snapshot.String())}
		c.w.once(settingSlowClocks(clientCall{0, saying("the removal of %s", name.Name), func(n *node, _ moment) error {
			_, err := n.SetName(context.Background(), req)
			return err
		}}))
	}
	return problem
}
