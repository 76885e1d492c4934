package catalog

import (
	"bytes"
	"crypto/sha256"
	"errors"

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

	Key OfferedKey

	ofLink bool // its token is from a node's clock, which proves nothing
}

type outcome uint8

const (
	refused outcome = iota + 1
	held
	published
	forwarded
	loaded
	renamed
	changed // an expiry, a quota or a retention rule
)

// A record is the decision on a token (I8).
type record struct {
	fingerprint [8]byte
	holder      uint32 // the only one that a retry is answered to
	outcome     outcome

	refusal Refusal   // refused
	serial  uint64    // the hold, the snapshot, the first filler layer, or what a name pointed to
	layer   uint64    // held
	added   uint8     // held: how many layers the request added, ending in that one
	shard   ids.Shard // forwarded, renamed
}

func (r *record) fields(c *codec) {
	c.fixed(r.fingerprint[:])
	number(c, &r.holder)
	switch number(c, &r.outcome); r.outcome {
	case refused:
		number(c, &r.refusal)
	case held:
		number(c, &r.serial)
		number(c, &r.layer)
		number(c, &r.added)
	case published, loaded:
		number(c, &r.serial)
	case forwarded:
		number(c, &r.shard)
	case renamed:
		number(c, &r.shard)
		number(c, &r.serial)
	case changed:
	default:
		c.damaged = true
	}
}

// fingerprint shortens a request's digest to the eight bytes that its record
// keeps. Anybody could find two requests whose digests start alike, so a
// secret key goes into it. A caller can then only guess, with one call for each
// guess (journal/hostile-callers.md).
func (tx *Tx) fingerprint(req Request) [8]byte {
	keyed := make([]byte, 0, 128)
	keyed = append(keyed, tx.State.fingerprintKey...)
	keyed = append(keyed, req.Digest[:]...)
	sum := sha256.Sum256(keyed)
	return [8]byte(sum[:])
}

// futureSlack is how far ahead of the shard a caller's clock may be.
const futureSlack = 5 * 60 * 1000

// once returns the token's record. If there is none yet, it runs decide and
// records the outcome, which may be a refusal. Any other error from decide
// leaves the token undecided.
func (tx *Tx) once(req Request, decide func() (record, error)) (record, error) {
	var rec record
	if err := tx.State.Serving(); err != nil {
		return rec, err
	}
	// Not even a replay, since its hold or snapshot may be about to be dropped (I12).
	if err := tx.State.Recovery.Err(); err != nil && req.Holder.Number != linkHolder {
		return rec, err
	}
	fingerprint := tx.fingerprint(req)
	switch {
	case !tx.get(tokenKey(req.Token), &rec):
	case rec.fingerprint != fingerprint || rec.holder != req.Holder.Number:
		return record{}, TokenMismatch
	case rec.outcome == refused:
		return rec, rec.refusal
	default:
		return rec, nil
	}
	if req.Token.UnixMilli() < tx.State.Horizon {
		return rec, TokenExpired
	}
	if !req.ofLink && req.Token.UnixMilli() > tx.latest()+futureSlack {
		return rec, ErrFutureToken
	}
	if req.Holder.Number != linkHolder { // only hosts vouch for the time
		tx.State.pace.witness(req.Token.UnixMilli() - tx.env.Uptime)
		tx.compareClocks(req.Token)
	}
	err := req.Denied
	if err == nil {
		rec, err = decide()
	}
	if refusal, ok := errors.AsType[Refusal](err); ok {
		rec = record{outcome: refused, refusal: refusal}
	} else if err != nil {
		return rec, err
	}
	rec.fingerprint = fingerprint
	rec.holder = req.Holder.Number
	tx.put(tokenKey(req.Token), &rec)
	return rec, err
}

// pace is what one arbiter remembers in order to move the horizon.
type pace struct {
	firstHorizon int64
	advancedAt   int64 // uptime
	watchedFrom  int64 // uptime

	// Each new token since watchedFrom says what the time was at uptime 0.
	// This is the earliest of those claims, or 0 if there was none.
	earliest int64
}

func (p *pace) witness(claim int64) {
	if p.earliest == 0 || claim < p.earliest {
		p.earliest = claim
	}
}

// latest is the present, even if the wall clock has fallen far behind.
func (tx *Tx) latest() int64 {
	return max(tx.env.Now, tx.State.pace.firstHorizon+tx.env.Window+tx.env.Uptime)
}

// AdvanceHorizon moves the horizon towards the present less the window. It
// moves no faster than monotonic time, so a wild clock cannot expire fresh
// tokens. That alone would never make up for time without an arbiter, so it
// may also jump to a time that the clock and every caller of a whole window
// agree has passed.
func (tx *Tx) AdvanceHorizon() {
	s, p, env := tx.State, &tx.State.pace, tx.env
	allowed := s.Horizon + env.Uptime - p.advancedAt
	p.advancedAt = env.Uptime
	if env.Uptime-p.watchedFrom >= env.Window {
		allowed = max(allowed, p.earliest+env.Uptime-env.Window)
		p.watchedFrom, p.earliest = env.Uptime, 0
	}
	s.Horizon = max(s.Horizon, min(allowed, env.Now-env.Window))
}

type oldToken struct {
	token ids.Token
	record
}

// oldTokens reads the next records below the horizon.
func (v *View) oldTokens(state *State, limit int) (old []oldToken) {
	from := tokenKey(state.expiredTo).tag(0)
	to := in(tableToken).serial(uint64(state.Horizon) << 16)
	v.scan(from, to, limit, func(k key, data []byte) {
		e := oldToken{token: k.tokenAt(1)}
		v.decode(k, data, &e.record)
		old = append(old, e)
	})
	return old
}

// PrepareExpiry is PreparePin for ExpireTokens.
func (c Committed) PrepareExpiry(limit int) {
	state := c.State()
	for _, e := range c.oldTokens(&state, limit) {
		c.lives(e.record)
	}
}

// ExpireTokens drops up to limit records below the horizon, and reports
// whether there may be more. It passes each record once. One whose hold or
// snapshot still lives is left for retire, and a forward for SettleForward.
func (tx *Tx) ExpireTokens(limit int) (more bool) {
	old := tx.oldTokens(tx.State, limit)
	for _, e := range old {
		tx.State.expiredTo = e.token
		if e.outcome == forwarded {
			tx.put(in(tableOldForward).token(e.token), &pointer{uint64(e.shard)})
		} else if !tx.lives(e.record) {
			tx.remove(tokenKey(e.token))
		}
	}
	return len(old) == limit
}

// lives reports whether the thing that a record made is still there.
func (v *View) lives(rec record) bool {
	switch rec.outcome {
	case held:
		return v.has(holdKey(ids.Hold{Holder: rec.holder, Serial: rec.serial}))
	case published:
		_, err := v.Snapshot(ids.Snapshot{Shard: v.shard, Serial: rec.serial})
		return err == nil
	}
	return false
}

// retire drops the record of a thing that has just gone, if expiry has
// already passed it by.
func (tx *Tx) retire(token ids.Token) {
	if bytes.Compare(token[:], tx.State.expiredTo[:]) <= 0 {
		tx.remove(tokenKey(token))
	}
}

// A Forward is a token that another shard was asked to decide.
type Forward struct {
	Token ids.Token
	To    ids.Shard
}

// OldForwards lists the forwards below the horizon whose records are still kept.
func (v *View) OldForwards(after ids.Token, limit int) []Forward {
	var found []Forward
	v.scan(in(tableOldForward).token(after).tag(0), in(tableOldForward).end(), limit, func(k key, data []byte) {
		var to pointer
		v.decode(k, data, &to)
		found = append(found, Forward{k.tokenAt(1), ids.Shard(to.to)})
	})
	return found
}

// ForwardSettled reports whether a token has no record here, and can never get one.
func (tx *Tx) ForwardSettled(token ids.Token) bool {
	return token.UnixMilli() < tx.State.Horizon && !tx.has(tokenKey(token))
}

// SettleForward drops the record of a forward that its other shard calls settled.
func (tx *Tx) SettleForward(token ids.Token) {
	if k := in(tableOldForward).token(token); tx.has(k) {
		tx.remove(k)
		tx.remove(tokenKey(token))
	}
}
