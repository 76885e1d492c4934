package catalog

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Request is what every grant has: who asks, and how to recognise a retry.
type Request struct {
	Token  ids.Token
	Digest [sha256.Size]byte // of everything else that was asked
	Holder ids.Holder

	// Authorisation happens outside the order, and these are its result. Denied, if set,
	// is the answer unless the token already has one. Terms go into the hold, unread.
	Denied error
	Terms  string

	Key policy.OfferedKey

	ofLink bool // its token is from a node's clock, which proves nothing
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

// futureSlack is how far ahead of the shard a caller's clock may be.
const futureSlack = 5 * 60 * 1000

// DecideOnce returns the token's record. If there is none yet, it runs decide and
// records the outcome, which may be a refusal. Any other error from decide
// leaves the token undecided.
func (tx *Tx) DecideOnce(req Request, decide func() (schema.TokenRecord, error)) (schema.TokenRecord, error) {
	var rec schema.TokenRecord
	if err := tx.State.Serving(); err != nil {
		return rec, err
	}
	// Not even a replay, since its hold or snapshot may be about to be dropped (I12).
	if err := tx.State.Recovery.Err(); err != nil && req.Holder.Number != schema.LinkHolder {
		return rec, err
	}
	fingerprint := tx.fingerprint(req)
	switch {
	case !tx.Get(schema.TokenKey(req.Token), &rec):
	case rec.Fingerprint != fingerprint || rec.Holder != req.Holder.Number:
		return schema.TokenRecord{}, schema.TokenMismatch
	case rec.Outcome == schema.OutcomeRefused:
		return rec, rec.Refusal
	default:
		return rec, nil
	}
	if req.Token.UnixMilli() < tx.State.Horizon {
		return rec, schema.TokenExpired
	}
	if !req.ofLink && req.Token.UnixMilli() > tx.LatestTime()+futureSlack {
		return rec, schema.ErrFutureToken
	}
	if req.Holder.Number != schema.LinkHolder { // only hosts vouch for the time
		noteTokenTime(&tx.State.HorizonPace, req.Token.UnixMilli()-tx.Env.Uptime)
		policy.CompareClocks(&tx.Tx, req.Token)
	}
	err := req.Denied
	if err == nil {
		rec, err = decide()
	}
	if refusal, ok := errors.AsType[schema.Refusal](err); ok {
		rec = schema.TokenRecord{Outcome: schema.OutcomeRefused, Refusal: refusal}
	} else if err != nil {
		return rec, err
	}
	rec.Fingerprint = fingerprint
	rec.Holder = req.Holder.Number
	tx.PutRow(schema.TokenKey(req.Token), &rec)
	return rec, err
}

func noteTokenTime(p *schema.HorizonPace, claim int64) {
	if p.Earliest == 0 || claim < p.Earliest {
		p.Earliest = claim
	}
}

// LatestTime is the present, even if the wall clock has fallen far behind.
func (tx *Tx) LatestTime() int64 {
	return max(tx.Env.Now, tx.State.HorizonPace.FirstHorizon+tx.Env.Window+tx.Env.Uptime)
}

// AdvanceHorizon moves the horizon towards the present less the window. It
// moves no faster than monotonic time, so a wild clock cannot expire fresh
// tokens. That alone would never make up for time without an arbiter, so it
// may also jump to a time that the clock and every caller of a whole window
// agree has passed.
func (tx *Tx) AdvanceHorizon() {
	s := tx.State
	p := &tx.State.HorizonPace
	env := tx.Env
	allowed := s.Horizon + env.Uptime - p.AdvancedAt
	p.AdvancedAt = env.Uptime
	if env.Uptime-p.WatchedFrom >= env.Window {
		allowed = max(allowed, p.Earliest+env.Uptime-env.Window)
		p.WatchedFrom = env.Uptime
		p.Earliest = 0
	}
	s.Horizon = max(s.Horizon, min(allowed, env.Now-env.Window))
}

type oldToken struct {
	token ids.Token
	schema.TokenRecord
}

// oldTokens reads the next records below the horizon.
func oldTokens(v *schema.View, state *schema.State, limit int) (old []oldToken) {
	from := schema.TokenKey(state.ExpiredTo).Tag(0)
	to := schema.Table(schema.TableToken).Serial(uint64(state.Horizon) << 16)
	v.Scan(from, to, limit, func(k schema.Key, data []byte) {
		e := oldToken{token: k.TokenAt(1)}
		v.DecodeRow(k, data, &e.TokenRecord)
		old = append(old, e)
	})
	return old
}

// ExpireTokens drops up to limit records below the horizon, and reports
// whether there may be more. It passes each record once. One whose hold or
// snapshot still lives is left for retire, and a forward for SettleForward.
func (tx *Tx) ExpireTokens(limit int) (more bool) {
	old := oldTokens(&tx.View, tx.State, limit)
	for _, e := range old {
		tx.State.ExpiredTo = e.token
		if e.Outcome == schema.OutcomeForwarded {
			tx.PutRow(schema.Table(schema.TableOldForward).Token(e.token), &schema.Pointer{To: uint64(e.Shard)})
		} else if !lives(&tx.View, e.TokenRecord) {
			tx.DeleteRow(schema.TokenKey(e.token))
		}
	}
	return len(old) == limit
}

// lives reports whether the thing that a record made is still there.
func lives(v *schema.View, rec schema.TokenRecord) bool {
	switch rec.Outcome {
	case schema.OutcomeHeld:
		return v.Has(schema.HoldKey(ids.Hold{Holder: rec.Holder, Serial: rec.Serial}))
	case schema.OutcomePublished:
		_, err := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: rec.Serial})
		return err == nil
	}
	return false
}

// retireToken drops the record of a thing that has just gone, if expiry has
// already passed it by.
func (tx *Tx) retireToken(token ids.Token) {
	if bytes.Compare(token[:], tx.State.ExpiredTo[:]) <= 0 {
		tx.DeleteRow(schema.TokenKey(token))
	}
}

// ForwardExpired reports whether a token has no record here, and can never get one.
func (tx *Tx) ForwardExpired(token ids.Token) bool {
	return token.UnixMilli() < tx.State.Horizon && !tx.Has(schema.TokenKey(token))
}

// DropForward drops the record of a forward that its other shard calls recovered.
func (tx *Tx) DropForward(token ids.Token) {
	if k := schema.Table(schema.TableOldForward).Token(token); tx.Has(k) {
		tx.DeleteRow(k)
		tx.DeleteRow(schema.TokenKey(token))
	}
}

// ChangeOnce is once for a request that makes nothing.
func (tx *Tx) ChangeOnce(req Request, change func() error) error {
	rec, err := tx.DecideOnce(req, func() (schema.TokenRecord, error) {
		return schema.TokenRecord{Outcome: schema.OutcomeChanged}, change()
	})
	if err == nil && rec.Outcome != schema.OutcomeChanged {
		return schema.TokenMismatch
	}
	return err
}
