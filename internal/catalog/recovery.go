package catalog

import (
	"errors"

	"github.com/tidemark/tidemark/internal/ids"
)

// A restore, a forced start or the loss of a majority's disks takes a shard back in
// time, and leaves the bucket and the other shards where they were. So it grants
// nothing until it is settled, and deletes nothing until an operator says so (I12).
// This file has the phases, and mend.go the work.

const (
	restoredPause  = "restored from a backup; run tidemark fsck, and then gc resume --restored"
	forcedPause    = "alarm: the shard was forced to start or lost a majority of its disks, and may have forgotten holds and snapshots"
	takenOverPause = "alarm: the shard took the bucket over from another history, and lacks that history's holds and snapshots"
	forgottenPause = "alarm: the shard has lost commits, as on old disks or an old copy of the database, and may have forgotten holds and snapshots"
	acceptedPause  = "an operator accepted the loss of layers; run tidemark fsck, and then gc resume"
)

// These say why a shard that has gone back in time will not do something yet.
var (
	ErrSettling = errors.New("the shard has gone back in time and is settling, which needs the bucket and every other shard; tidemark fsck waits for that")
	ErrRestored = errors.New("the catalog was restored from a backup; read docs/operations.md, and use gc resume --restored")
)

type phase uint8

const (
	unwalked phase = iota + 1
	walked         // every sealed layer has been looked for in the bucket
	settled        // it grants, and waits for the operator to let it delete
)

// Recovery is the part of the state that is zero until some shard has gone back in time.
type Recovery struct {
	// Stamp is new after each change that settling makes. It is a serial,
	// because a count would repeat itself after another forced start.
	Stamp uint64
	// These count what was dropped.
	Layers, Snapshots, Holds, Names int64
	// Restored says that a restore is among the causes, which the resume must acknowledge.
	Restored bool

	phase  phase  // 0 once deletion has been resumed
	before uint64 // the serials from before the shard went back are below this
}

func (r *Recovery) fields(c *codec) {
	c.flags(&r.Restored)
	number(c, &r.phase)
	number(c, &r.before)
	number(c, &r.Stamp)
	for _, count := range []*int64{&r.Layers, &r.Snapshots, &r.Holds, &r.Names} {
		number(c, count)
	}
}

// GoneBack reports whether any shard ever has, so that links and holders may be forgotten.
func (r Recovery) GoneBack() bool { return r.Stamp != 0 }

// Unsettled reports whether the shard may still disagree with others, or with the bucket.
func (r Recovery) Unsettled() bool { return r.phase == unwalked || r.phase == walked }

// Walked reports whether the rows have been compared with the bucket.
func (r Recovery) Walked() bool { return r.phase != unwalked }

// UnderWay reports whether the operator has yet to resume.
func (r Recovery) UnderWay() bool { return r.phase != 0 }

// Err says why the shard is unsettled, if it is.
func (r Recovery) Err() error {
	if r.Unsettled() {
		return ErrSettling
	}
	return nil
}

// EnterEra takes the shard back in time, once for each of the engine's eras. Their
// count outlives any crash, so whichever arbiter first commits does it.
func (tx *Tx) EnterEra(era uint64) {
	if k := in(tableEra).serial(era); era != 0 && !tx.has(k) {
		tx.mark(k)
		tx.goBack(forcedPause)
	}
}

// goBack begins a recovery, or begins it again.
func (tx *Tx) goBack(pause string) {
	s := tx.State
	s.doubtHistory()
	s.Ownership.endSearch() // a recovery does more
	tx.unsettle(unwalked, pause)
	s.Recovery.before = s.NextSerial()
	s.Reconcile.After = 0
	// A silent holder may have been fenced since, and its host be running again.
	for _, w := range tx.AllWatched() {
		tx.remove(watchedKey(w.Number))
	}
}

// unsettle stops grants and deletion.
func (tx *Tx) unsettle(p phase, pause string) {
	s := tx.State
	s.Recovery.phase = p
	tx.restamp()
	s.addPause(pause)
}

func (tx *Tx) restamp() { tx.State.Recovery.Stamp = tx.newSerial() }

// MayWalk reports whether a recovering shard may look for its layers. It must have
// written its record first, or the history before it could still be deleting (I15).
func (s *State) MayWalk() bool { return s.Serving() == nil && !s.Ownership.Waiting }

// NoteGoingBack takes the news that some shard has gone back in time.
func (tx *Tx) NoteGoingBack() {
	if !tx.State.Recovery.GoneBack() {
		tx.restamp()
	}
}

// NoteLostCommits takes the news that the search after a cold start has found a trace of
// commits that the record never named. Deletion waits for an operator, as after a recovery.
// Those commits could delete nothing, so the shard has no layers to look for and grants on.
func (tx *Tx) NoteLostCommits() {
	if !tx.State.Recovery.UnderWay() {
		tx.unsettle(settled, forgottenPause)
	}
}

// NoteBrokenLink takes the news that another shard has a live link to a parent here which
// is not whole. A link is live only once its parent is sealed, so a parent that is open
// or was never issued shows that this shard has lost commits. Anything else is the loss
// of another shard: of the link's, which has a link back that it had released, or of one above.
func (tx *Tx) NoteBrokenLink(parent ids.Layer) {
	l, found := tx.row(parent.Serial)
	if found && l.State == Open || !tx.wasIssued(parent.Serial) {
		tx.NoteLostCommits()
	}
}

// Walked notes that ReportMissing has been told of every missing object.
func (tx *Tx) Walked() {
	if r := &tx.State.Recovery; r.phase == unwalked && tx.State.MayWalk() {
		r.phase = walked
		tx.restamp()
	}
}

// FinishSettling lets the shard grant, unless it has changed since the caller
// saw a whole round of passes change nothing anywhere.
func (tx *Tx) FinishSettling(stamp uint64) {
	if r := &tx.State.Recovery; r.phase == walked && r.Stamp == stamp {
		r.phase = settled
	}
}

// EndRecovery returns why the collector may not be resumed, if it may not.
func (tx *Tx) EndRecovery(restoreAccepted bool) error {
	r := &tx.State.Recovery
	if r.Unsettled() {
		return r.Err()
	} else if r.Restored && !restoreAccepted {
		return ErrRestored
	}
	*r = Recovery{Stamp: r.Stamp}
	return nil
}

// A LinkHold is the hold of another shard's link.
type LinkHold struct {
	LinkPin
	ID ids.Hold
}

// LinkHolds lists them, oldest first.
func (v *View) LinkHolds(after uint64, limit int) (found []LinkHold) {
	for _, h := range v.Holds(linkHolder, after, limit) {
		found = append(found, LinkHold{LinkPin{h.Layer, h.Token}, h.ID})
	}
	return found
}

// PresentPin says what has become of a pin that this shard once made. It returns the
// pin of the shard's link to that parent, with no token if there is no link. It
// returns the pin itself if the hold must stay: while a dying link waits for its
// children's deletion, and while the shard is paused, because a VM may then still be
// reading a child that it has forgotten.
//
// Any other answer releases the hold, so it counts as a deletion (I15).
func (tx *Tx) PresentPin(old LinkPin) LinkPin {
	if tx.State.WhyPaused() != "" || tx.count(dyingToKey(old.Parent), 1) > 0 {
		return old
	}
	present, _ := tx.LinkTo(old.Parent)
	return present
}

// NewPlace returns a place that only a later write of the record can cover.
func (tx *Tx) NewPlace() uint64 { return tx.newSerial() }

// Supersede releases a link's hold if its shard has no such link, or if the link
// has a hold under another token. Nothing else would ever release it (I10).
func (tx *Tx) Supersede(old LinkHold, present LinkPin) {
	if present.Token == old.Token {
		return
	}
	if present.Token != (ids.Token{}) {
		if hold, err := tx.PinForLink(present); err != nil || hold.Released || hold.ID == old.ID {
			return
		}
	}
	tx.ReleaseLink(old.ID, 0)
}

// Holding lists the holders that have holds here.
func (v *View) Holding(after uint32, limit int) (holders []uint32) {
	for len(holders) < limit && v.scan(in(tableHold).holder(after).end(), in(tableHold).end(), 1, func(k key, _ []byte) {
		after = k.holderAt(1)
	}) > 0 {
		holders = append(holders, after)
	}
	return holders
}
