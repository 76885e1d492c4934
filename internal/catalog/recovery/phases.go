package recovery

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A restore, a forced start or a takeover takes a shard back in
// time, and leaves the bucket and the other shards where they were. So it grants
// nothing until it has recovered, and deletes nothing until an operator says so (I12).
// This file has the phases, and repair.go the work.

const (
	restoredPause  = "restored from a backup; run tidemark fsck, and then gc resume --restored"
	forcedPause    = "alarm: the shard was forced to start, and may have forgotten holds and snapshots"
	takenOverPause = "alarm: the shard took the bucket over from another history, and lacks that history's holds and snapshots"
	acceptedPause  = "an operator accepted the loss of layers; run tidemark fsck, and then gc resume"
)

// EnterEra starts a recovery once for each of the engine's eras. The engine begins a new era at
// each forced start. The era's number survives any crash, so the first arbiter that commits in it
// starts the recovery.
func EnterEra(tx *catalog.Tx, era uint64) {
	if k := schema.Table(schema.TableEra).Serial(era); era != 0 && !tx.Has(k) {
		tx.PutKey(k)
		goBack(tx, forcedPause)
	}
}

// goBack begins a recovery, or begins it again.
func goBack(tx *catalog.Tx, pause string) {
	s := tx.State
	doubtHistory(s)
	enterPhase(tx, schema.PhaseScanning, pause)
	s.Recovery.Before = s.NextSerial()
	s.Serials.Floor = 0
	s.Reconcile.After = 0
	registry.UnwatchAll(tx)
}

// enterPhase moves the recovery to a phase, and pauses deletion.
func enterPhase(tx *catalog.Tx, p schema.Phase, pause string) {
	s := tx.State
	s.Recovery.Phase = p
	s.Recovery.Granting = false
	noteChange(tx)
	addPause(s, pause)
}

// noteChange gives the recovery a new version, so that the present round cannot be the last.
func noteChange(tx *catalog.Tx) { tx.State.Recovery.Version = tx.NewSerial() }

// MayScan reports whether a recovering shard may look for its layers. It must have
// written its record first, or the history before it could still be deleting (I15).
func MayScan(s *schema.State) bool { return s.Serving() == nil }

// NoteGoingBack records that some shard has gone back in time.
func NoteGoingBack(tx *catalog.Tx) {
	if !tx.State.Recovery.GoneBack() {
		noteChange(tx)
	}
}

// noteUncleanStop records that the shard may have lost early grants.
func noteUncleanStop(tx *catalog.Tx) {
	if tx.State.Recovery.Scanned() {
		doubt.Begin(tx)
		return
	}
	// A shard that has yet to scan has granted nothing since it went back, and is paused for that.
	tx.State.Recovery.Before = tx.State.NextSerial()
	noteChange(tx)
}

// FinishScan notes that ReportMissing has been told of every missing object.
func FinishScan(tx *catalog.Tx) {
	if r := &tx.State.Recovery; r.Phase == schema.PhaseScanning && MayScan(tx.State) {
		r.Phase = schema.PhaseRepairing
		noteChange(tx)
	}
}

// SaveRounds stores how far the rounds have got, for as long as the shard is recovering.
func SaveRounds(tx *catalog.Tx, rounds schema.Rounds) {
	if !tx.State.Recovery.Recovering() {
		return
	}
	rounds.Version = tx.State.Recovery.Version
	tx.PutRow(schema.Table(schema.TableRounds), &rounds)
}

// SavedRounds returns where the rounds go on. To the other shards, a leader that goes on from there
// looks like the last one, after a pause.
func SavedRounds(v *schema.View) schema.Rounds {
	var rounds schema.Rounds
	found := v.Get(schema.Table(schema.TableRounds), &rounds)
	if !found || rounds.Version != v.State().Recovery.Version {
		return schema.Rounds{}
	}
	return rounds
}

// FinishRepair lets the shard grant again. The caller has seen a whole round of passes change
// nothing on any shard, and passes this shard's version from that round. If the version has
// changed since, nothing happens.
func FinishRepair(tx *catalog.Tx, version uint64) {
	if r := &tx.State.Recovery; r.Phase == schema.PhaseRepairing && r.Version == version {
		r.Phase = schema.PhaseRecovered
		tx.DeleteRow(schema.Table(schema.TableRounds))
	}
}

// End ends a recovery so that the collector can be resumed, or returns why it cannot end yet.
func End(tx *catalog.Tx, restoreAccepted bool) error {
	r := &tx.State.Recovery
	if r.Recovering() {
		return r.Err()
	}
	if r.Restored && !restoreAccepted {
		return schema.ErrRestored
	}
	*r = schema.Recovery{Version: r.Version}
	return nil
}

// EndUncleanStop ends the pause that an unclean stop began, and no other. If an alarm has paused
// the shard too, the recovery may be that alarm's, and lasts until the collector is resumed.
func EndUncleanStop(tx *catalog.Tx) error {
	s := tx.State
	if s.Recovery.Recovering() {
		return schema.ErrRecovering
	}
	s.Recovery.UncleanStop = false
	if s.Paused != s.OperatorsPause {
		return nil
	}
	return End(tx, false)
}

// A LinkHold is the hold of another shard's link.
type LinkHold struct {
	catalog.LinkPin
	ID ids.Hold
}

// LinkHolds lists the holds of other shards' links, oldest first.
func LinkHolds(v *schema.View, after uint64, limit int) (found []LinkHold) {
	for _, h := range v.Holds(schema.LinkHolder, after, limit) {
		found = append(found, LinkHold{catalog.LinkPin{Parent: h.Layer, Token: h.Token}, h.ID})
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
func PresentPin(tx *catalog.Tx, old catalog.LinkPin) catalog.LinkPin {
	mayHaveForgotten := tx.State.WhyPaused() != "" || tx.State.InDoubt()
	if mayHaveForgotten || tx.Count(schema.DyingToKey(old.Parent), 1) > 0 {
		return old
	}
	present, _ := PinOfLink(&tx.View, old.Parent)
	return present
}

// NewPlace returns a place that only a later write of the record can cover.
func NewPlace(tx *catalog.Tx) uint64 { return tx.NewSerial() }

// Supersede releases a link's hold if its shard has no such link, or if the link
// has a hold under another token. Nothing else would ever release it (I10).
func Supersede(tx *catalog.Tx, old LinkHold, present catalog.LinkPin) {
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

// HolderIDs returns the IDs of some holders, as far as their holds here know them.
func HolderIDs(v *schema.View, holders []uint32) map[uint32]string {
	secret := v.State().Secret
	found := map[uint32]string{}
	for _, holder := range holders {
		for _, h := range v.Holds(holder, 0, 1) {
			if id, known := h.HolderID(secret); known {
				found[holder] = id.String()
			}
		}
	}
	return found
}

// Holding lists the holders that have holds here.
func Holding(v *schema.View, after uint32, limit int) (holders []uint32) {
	for len(holders) < limit {
		from := schema.Table(schema.TableHold).Holder(after).End()
		next := v.Keys(from, schema.Table(schema.TableHold).End(), 1)
		if len(next) == 0 {
			break
		}
		after = next[0].HolderAt(1)
		holders = append(holders, after)
	}
	return holders
}
