package catalog

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// A name always points to a snapshot that is not deleted (I11). Names live on
// shard 0 and snapshots anywhere, so naming and deleting each take three steps:
//
//	naming                            deleting a snapshot that has a ticket
//	0: issue a ticket                 S: read its ticket
//	S: stamp the snapshot with it     0: refuse if named, or void that ticket
//	0: set the name, unless voided    S: delete it, unless stamped since
//
// Whichever way they interleave, one sees the other. A snapshot that was never
// named has no ticket, and is deleted in one step without shard 0.

// A Name is a row of shard 0.
type Name struct {
	Name     string
	Snapshot ids.Snapshot
}

func (n *Name) fields(c *codec) { snapshotID(&n.Snapshot, c) }

func snapshotID(id *ids.Snapshot, c *codec) {
	number(c, &id.Shard)
	number(c, &id.Serial)
}

// A ticket is shard 0's leave to give a snapshot its first name.
type ticket struct {
	serial uint64
	born   int64 // the time in the token that asked for it
}

func (t *ticket) fields(c *codec) {
	number(c, &t.serial)
	number(c, &t.born)
}

// A Naming asks to point a name at To, or to remove it if To is zero.
type Naming struct {
	Request
	Name string
	To   ids.Snapshot
	From *ids.Snapshot // if set, what it must point to now; zero means nothing
}

// NeedStamp leaves a Naming undecided until its snapshot's shard has been asked.
type NeedStamp struct{ Ticket uint64 }

func (NeedStamp) Error() string { return "the snapshot's shard has yet to agree to the name" }

// Stamped is that shard's answer: the ticket, and Stamp's refusal or 0.
type Stamped struct {
	Ticket  uint64
	Refusal Refusal
}

// SetName returns what the name pointed to before, or zero. It runs on shard 0.
func (tx *Tx) SetName(req Naming, stamped Stamped) (ids.Snapshot, error) {
	rec, err := tx.once(req.Request, func() (record, error) {
		old, _ := tx.Name(req.Name)
		if req.From != nil && *req.From != old.Snapshot {
			return record{}, NameMoved
		}
		if req.To.Serial != 0 && old.Snapshot.Serial == 0 {
			if err := tx.withinQuota(oneName, tenants.OwnerOfName(req.Name)); err != nil {
				return record{}, err
			}
		}
		if req.To.Serial != 0 && !tx.named(req.To) {
			if err := tx.redeem(req, stamped); err != nil {
				return record{}, err
			}
		}
		if old.Snapshot.Serial != 0 {
			tx.removeName(old)
		}
		if req.To.Serial != 0 {
			tx.put(nameKey(req.Name), &Name{Snapshot: req.To})
			tx.mark(namedKey(req.To).text(req.Name))
			tx.Tenants().Charge(tenants.OwnerOfName(req.Name), oneName)
		}
		return record{outcome: renamed, shard: old.Snapshot.Shard, serial: old.Snapshot.Serial}, nil
	})
	return ids.Snapshot{Shard: rec.shard, Serial: rec.serial}, err
}

func (tx *Tx) removeName(n Name) {
	tx.remove(nameKey(n.Name))
	tx.remove(namedKey(n.Snapshot).text(n.Name))
	tx.Tenants().Charge(tenants.OwnerOfName(n.Name), oneName.Negated())
}

// redeem uses up the snapshot's ticket, if that is the one it was stamped with.
func (tx *Tx) redeem(req Naming, stamped Stamped) error {
	k := ticketKey(req.To)
	if stamped.Refusal != 0 {
		tx.remove(k)
		return stamped.Refusal
	}
	var t ticket
	if !tx.get(k, &t) {
		t = ticket{serial: tx.newSerial(), born: req.Token.UnixMilli()}
		tx.put(k, &t)
	}
	if stamped.Ticket != t.serial {
		return NeedStamp{t.serial}
	}
	tx.remove(k)
	return nil
}

// Stamp notes on a snapshot that it may get a name under this ticket.
func (tx *Tx) Stamp(id ids.Snapshot, ticket uint64) error {
	s, err := tx.Snapshot(id)
	if err == nil && ticket > s.ticket {
		s.ticket = ticket
		tx.put(snapshotKey(id.Serial), &s)
	}
	return err
}

// Clear makes sure that a snapshot has no name, and can get none under the
// tickets up to this one. It runs on shard 0.
func (tx *Tx) Clear(id ids.Snapshot, upTo uint64) error {
	if tx.named(id) {
		return SnapshotNamed
	}
	var t ticket
	if tx.get(ticketKey(id), &t) && t.serial <= upTo {
		tx.remove(ticketKey(id))
	}
	return nil
}

// ExpireTickets voids those of up to limit tickets whose requests have expired.
// Voiding is always safe, because a Naming then starts again.
func (tx *Tx) ExpireTickets(limit int) {
	var old []key
	tx.scan(in(tableTicket), in(tableTicket).end(), limit, func(k key, data []byte) {
		if t := (ticket{}); tx.decode(k, data, &t) && t.born < tx.State.Horizon {
			old = append(old, slices.Clone(k))
		}
	})
	for _, k := range old {
		tx.remove(k)
	}
}

// HasTickets reports whether ExpireTickets could have work.
func (v *View) HasTickets() bool { return v.count(in(tableTicket), 1) > 0 }

func (v *View) named(id ids.Snapshot) bool { return v.count(namedKey(id), 1) > 0 }

// Name reads a name.
func (v *View) Name(name string) (Name, error) {
	n := Name{Name: name}
	if !v.get(nameKey(name), &n) {
		return Name{}, UnknownName
	}
	return n, nil
}

// Names lists, in order, the names with a prefix that come after another. If
// of is not zero, they are only those of that snapshot.
func (v *View) Names(of ids.Snapshot, prefix, after string, limit int) (found []Name) {
	table := in(tableName)
	if of.Serial != 0 {
		table = namedKey(of)
	}
	under := func(text string) key { return append(slices.Clone(table), text...) }
	v.scan(under(max(prefix, after+"\x01")), under(prefix).end(), limit, func(k key, data []byte) {
		n := Name{Name: k.textAt(len(table)), Snapshot: of}
		if of.Serial == 0 {
			v.decode(k, data, &n)
		}
		found = append(found, n)
	})
	return found
}

func (v *View) auditName(k key, data []byte) string {
	n := Name{Name: k.textAt(1)}
	if !decode(data, &n) || !v.has(namedKey(n.Snapshot).text(n.Name)) {
		return fmt.Sprintf("the name %q does not keep its snapshot", n.Name)
	}
	return ""
}
