package catalog

import "github.com/tidemark/tidemark/internal/catalog/schema"

// A fork or a pin that needs a new link waits for the bucket. So the link to a popular template is not condemned as soon
// as its last reference has gone. That only keeps more than is needed, so no invariant depends on it (journal/idle-links.md).

// linkLinger is for how many milliseconds such a link is kept. The template's layers are reclaimed that much later.
const linkLinger = 20_000

func idleLinkKey(serial uint64) schema.Key { return schema.Table(schema.TableIdleLink).Serial(serial) }

// isDue is true for a time in the future too, so that a clock that was ahead keeps no link.
func isDue(idleSince schema.Pointer, now int64) bool {
	idleFor := now - int64(idleSince.To)
	return idleFor >= linkLinger || idleFor <= -linkLinger
}

// keepLingering marks a link as one to a popular template.
func (tx *Tx) keepLingering(link schema.Layer) {
	if !link.Lingers {
		link.Lingers = true
		tx.PutLayer(link)
	}
}

// letLinger reports whether a proposed row that has no reference stays for now. If so, IdleLinksDue will return it.
func (tx *Tx) letLinger(l schema.Layer, why schema.Reason) bool {
	if !l.Lingers {
		return false
	}
	if why.Cause == schema.CauseMarked { // No reference has ended, so its time does not begin again.
		return tx.Has(idleLinkKey(l.ID.Serial))
	}
	tx.PutRow(idleLinkKey(l.ID.Serial), &schema.Pointer{To: uint64(tx.Env.Now)})
	return true
}

// HasIdleLinks reports whether any link lingers.
func (c Committed) HasIdleLinks() bool { return c.Count(schema.Table(schema.TableIdleLink), 1) > 0 }

// IdleLinksDue reads up to limit lingering links after a serial, and returns those whose time is over. Next is 0 at the end.
func (c Committed) IdleLinksDue(after uint64, limit int, now int64) (due []uint64, next uint64) {
	read := c.Scan(idleLinkKey(after+1), schema.Table(schema.TableIdleLink).End(), limit, func(k schema.Key, data []byte) {
		var since schema.Pointer
		next = k.LastSerial()
		if c.DecodeRow(k, data, &since) && isDue(since, now) {
			due = append(due, next)
		}
	})
	if read < limit {
		return due, 0
	}
	return due, next
}

// LingerOn lets an idle link begin its time again, from when its parent was known to be a template in use.
func (tx *Tx) LingerOn(link uint64, since int64) {
	var idle schema.Pointer
	if found := tx.Get(idleLinkKey(link), &idle); found && isDue(idle, tx.Env.Now) {
		tx.PutRow(idleLinkKey(link), &schema.Pointer{To: uint64(since)})
	}
}

// EndLingering proposes such links again, unless they have been used meanwhile.
func (tx *Tx) EndLingering(links []uint64) {
	for _, serial := range links {
		var since schema.Pointer
		if found := tx.Get(idleLinkKey(serial), &since); found && isDue(since, tx.Env.Now) {
			tx.DeleteRow(idleLinkKey(serial))
			tx.ProposeRow(serial, schema.Reason{Cause: schema.CauseMarked}, tx.Env.Now)
		}
	}
}
