package catalog

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math"

	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A caller that gets no answer must send its request again. Each request has a token, which
// the caller makes from the time and a random number, and the first decision on a token is
// recorded and repeated to every retry (I8). Records cannot be kept for ever, so each shard
// has a horizon, which trails the present by a window. A token that is older than the
// horizon and has no record is refused, because it may have been decided and forgotten.

// A Request is what every grant has: who asks, and how to recognise a retry.
type Request struct {
	Token  ids.Token
	Digest [sha256.Size]byte // of everything else that was asked
	Holder ids.Holder

	// Authorisation happens before the decision, and these are its result. Denied, if set,
	// is the answer unless the token already has one. Terms go into the hold, unread.
	Denied error
	Terms  string

	Key policy.OfferedKey

	// Restores says that the cluster itself sends the request, to put back what a deletion has removed.
	Restores bool

	Caller

	// SameMachine is set if the request comes with a grant. It reports whether another holder is of the
	// same machine as Holder. See findRecord.
	SameMachine func(holder uint32) (bool, error)

	ofLink     bool // A link's token has a node's time, and so is not refused for being in the future.
	hasReceipt bool // It was granted before, and that grant was lost.
}

// A Caller says how early a request may be answered. A retry may change that.
type Caller struct {
	Durable   bool // not at all
	HasTicket bool // it can have a lost grant restored, and answers the roll call
	// Unwanted says that a caller with no ticket asks only for the ID of a hold that it will release.
	Unwanted bool
}

// fingerprint shortens a request's digest to the eight bytes that its record
// keeps. Anybody could find two requests whose digests start alike, so a
// secret key goes into it. A caller can then only guess, with one call for each
// guess (journal/hostile-callers.md).
func (tx *Tx) fingerprint(req Request) [8]byte {
	keyed := make([]byte, 0, 128)
	keyed = append(keyed, tx.State.FingerprintKey...)
	keyed = append(keyed, req.Digest[:]...)
	sum := sha256.Sum256(keyed)
	return [8]byte(sum[:])
}

// futureSlack is how many milliseconds ahead of the shard a caller's clock may be.
const futureSlack = 5 * 60 * 1000

// DecideOnce returns the token's record. If there is none yet, it runs decide and
// records the outcome, which may be a refusal. Any other error from decide
// leaves the token undecided.
func (tx *Tx) DecideOnce(req Request, decide func() (schema.TokenRecord, error)) (schema.TokenRecord, error) {
	var rec schema.TokenRecord
	if err := tx.State.Serving(); err != nil {
		return rec, err
	}
	if shard, named := req.Token.NamedShard(); named && shard != tx.Shard {
		return rec, schema.TokenMismatch // This needs no record, since it never changes.
	}
	fingerprint := tx.fingerprint(req)
	id, decided, err := tx.findRecord(req, &rec)
	switch {
	case err != nil:
		return rec, err
	case !decided:
	case rec.Fingerprint != fingerprint:
		return schema.TokenRecord{}, schema.TokenMismatch
	case rec.Outcome == schema.OutcomeRefused:
		return rec, rec.Refusal
	default:
		return rec, nil
	}
	expired := req.Token.UnixMilli() < tx.State.Horizon
	if expired && !req.hasReceipt {
		tx.RestsOnItself() // The horizon moves as housekeeping, so the watermark does not cover it.
		return rec, schema.TokenExpired
	}
	if !req.ofLink && req.Token.UnixMilli() > tx.LatestTime()+futureSlack {
		return rec, schema.ErrFutureToken
	}
	// A holder that is unknown stays so, and its refusal needs no record. One would use up a grant,
	// which a host sends again once it has registered after a salvage.
	if req.Holder.Number != schema.LinkHolder && errors.Is(tx.AdmitHolder(req.Holder), schema.UnknownHolder) {
		return rec, schema.UnknownHolder
	}
	if req.Holder.Number != schema.LinkHolder { // Only hosts are independent witnesses of the time.
		tx.noteCallersClock(req.Token)
	}
	err = req.Denied
	if err == nil {
		rec, err = decide()
	} else if errors.Is(tx.AdmitHolder(req.Holder), schema.HolderFenced) {
		err = schema.HolderFenced // a fence ends the holds that the request cites, and is the true reason
	}
	// An expired token stays refused without a record, and nothing would drop one.
	if refusal, ok := errors.AsType[schema.Refusal](err); ok && !expired {
		rec = schema.TokenRecord{Outcome: schema.OutcomeRefused, Refusal: refusal}
	} else if err != nil {
		return rec, err
	}
	rec.Fingerprint = fingerprint
	rec.Holder = req.Holder.Number
	tx.PutToken(id, rec)
	tx.WaitsForRoom = tx.WaitsForRoom || canWaitForRoom(req, rec)
	return rec, err
}

// canWaitForRoom reports whether a new outcome is a grant or a refusal on which no deletion depends.
func canWaitForRoom(req Request, rec schema.TokenRecord) bool {
	cancelsPin := rec.Refusal == schema.TokenMismatch
	if req.ofLink || req.hasReceipt || cancelsPin { // A link repeats its pin to release it, and receipts end a doubt.
		return false
	}
	return rec.Outcome == schema.OutcomeHeld || rec.Outcome == schema.OutcomeForwarded || rec.Outcome == schema.OutcomeRefused
}

// findRecord reads the holder's record of a token, if it has one, and identifies that record.
//
// A token belongs to the first holder that sends it, and any other gets TokenMismatch. But a grant's token
// is known before it is used, so a stranger can be the first. A request with a grant then gets a
// further record, unless one of its own machine's holders has one, for a grant makes only one hold.
func (tx *Tx) findRecord(req Request, rec *schema.TokenRecord) (id schema.RecordID, decided bool, err error) {
	id = schema.FirstRecord(req.Token)
	first, taken := tx.Token(id)
	if taken && first.Holder == req.Holder.Number {
		*rec = first
		return id, true, nil
	}
	if !taken && req.Token.UnixMilli() >= tx.State.Horizon { // below it, a further record may outlive the first
		return id, false, nil
	}
	further := schema.FurtherRecord(req.Token, req.Holder.Number)
	*rec, decided = tx.Token(further)
	if decided || !taken {
		return further, decided, nil
	}
	if req.SameMachine == nil {
		return id, false, schema.TokenMismatch
	}
	for _, other := range tx.Tokens(id.Key(), id.Key().End(), math.MaxInt) {
		same, err := req.SameMachine(other.Holder)
		if err != nil {
			return id, false, err
		}
		if same {
			return id, false, schema.TokenMismatch
		}
	}
	return further, false, nil
}

func (tx *Tx) noteCallersClock(token ids.Token) {
	noteTokenTime(&tx.State.HorizonPace, token.UnixMilli()-tx.Env.Uptime)
	policy.CompareClocks(&tx.Tx, token)
}

// noteTokenTime keeps the earliest of the callers' claims about the time at uptime 0.
func noteTokenTime(p *schema.HorizonPace, claim int64) {
	if p.Earliest == 0 || claim < p.Earliest {
		p.Earliest = claim
	}
}

// LatestTime returns the wall clock or, if that has fallen behind the horizon, a later estimate.
func (tx *Tx) LatestTime() int64 {
	return max(tx.Env.Now, tx.Carried())
}

// AdvanceHorizon moves the horizon towards the present less the window. It moves no faster than
// monotonic time, so a clock that jumps cannot expire fresh tokens. That alone would never make
// up for time without an arbiter, so the horizon may also jump to a time that has passed
// according to both this node and every caller of a whole window.
func (tx *Tx) AdvanceHorizon() {
	s := tx.State
	p := &tx.State.HorizonPace
	env := tx.Env
	reached := s.Reached(env.Window)
	allowed := reached - env.Window + env.Uptime - p.AdvancedAt
	p.AdvancedAt = env.Uptime
	if env.Uptime-p.WatchedFrom >= env.Window {
		allowed = max(allowed, p.Earliest+env.Uptime-env.Window)
		p.WatchedFrom = env.Uptime
		p.Earliest = 0
	}
	s.Horizon = max(s.Horizon, min(allowed, env.Now-env.Window))
	s.Trail = max(reached, min(allowed+env.Window, env.Now)) - s.Horizon
}

// oldTokens reads the next records below the horizon. It passes the limit to finish a token that has several.
func oldTokens(v *schema.View, state *schema.State, limit int) []schema.ListedRecord {
	from := schema.TokenKey(state.ExpiredTo).End()
	to := schema.Table(schema.TableToken).Serial(uint64(state.Horizon) << 16)
	old := v.Tokens(from, to, limit)
	if len(old) == 0 || len(old) < limit {
		return old
	}
	last := old[len(old)-1]
	return append(old, v.Tokens(last.ID.Key().Tag(0), schema.TokenKey(last.ID.Token).End(), math.MaxInt)...)
}

// ExpireTokens drops about limit records below the horizon, and reports whether there may be
// more. It visits each record once. A record whose hold or snapshot still exists is left for
// retireToken, and that of a forwarded request for DropForward.
func (tx *Tx) ExpireTokens(limit int) (more bool) {
	old := oldTokens(&tx.View, tx.State, limit)
	tx.Prefetch(outcomesOf(old))
	for _, e := range old {
		tx.State.ExpiredTo = e.ID.Token
		if e.Outcome == schema.OutcomeForwarded {
			tx.PutRow(schema.Table(schema.TableOldForward).Token(e.ID.Token), &schema.Pointer{To: uint64(e.Shard)})
		} else if !lives(&tx.View, e.TokenRecord) {
			tx.DeleteToken(e.ID)
		}
	}
	return len(old) >= limit
}

// lives reports whether the hold or snapshot that a record made still exists, or may come back from the trash.
func lives(v *schema.View, rec schema.TokenRecord) bool {
	switch rec.Outcome {
	case schema.OutcomeHeld:
		return v.HasHold(ids.Hold{Holder: rec.Holder, Serial: rec.Serial})
	case schema.OutcomePublished:
		_, gone := v.BriefSnapshot(ids.Snapshot{Shard: v.Shard, Serial: rec.Serial})
		return gone == nil || v.Has(schema.TrashKey(rec.Serial))
	}
	return false
}

// retireToken drops the record of a hold or snapshot that has just ended, if ExpireTokens has
// already visited the record and will not come back to it.
func (tx *Tx) retireToken(token ids.Token, holder uint32) {
	if bytes.Compare(token[:], tx.State.ExpiredTo[:]) <= 0 {
		tx.DeleteToken(tx.RecordOf(token, holder))
	}
}

// retirePublish is retireToken for a snapshot, unless that exists or may still come back.
func (tx *Tx) retirePublish(s schema.Snapshot) {
	visited := bytes.Compare(s.Token[:], tx.State.ExpiredTo[:]) <= 0
	if visited && !lives(&tx.View, schema.TokenRecord{Outcome: schema.OutcomePublished, Serial: s.ID.Serial}) {
		tx.retireToken(s.Token, 0) // A publish never gets a further record, so its holder does not matter.
	}
}

// ForwardExpired reports whether a token that was forwarded to this shard has no record here, and
// can never get one.
func (tx *Tx) ForwardExpired(token ids.Token) bool {
	return token.UnixMilli() < tx.State.Horizon && tx.Count(schema.TokenKey(token), 1) == 0
}

// DropForward drops the record of a forwarded request, once the other shard has reported
// ForwardExpired. Until then, a retry must still be sent on to that shard.
func (tx *Tx) DropForward(token ids.Token) {
	k := schema.Table(schema.TableOldForward).Token(token)
	var to schema.Pointer
	if found := tx.Get(k, &to); !found {
		return
	}
	tx.DeleteRow(k)
	// A grant's token may have a record for each machine that has sent it.
	for _, rec := range tx.Tokens(schema.TokenKey(token), schema.TokenKey(token).End(), math.MaxInt) {
		if rec.Outcome == schema.OutcomeForwarded && uint64(rec.Shard) == to.To {
			tx.FreeUnshownPlace(rec.ID)
			tx.DeleteToken(rec.ID)
		}
	}
}
