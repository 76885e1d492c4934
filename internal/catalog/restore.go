package catalog

import (
	"errors"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// A backup has each shard from a moment of its own, and the bucket is later than
// all of them. So a restored shard grants nothing and deletes nothing until it is
// settled (I12): what has lost its bytes or its parent is dropped, every link has
// pinned its parent afresh, and every name has stamped its snapshot. Dropping a
// row deletes no object. journal/backup.md has the cases.

const restoredPause = "restored from a backup; run tidemark fsck, and then gc resume --restored"

// These say why a restored shard will not do something yet.
var (
	ErrUnsettled = errors.New("the catalog was restored from a backup and is not settled; an operator must run tidemark fsck")
	ErrRestored  = errors.New("the catalog was restored from a backup; read docs/operations.md, and use gc resume --restored")
)

// MaxGeneration is how often a repository can be restored. Each time, serials
// start above all that the catalogs before can have issued (I4).
const (
	MaxGeneration   = 90
	generationShift = 55
)

type phase uint8

const (
	imported phase = iota + 1
	walked         // every sealed layer has been looked for in the bucket
	settled        // it grants, and waits for the operator to let it delete
)

// Restore is the part of the state that only a restored repository has.
type Restore struct {
	// Changes counts what settling has changed, and the others what it has dropped.
	Changes                         int64
	Layers, Snapshots, Holds, Names int64

	generation int
	phase      phase  // 0 once deletion has been resumed
	before     uint64 // the serials in the backup are below this
}

func (r *Restore) fields(c *codec) {
	number(c, &r.generation)
	number(c, &r.phase)
	number(c, &r.before)
	for _, count := range []*int64{&r.Changes, &r.Layers, &r.Snapshots, &r.Holds, &r.Names} {
		number(c, count)
	}
}

// Unsettled reports whether the shard may still disagree with others, or with the bucket.
func (r Restore) Unsettled() bool { return r.phase == imported || r.phase == walked }

// Walked reports whether the rows have been compared with the bucket.
func (r Restore) Walked() bool { return r.phase != imported }

// Walked notes that ReportLost has been told of every missing object.
func (tx *Tx) Walked() {
	if r := &tx.State.Restore; r.phase == imported {
		r.phase = walked
	}
}

// FinishSettling lets the shard grant, unless it has changed since the caller
// saw a whole round of passes change nothing anywhere.
func (tx *Tx) FinishSettling(changes int64) {
	if r := &tx.State.Restore; r.phase == walked && r.Changes == changes {
		r.phase = settled
	}
}

// AcceptRestore returns why the collector may not be resumed, if it may not.
func (tx *Tx) AcceptRestore(accepted bool) error {
	r := &tx.State.Restore
	if r.Unsettled() {
		return ErrUnsettled
	} else if r.phase == settled && !accepted {
		return ErrRestored
	}
	r.phase = 0
	return nil
}

// A pass goes through these. A parent's serial is below its children's, so one
// pass drops all that rests on a lost layer within the shard.
var mended = []byte{tableLinkTo, tableKeeper, tableHold, tableName}

// A MendPage says where a pass has got to, and what it must ask other shards.
// The zero value starts a pass.
type MendPage struct {
	Links []LinkPin
	Names []Name
	Lost  []ids.Snapshot
	Done  bool

	table int
	after key
}

// Mend settles up to limit rows that follow a page.
func (tx *Tx) Mend(last MendPage, limit int) MendPage {
	if !tx.State.Restore.Unsettled() {
		return MendPage{Done: true}
	}
	page, table := MendPage{table: last.table}, mended[last.table]
	var keys []key
	tx.scan(append(in(table), last.after...), in(table).end(), limit, func(k key, _ []byte) {
		keys = append(keys, slices.Clone(k))
	})
	var usable map[uint64]bool
	if table == tableKeeper && len(keys) > 0 {
		usable = tx.usableIn(keys[0].serialAt(1), keys[len(keys)-1].serialAt(1))
	}
	for _, k := range keys {
		switch table {
		case tableLinkTo:
			var link pointer
			tx.get(k, &link)
			tx.mendLink(link.to, &page)
		case tableKeeper:
			if serial := k.lastSerial(); usable[k.serialAt(1)] {
				continue
			} else if k[1+8] == byHead {
				tx.mendSnapshot(ids.Snapshot{Shard: tx.shard, Serial: serial}, &page)
			} else if child, found := tx.row(serial); found {
				tx.drop(child)
				delete(usable, serial)
			}
		case tableHold:
			tx.mendHold(ids.Hold{Shard: tx.shard, Holder: k.holderAt(1), Serial: k.lastSerial()})
		case tableName:
			name, _ := tx.Name(k.textAt(1))
			page.Names = append(page.Names, name)
		}
	}
	if len(keys) == limit {
		page.after = keys[limit-1][1:].tag(0)
	} else {
		page.table++
	}
	page.Done = page.table == len(mended)
	return page
}

// usableIn finds the usable layers and links in a range. Reading them in order
// is many times faster than looking up each one's parent.
func (v *View) usableIn(first, last uint64) map[uint64]bool {
	usable := map[uint64]bool{}
	v.scan(layerKey(first), layerKey(last).end(), math.MaxInt, func(k key, data []byte) {
		if len(data) > 0 && LayerState(data[0]).usable() {
			usable[k.lastSerial()] = true
		}
	})
	return usable
}

func (tx *Tx) mendLink(serial uint64, page *MendPage) {
	switch l, _ := tx.row(serial); l.State {
	case Sealed:
		page.Links = append(page.Links, LinkPin{l.Parent, l.token})
	case Open: // its request died with the old cluster
		tx.condemn(l)
	}
}

// drop takes a layer out of its family. If it has an object, that is now a stray.
func (tx *Tx) drop(l Layer) {
	if l.keeps != 0 {
		tx.remove(childKey(l.keeps, l.ID.Serial))
		tx.propose(l.keeps, reason{cause: restored})
	}
	if l.State == Condemned {
		l.stray = true // it is in the delete queue already
	} else {
		l.State, l.above, l.end = Deleted, "", &end{reason{cause: restored}, tx.env.Now}
		tx.bury(tombstones{layers: []uint64{l.ID.Serial}})
	}
	tx.putLayer(l)
	n, r := &tx.State.Counts, &tx.State.Restore
	n.Layers, n.Bytes = n.Layers-1, n.Bytes-l.Spec.Size
	r.Layers, r.Changes = r.Layers+1, r.Changes+1
}

func (tx *Tx) mendSnapshot(id ids.Snapshot, page *MendPage) {
	s, err := tx.Snapshot(id)
	if err != nil {
		return
	}
	if _, err := tx.usable(s.Head); err != nil {
		tx.DeleteSnapshot(id, math.MaxUint64)
		page.Lost = append(page.Lost, id)
		tx.State.Restore.Snapshots++
		tx.State.Restore.Changes++
	}
}

// mendHold also releases every link's hold that was in the backup, because its
// link may be in no backup. Those that are will pin again.
func (tx *Tx) mendHold(id ids.Hold) {
	h, r := Hold{ID: id}, &tx.State.Restore
	tx.get(holdKey(id), &h)
	if _, err := tx.usable(h.Layer); err != nil || id.Holder == linkHolder && id.Serial < r.before {
		tx.release(id, reason{cause: restored})
		if r.Changes++; id.Holder != linkHolder {
			r.Holds++
		}
	}
}

// Relink takes the news that a live link has no hold. If its parent can be pinned,
// it gets a new token for the next pass. If not, it dies, and its children with it.
func (tx *Tx) Relink(pin LinkPin, parentGone bool) {
	link, found := tx.linkTo(pin.Parent)
	if !found || link.token != pin.Token || !tx.State.Restore.Unsettled() {
		return
	}
	if tx.State.Restore.Changes++; parentGone {
		tx.condemn(link)
		return
	}
	_ = tx.pinAfresh(link) // in the next pass
}

// Unname removes a name whose snapshot is not in the restored catalog (I11).
func (tx *Tx) Unname(lost Name) {
	if now, _ := tx.Name(lost.Name); now == lost {
		tx.remove(nameKey(lost.Name))
		tx.remove(namedKey(lost.Snapshot).text(lost.Name))
		tx.State.Restore.Names++
		tx.State.Restore.Changes++
	}
}
