package sandbox

import (
	"cmp"
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Opened is the answer to an open.
type Opened struct {
	schema.Opening
	Name  ids.SandboxName // zero if nothing is left of the sandbox
	Hold  schema.Hold
	Ended bool // this answers a repeat, and the open no longer has the place
	// EarlyLink is set if the open is undecided, and Hold is its interim hold. It is the answer to the pin of that hold's link.
	EarlyLink *catalog.LinkAnswer

	// BaseIsElsewhere is set for the repeat of an open that was recorded as a forward, as they were up to format 12.
	// Hold then has only what a receipt needs. The caller must get the hold with PinBase, on the shard of Layer.
	BaseIsElsewhere bool
	BaseKey         string
	// AwaitsHold says that the caller must then call Tx.ShowPlace, before it answers.
	AwaitsHold bool
}

// An OpenRequest asks to write a sandbox.
type OpenRequest struct {
	Change
	// TakeOver must be the generation of the writer, if there is one. A mere flag would let a late request depose the next writer.
	TakeOver uint64
	// Name, if set, is the one that the caller takes the sandbox to have.
	Name ids.SandboxName
	// EarlyHold says that the caller will confirm the place by itself, so the answer need not wait for that (S5).
	EarlyHold bool
}

// Open makes the request's holder the writer under a new generation, and pins the head.
func Open(tx *catalog.Tx, req OpenRequest) (Opened, error) {
	rec, err := tx.DecideOnce(req.Request, func() (schema.TokenRecord, error) {
		if err := tx.AdmitHolder(req.Holder); err != nil {
			return schema.TokenRecord{}, err
		}
		return takePlace(tx, req)
	})
	if err != nil {
		return Opened{}, err
	}
	return openedBy(tx, req, rec)
}

// takePlace decides an open whose holder is admitted.
func takePlace(tx *catalog.Tx, req OpenRequest) (schema.TokenRecord, error) {
	box, err := Live(&tx.View, req.Sandbox, req.Access)
	if err != nil {
		return schema.TokenRecord{}, err
	}
	if err := checkName(box, req.Name); err != nil {
		return schema.TokenRecord{}, err
	}
	if HasWriter(&tx.View, box) && req.TakeOver != box.Generation {
		return schema.TokenRecord{}, taken(box)
	}
	rec, err := holdHead(tx, req.Request, box)
	if err != nil {
		return schema.TokenRecord{}, err
	}
	rec.Opening.Generation = tx.NewSerial()
	rec.Opening.Writer = req.Holder.String()
	tx.GivePlace(box, rec.Opening)
	return rec, nil
}

// openedBy turns the record of an open into its answer.
func openedBy(tx *catalog.Tx, req OpenRequest, rec schema.TokenRecord) (_ Opened, err error) {
	if rec.Opening.Generation == 0 {
		return Opened{}, schema.TokenMismatch
	}
	box, _ := tx.Sandbox(rec.Opening.Sandbox)
	tx.RestsOn(rec.Opening.Generation) // That covers the sequence which the answer shows too (S3).
	opened := Opened{Opening: rec.Opening, Name: box.Name}
	opened.Ended = !isWriter(box, req.Holder, rec.Opening.Generation)
	if rec.Outcome == schema.OutcomeForwarded {
		opened.Hold = schema.Hold{
			ID: ids.Hold{Shard: tx.Shard, Holder: rec.Holder}, Token: req.Token, Fingerprint: rec.Fingerprint, Opening: rec.Opening,
		}
		opened.BaseIsElsewhere = true
		opened.AwaitsHold = rec.AwaitsHold
		tx.RestsOn(rec.ShownStamp)
		opened.BaseKey = box.Base.Key
		return opened, nil
	}
	opened.Hold, err = tx.OpenedHold(req.Request, rec)
	if err == nil && req.EarlyHold && !opened.Ended {
		tx.ShowHoldEarly(opened.Hold, req.Caller)
	}
	return opened, err
}

func hasExpired(tx *catalog.Tx, box schema.Sandbox) bool {
	return box.Expires != 0 && box.Expires <= tx.LatestTime()
}

func checkName(box schema.Sandbox, expected ids.SandboxName) error {
	if expected.Own != "" && expected != box.Name {
		return fmt.Errorf("%v is %v, and not %v: %w", box.ID, box.Name, expected, schema.UnknownSandbox)
	}
	return nil
}

// holdHead grants the hold of an open.
func holdHead(tx *catalog.Tx, req catalog.Request, box schema.Sandbox) (rec schema.TokenRecord, err error) {
	head, err := headOf(&tx.View, box)
	switch {
	case err != nil:
	case head.Layer.Shard != tx.Shard:
		rec, err = tx.HoldLinkedBase(req, box.Base)
	case box.Sequence == 0:
		rec, err = tx.HoldForOpen(req, head.Layer, 0, head.Key)
	default:
		rec, err = tx.HoldForOpen(req, head.Layer, box.Head.Serial, head.Key)
	}
	rec.Opening = schema.Opening{Sandbox: box.ID.Serial, Sequence: box.Sequence, Head: box.Head, Layer: head.Layer}
	return rec, err
}

// PinBase grants the hold of an open that another shard has decided.
func PinBase(tx *catalog.Tx, req catalog.Request, layer ids.Layer, wrappedKey string) (schema.Hold, error) {
	rec, err := tx.DecideOnce(req, func() (schema.TokenRecord, error) {
		if err := tx.AdmitHolder(req.Holder); err != nil {
			return schema.TokenRecord{}, err
		}
		return tx.HoldForOpen(req, layer, 0, wrappedKey)
	})
	if err != nil {
		return schema.Hold{}, err
	}
	return tx.OpenedHold(req, rec)
}

// A Checkpoint is the catalog.Sequencer that moves a sandbox's head.
type Checkpoint struct {
	Sandbox ids.Sandbox
	// With a generation of 0, the publish is an open, a checkpoint and a close in one decision.
	Expected
	// StayOpen leaves out that close. The writer's generation is then the serial of the snapshot.
	StayOpen bool
	// OnlyIfEmpty confines that open to a sandbox that has nothing to lose.
	OnlyIfEmpty bool
	Name        ids.SandboxName // as in OpenRequest
}

// Admit implements catalog.Sequencer.
func (c Checkpoint) Admit(tx *catalog.Tx, holder ids.Holder, s *schema.Snapshot) (after int64, err error) {
	box, err := Live(&tx.View, c.Sandbox, nil)
	if err != nil || box.Name.Namespace != s.Namespace {
		return 0, schema.UnknownSandbox
	}
	if err := checkName(box, c.Name); err != nil {
		return 0, err
	}
	if !c.hasPlace(&tx.View, box, holder) {
		return 0, taken(box)
	}
	if err := checkSequence(box, c.Sequence); err != nil {
		return 0, err
	}
	if c.OnlyIfEmpty && box.Head.Serial != 0 {
		return 0, fmt.Errorf("%v is not empty: %w", box.Name, schema.SandboxMoved)
	}
	s.Checkpoint = schema.Checkpoint{Sandbox: box.ID.Serial, Sequence: box.Sequence + 1}
	return dateOfHead(&tx.View, box), nil
}

func (c Checkpoint) hasPlace(v *schema.View, box schema.Sandbox, holder ids.Holder) bool {
	if c.Generation == 0 {
		return !HasWriter(v, box)
	}
	return isWriter(box, holder, c.Generation)
}

// Advance implements catalog.Sequencer.
func (c Checkpoint) Advance(tx *catalog.Tx, holder ids.Holder, id ids.Snapshot) {
	box, _ := tx.Sandbox(c.Sandbox.Serial)
	update(tx, &box, func() {
		advance(tx, &box, id)
		if c.Generation != 0 {
			return
		}
		box.Generation = id.Serial
		box.Writer = ""
		if c.StayOpen {
			box.Writer = holder.String()
		}
	})
}

func advance(tx *catalog.Tx, box *schema.Sandbox, head ids.Snapshot) {
	box.Sequence++
	box.Head = head
	box.Lost = false
	tx.DropBase(box)
}

// dateOfHead returns the time of the last checkpoint, or 0. The next is dated after it, so dates agree with sequences.
func dateOfHead(v *schema.View, box schema.Sandbox) int64 {
	if box.Sequence == 0 {
		return 0
	}
	head, _ := v.BriefSnapshot(box.Head)
	return head.Created
}

// RollBack publishes the layers of an earlier checkpoint again under the next sequence, and deposes the writer.
func RollBack(tx *catalog.Tx, req Change, expected Expected, to uint64, others catalog.Hearsay) (schema.Sandbox, error) {
	return decideOnce(tx, req.Request, func() (ids.Sandbox, error) {
		box, err := Live(&tx.View, req.Sandbox, req.Access)
		if err != nil {
			return box.ID, err
		}
		if err := cmp.Or(expected.check(box), tx.MayIssue()); err != nil {
			return box.ID, err
		}
		target, err := CheckpointAt(&tx.View, box.ID, to)
		if err != nil {
			return box.ID, err
		}
		if err := tx.RequireIntact(target.Head, others); err != nil {
			return box.ID, err
		}
		again := schema.Snapshot{
			Head: target.Head, Namespace: target.Namespace, Labels: target.Labels, PublishedBy: tx.Actor, Token: req.Token,
			Checkpoint: schema.Checkpoint{Sandbox: box.ID.Serial, Sequence: box.Sequence + 1},
		}
		publication := policy.Publication{Token: req.Token, Namespace: target.Namespace, Confined: true, After: dateOfHead(&tx.View, box)}
		if err := policy.AdmitSnapshot(&tx.Tx, &again, publication); err != nil {
			return box.ID, err
		}
		published := tx.PutSnapshot(again, tx.NewID())
		update(tx, &box, func() {
			advance(tx, &box, ids.Snapshot{Shard: tx.Shard, Serial: published.Serial})
			depose(tx, &box)
		})
		return box.ID, nil
	})
}
