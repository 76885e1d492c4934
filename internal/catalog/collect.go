package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// Collecting a layer takes four steps. It is proposed, here or by the full mark. Condemn
// checks that it has no reference. After a recount, Doomed hands it to the store, which deletes its objects.
// Confirm records that they are gone.

// referenceDropped is the incremental mark: a layer is proposed in the decision that
// drops a reference to it.
func (tx *Tx) referenceDropped(serial uint64, why schema.Reason, since int64) {
	if !tx.Env.FullMarkOnly {
		tx.ProposeRow(serial, why, since)
	}
}

// ProposeRow queues a layer or link for Condemn to look at, and returns its place in the queue. A
// proposal may be out of date or simply wrong.
func (tx *Tx) ProposeRow(serial uint64, why schema.Reason, since int64) (place uint64) {
	return tx.Enqueue(schema.TableProposed, serial, why, since)
}

// A Proposal is a layer or link that may be garbage.
type Proposal struct {
	entry schema.QueueEntry
	keep  bool
}

// Place returns where the proposal is in its queue.
func (p Proposal) Place() uint64 { return p.entry.Place }

// Proposals reads the queue of proposals. It notes those that still have a reference, so that
// Condemn need not read them. That shortcut can only keep a layer, and the end of that reference
// will propose the layer again.
func (c Committed) Proposals(span schema.Span, limit int) []Proposal {
	entries := c.Queue(schema.TableProposed, span, limit)
	c.Prefetch(referencesOf(entries))
	var proposals []Proposal
	for _, q := range entries {
		proposals = append(proposals, Proposal{q, c.Referenced(q.Serial)})
	}
	return proposals
}

// Condemn checks again that each proposed layer has no reference, and condemns it in the same
// decision. So a grant that came before has protected the layer, and UsableLayer refuses one that
// comes after (I3, I5). While the collector is paused, or the shard has yet to replace its record
// after a cold start (I15), or some shard has no base yet (C3), Condemn does nothing, and returns false.
func (tx *Tx) Condemn(proposals []Proposal) bool {
	if tx.State.Mode.Starting() {
		return false
	}
	if tx.State.AwaitsBases() {
		return false
	}
	if tx.State.WhyPaused() != "" {
		return false
	}
	tx.Prefetch(rowsToCondemn(proposals))
	for _, p := range proposals {
		tx.DeleteRow(schema.Table(schema.TableProposed).Serial(p.entry.Place))
		if p.keep {
			continue
		}
		l, found := tx.LayerOrLink(p.entry.Serial)
		if found && l.State.Usable() && !tx.Referenced(p.entry.Serial) {
			if tx.letLinger(l, p.entry.Why) {
				continue
			}
			if tx.State.Spares(p.entry.Serial) {
				tx.PutRow(schema.Table(schema.TableSpared).Serial(p.entry.Serial), &p.entry)
				continue
			}
			// The next leader may still see a reference whose end is not committed. It might then pin
			// the layer, although a condemnation that was decided here could still come back (G10).
			if tx.ReferencesInFlux(p.entry.Serial) {
				tx.ProposeRow(p.entry.Serial, p.entry.Why, p.entry.Since)
				continue
			}
			l.End = &schema.End{Why: p.entry.Why}
			tx.CondemnRow(l, p.entry.Since)
		} else if l.End != nil && l.End.Why.Cause != schema.CauseDropped && p.entry.Why.Cause != schema.CauseMarked && p.entry.Why != l.End.Why {
			// An older proposal has already condemned the layer. This one has the true reason.
			l.End.Why = p.entry.Why
			tx.PutLayer(l)
		}
	}
	return true
}

// CondemnRow condemns a layer or link that its caller has found to be garbage, and queues it for
// deletion. It no longer keeps its parent, which is proposed in turn, so a whole dead chain is
// condemned quickly (I5). The parent still cannot be deleted before it (I7).
func (tx *Tx) CondemnRow(l schema.Layer, since int64) {
	l.State = schema.Condemned
	l.Ancestors = ""
	if l.IsLink {
		tx.DeleteRow(schema.LinkToKey(l.Parent))
		tx.PutKey(schema.DyingToKey(l.Parent).Serial(l.ID.Serial))
		tx.UnmarkMissing(l.Parent)
		tx.Enqueue(schema.TableDyingLink, l.ID.Serial, schema.Reason{}, since)
		tx.PutLayer(l)
		return
	}
	tx.UnmarkMissing(l.ID)
	place := tx.Enqueue(schema.TableCondemned, l.ID.Serial, schema.Reason{}, since)
	if !l.Orphan {
		l.End.Place = place
	}
	tx.PutLayer(l)
	if !l.Orphan && l.ParentRow != 0 {
		tx.DeleteReference(l.Reference())
		tx.PutReference(l.DyingReference())
		tx.ProposeRow(l.ParentRow, schema.Reason{Cause: schema.CauseChildDeleted, Serial: l.ID.Serial}, since)
	}
}

// A DoomedPage is a part of the delete queue.
type DoomedPage struct {
	Doomed []Doomed
	// Last is the place of the last entry that was read, or 0. Entries that wait
	// for their children are passed over; DoomedParents brings them back.
	Last uint64
	// Uncovered says that the next entry, whose place is Next, waits for a later Covered. If Next is set without it, that
	// entry waits for its recount.
	Uncovered bool
	Next      uint64
}

// Doomed reads the delete queue, and returns the layers that may be deleted now. Their children are
// gone, they are recounted, and their
// condemnation is covered, which means that this catalog has written its ownership records since (I5, I7, I15).
// It returns none while the collector is paused, or if a read fails.
func (c Committed) Doomed(proofs Proofs, span schema.Span, limit int) (page DoomedPage) {
	entries := c.Queue(schema.TableCondemned, span, 1)
	if len(entries) > 0 && proofs.allow(entries[0].Place) { // Most calls find that the first entry must still wait.
		entries = c.Queue(schema.TableCondemned, span, limit)
	}
	if len(entries) == 0 || c.paused() {
		return DoomedPage{}
	}
	for _, q := range entries {
		page.Uncovered = !proofs.Covers(q.Place)
		if page.Uncovered || !proofs.Reaches(q.Place) {
			page.Next = q.Place
			break
		}
		page.Last = q.Place
		if l, _ := c.LayerOrLink(q.Serial); c.deletable(l) && !proofs.Keeps(q.Serial) {
			page.Doomed = append(page.Doomed, doom(l, q))
		}
	}
	if c.Err() != nil {
		return DoomedPage{}
	}
	return page
}

// DoomedParents returns the parents that were waiting only for these deletions.
func (c Committed) DoomedParents(proofs Proofs, deleted []Doomed) []Doomed {
	if len(deleted) == 0 || c.paused() {
		return nil
	}
	var parents []Doomed
	for _, child := range deleted {
		if child.parent == 0 {
			continue
		}
		l, _ := c.LayerOrLink(child.parent)
		if l.End == nil || l.Orphan { // A link has no End.
			continue
		}
		recounted := proofs.Reaches(l.End.Place) && !proofs.Keeps(l.ID.Serial)
		if recounted && proofs.Covers(l.End.Place) && c.deletable(l) {
			parents = append(parents, doom(l, schema.QueueEntry{Place: l.End.Place, Serial: l.ID.Serial}))
		}
	}
	if c.Err() != nil {
		return nil
	}
	return parents
}

func (c Committed) paused() bool {
	state := c.State()
	return state.WhyPaused() != ""
}

// deletable reports whether a layer is condemned and all its children are deleted (I7). It goes
// by the row and not by the queue, which was read a moment earlier. A condemned layer can get no
// new child, so the answer cannot go out of date.
func (c Committed) deletable(l schema.Layer) bool {
	if l.State != schema.Condemned {
		return false
	}
	dropped := l.End != nil && l.End.Why.Cause == schema.CauseDropped
	if dropped && c.Count(schema.Table(schema.TableDyingAbroad).Serial(l.ID.Serial), 1) > 0 {
		return false
	}
	return c.CountReferences(l.ID.Serial, schema.ByDyingChild, 1) == 0
}

// Confirm records that the store has deleted these layers. Only now may their
// parents be deleted (I7).
func (tx *Tx) Confirm(gone []Doomed) {
	tx.Prefetch(layersOf(gone))
	var buried schema.Tombstones
	for _, d := range gone {
		l, found := tx.LayerOrLink(d.entry.Serial)
		queued := tx.Dequeue(schema.TableCondemned, d.entry)
		if !queued || !found || l.State != schema.Condemned {
			continue
		}
		if !l.Orphan {
			l.End.At = tx.Env.Now
			if l.ParentRow != 0 {
				tx.DeleteReference(l.DyingReference())
			}
			policy.UncountLayer(&tx.Tx, &l)
			tx.State.Counts.DeletedLayers++
			tx.State.Counts.DeletedBytes += policy.StoredBytes(&l)
		}
		l.State = schema.Deleted
		tx.PutLayer(l)
		buried.Layers = append(buried.Layers, d.entry.Serial)
	}
	if len(buried.Layers) > 0 {
		tx.PutTombstones(buried)
	}
}
