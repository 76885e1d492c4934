package catalog

import (
	"errors"

	"github.com/tidemark/tidemark/internal/ids"
)

// A restore or a forced start takes a shard back in time, and leaves the bucket
// and the other shards where they were. So it grants nothing and deletes nothing
// until it is settled (I12). This file has the phases, and mend.go the work.

const (
	restoredPause = "restored from a backup; run tidemark fsck, and then gc resume --restored"
	forcedPause   = "alarm: the shard was forced to start, and may have forgotten holds and snapshots"
	orphanedPause = "alarm: layers have lost their parent, on a shard that was forced to start or restored"
)

// These say why a shard that has gone back in time will not do something yet.
var (
	ErrUnsettled = errors.New("the catalog was restored from a backup and is not settled; an operator must run tidemark fsck")
	ErrSettling  = errors.New("the shard is settling after a forced start, which needs the bucket and every other shard; tidemark fsck waits for that")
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
	// Forced is false while a restore is among the causes. Only an operator settles that.
	Forced bool

	generation int
	phase      phase  // 0 once deletion has been resumed
	before     uint64 // the serials from before the shard went back are below this
}

func (r *Recovery) fields(c *codec) {
	number(c, &r.generation)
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
	switch {
	case !r.Unsettled():
		return nil
	case r.Forced:
		return ErrSettling
	}
	return ErrUnsettled
}

// WhyPaused is Paused for an operator, who must also know if grants have stopped.
func (s *State) WhyPaused() string {
	if s.Recovery.Unsettled() {
		return "it is not settled, and grants nothing; " + s.Paused
	}
	return s.Paused
}

// EnterEra unsettles the shard, once for each forced start. The engine's count
// of them outlives any crash, so whichever arbiter first commits does it.
func (tx *Tx) EnterEra(era uint64) {
	k, s := in(tableEra).serial(era), tx.State
	// Format 4 entered eras without settling, and left links that have no hold.
	if era == 0 || tx.has(k) && s.version >= settlingFormat {
		return
	}
	tx.mark(k)
	tx.unsettle(unwalked, forcedPause)
	s.Recovery.before, s.Reconcile.After = s.nextSerial, 0
	if tx.shard == 0 {
		s.lastHolder |= holderBlock - 1 // any number in its block may have been issued
		// A silent holder may have been fenced since, and its host be running again.
		for _, w := range tx.AllWatched() {
			tx.remove(watchedKey(w.Number))
		}
	}
}

// unsettle stops grants and deletion. A restore that is under way stays the cause.
func (tx *Tx) unsettle(p phase, pause string) {
	s, r := tx.State, &tx.State.Recovery
	r.Forced, r.phase = r.Forced || !r.UnderWay(), p
	tx.restamp()
	// Whoever ends an earlier pause must learn of this too.
	if s.Paused != "" {
		pause += "; before that, " + s.Paused
	}
	s.Paused = pause
}

func (tx *Tx) restamp() { tx.State.Recovery.Stamp, tx.State.version = tx.newSerial(), settlingFormat }

// NoteGoingBack takes the news that some shard has gone back in time.
func (tx *Tx) NoteGoingBack() {
	if !tx.State.Recovery.GoneBack() {
		tx.restamp()
	}
}

// Walked notes that ReportLost has been told of every missing object.
func (tx *Tx) Walked() {
	if r := &tx.State.Recovery; r.phase == unwalked {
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
	} else if r.phase == settled && !r.Forced && !restoreAccepted {
		return ErrRestored
	}
	*r = Recovery{Stamp: r.Stamp, generation: r.generation}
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

// PresentPin returns the pin of this shard's link to a parent, with no token if
// it has no link. A paused shard does not say, because a VM may still be reading
// a child that it has forgotten.
func (tx *Tx) PresentPin(parent ids.Layer) (pin LinkPin, says bool) {
	link, _ := tx.linkTo(parent)
	return LinkPin{parent, link.token}, tx.State.Paused == ""
}

// Supersede releases a link's hold if its shard has no such link, or if the link
// has a hold under another token. Nothing else would ever release it (I10).
func (tx *Tx) Supersede(old LinkHold, present LinkPin) {
	if present.Token != (ids.Token{}) {
		if hold, err := tx.PinForLink(present); err != nil || hold.Released || hold.ID == old.ID {
			return
		}
	}
	tx.ReleaseLink(old.ID)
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
