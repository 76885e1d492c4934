// Package intent lets a checkpoint's layers be checked while the log is being written, which saves a round trip to the store.
//
// The publish first commits an intent, which changes nothing that a caller can read. It is then decided as any other.
// If it succeeds, its answer waits only until the intent is shipped, because a history that lacks the outcome finishes
// the intent before it serves. docs/internals/log.md has the rules, T1 to T4, and the model "intent" checks them.
package intent

import (
	"errors"
	"math"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// life is after how many milliseconds an intent counts as abandoned.
const life = 10_000

// Suits reports whether a publish can have an intent.
func Suits(req *catalog.Publish) bool {
	_, isCheckpoint := req.Sequencer.(*sandbox.Checkpoint)
	return isCheckpoint && req.CopyOf == nil && req.Denied == nil
}

// Begin records the intent of a publish that would succeed now if its layers were found (T1). It returns
// the serial of the snapshot, or else 0. It refuses nothing, and leaves that to Publish.
func Begin(tx *catalog.Tx, req catalog.Publish) (serial uint64) {
	if !Suits(&req) || tx.State.Ownership.AllAnswersWait() || len(tx.Unsealed(req.Head)) == 0 {
		return 0
	}
	fingerprint, isNew := tx.NewToken(req.Request)
	if !isNew {
		return 0
	}
	s, err := tx.DraftSnapshot(req)
	if err != nil {
		return 0
	}
	// A recovery could finish only one of two. The publish of the earlier then waits for its own outcome.
	if earlier, found := ofSandbox(&tx.View, s.Checkpoint.Sandbox); found {
		end(tx, earlier)
	}
	if earlier, found := ofToken(&tx.View, req.Token); found {
		end(tx, earlier)
	}
	s.ID = ids.Snapshot{Shard: tx.Shard, Serial: tx.NewID()}
	s.Stamp = tx.Stamp()
	checkpoint := req.Sequencer.(*sandbox.Checkpoint)
	box, _ := tx.Sandbox(s.Checkpoint.Sandbox)
	tx.PutRow(schema.PublishIntentKey(box.ID.Serial), &schema.PublishIntent{
		Snapshot: s, Holder: req.Holder, Fingerprint: fingerprint, Opens: checkpoint.Generation == 0, StaysOpen: checkpoint.StayOpen,
		SandboxStamp: box.Stamp, Generation: box.Generation, Writer: box.Writer, Uptime: tx.Env.Uptime,
	})
	tx.PutRow(schema.IntendedTokenKey(req.Token), &schema.Pointer{To: box.ID.Serial})
	return s.ID.Serial
}

// Publish is Tx.Publish for a call to which Begin has given a serial. It ends the intent in any case.
// Only a success that a recovery would repeat is early, so a refusal waits until the intent's end is shipped (T2).
func Publish(tx *catalog.Tx, req catalog.Publish, serial uint64, verdicts catalog.Verdicts) (schema.Snapshot, error) {
	p, found := ofToken(&tx.View, req.Token)
	if !found || p.Snapshot.ID.Serial != serial {
		return tx.Publish(req, verdicts)
	}
	end(tx, p)
	if !fits(tx, p) || !tx.WouldPublish(req, verdicts) {
		return tx.Publish(req, verdicts)
	}
	tx.RestOnIntent(p.Snapshot.Stamp)
	carryOut(tx, p)
	return p.Snapshot, nil
}

// fits reports whether an intent can be carried out. Once it is false it stays so. So if it holds at
// a publish's outcome, it holds wherever between the intent and that outcome a recovery finds the log's end.
func fits(tx *catalog.Tx, p schema.PublishIntent) bool {
	box, exists := tx.Sandbox(p.Snapshot.Checkpoint.Sandbox)
	isUnchanged := exists && box.Stamp == p.SandboxStamp && box.Generation == p.Generation && box.Writer == p.Writer
	_, unusable := tx.UsableLayer(p.Snapshot.Head)
	_, isDecided := tx.Token(schema.FirstRecord(p.Snapshot.Token))
	isOpen := !isDecided && p.Snapshot.Token.UnixMilli() >= tx.State.Horizon
	isFenced := errors.Is(tx.AdmitHolder(p.Holder), schema.HolderFenced)
	return isUnchanged && unusable == nil && isOpen && !isFenced
}

// carryOut is the same for a publish and for a recovery, so both leave the same snapshot.
func carryOut(tx *catalog.Tx, p schema.PublishIntent) {
	s := p.Snapshot
	tx.PutIntended(p)
	checkpoint := sandbox.Checkpoint{Sandbox: ids.Sandbox{Shard: tx.Shard, Serial: s.Checkpoint.Sandbox}, StayOpen: p.StaysOpen}
	if !p.Opens {
		checkpoint.Generation = p.Generation
	}
	checkpoint.Advance(tx, p.Holder, s.ID)
}

// Finish ends an intent whose outcome may have been answered and then lost (T3). It carries it out if it fits, whatever
// the store has said (I13). A layer that was not found is recorded as missing. That raises no alarm, since the publish may have lied.
func Finish(tx *catalog.Tx, p schema.PublishIntent, verdicts catalog.Verdicts) {
	end(tx, p)
	if !fits(tx, p) {
		return
	}
	open := tx.Unsealed(p.Snapshot.Head)
	carryOut(tx, p)
	for _, l := range open {
		if intact, answered := verdicts[l.ID]; !intact {
			recovery.NoteMissingAtSalvage(tx, l.ID, schema.Finding{Size: l.Spec.Size, Unanswered: !answered, NeverFound: true})
		}
	}
}

// Drop ends an intent whose publish has certainly not been answered.
func Drop(tx *catalog.Tx, p schema.PublishIntent) { end(tx, p) }

// DropAbandoned drops the intents whose calls have ended with no decision.
func DropAbandoned(tx *catalog.Tx) {
	for _, p := range All(&tx.View) {
		if tx.Env.Uptime-p.Uptime > life {
			end(tx, p)
		}
	}
}

// All returns the intents. There is at most one for each publish of the last seconds.
func All(v *schema.View) (all []schema.PublishIntent) {
	table := schema.Table(schema.TablePublishIntent)
	v.Scan(table, table.End(), math.MaxInt, func(k schema.Key, data []byte) {
		var p schema.PublishIntent
		if v.DecodeRow(k, data, &p) {
			all = append(all, p)
		}
	})
	return all
}

// Layers returns the layers that some intents would seal.
func Layers(v *schema.View, intents []schema.PublishIntent) (layers []schema.Layer) {
	for _, p := range intents {
		layers = append(layers, v.Unsealed(p.Snapshot.Head)...)
	}
	return layers
}

// SettledBelow returns a serial below which no further snapshot will appear. An intent has its ID before its snapshot exists (T4).
func SettledBelow(v *schema.View) uint64 {
	below := v.State().Serials.Next
	for _, p := range All(v) {
		below = min(below, p.Snapshot.ID.Serial)
	}
	return below
}

func ofSandbox(v *schema.View, serial uint64) (p schema.PublishIntent, found bool) {
	found = v.Get(schema.PublishIntentKey(serial), &p)
	return p, found
}

func ofToken(v *schema.View, token ids.Token) (_ schema.PublishIntent, found bool) {
	var box schema.Pointer
	if found := v.Get(schema.IntendedTokenKey(token), &box); !found {
		return schema.PublishIntent{}, false
	}
	return ofSandbox(v, box.To)
}

func end(tx *catalog.Tx, p schema.PublishIntent) {
	tx.DeleteRow(schema.PublishIntentKey(p.Snapshot.Checkpoint.Sandbox))
	tx.DeleteRow(schema.IntendedTokenKey(p.Snapshot.Token))
}
