package schema

import "github.com/tidemark/tidemark/internal/ids"

// An outcome is the kind of decision that a token got. The values are stored.
type outcome uint8

const (
	OutcomeRefused outcome = iota + 1
	OutcomeHeld
	OutcomePublished
	OutcomeForwarded
	OutcomeLoaded
	OutcomeRenamed
	OutcomeChanged // an expiry, a quota or a retention rule
)

// A TokenRecord is the decision on a token (I8).
type TokenRecord struct {
	Fingerprint [8]byte
	Holder      uint32 // the only one that a retry is answered to
	Outcome     outcome

	Refusal Refusal   // refused
	Serial  uint64    // the hold, the snapshot, the first synthetic layer, or what a name pointed to
	Layer   uint64    // held
	Added   uint8     // held: how many layers the request added, ending in that one
	Shard   ids.Shard // forwarded, renamed
	Opening Opening   // held or forwarded, if the request opened a sandbox
}

func (r *TokenRecord) fields(c *codec) {
	c.fixed(r.Fingerprint[:])
	number(c, &r.Holder)
	number(c, &r.Outcome)
	switch r.Outcome {
	case OutcomeRefused:
		number(c, &r.Refusal)
	case OutcomeHeld:
		number(c, &r.Serial)
		number(c, &r.Layer)
		number(c, &r.Added)
		r.Opening.lastFields(c)
	case OutcomePublished, OutcomeLoaded, OutcomeSandbox:
		number(c, &r.Serial)
	case OutcomeForwarded:
		number(c, &r.Shard)
		r.Opening.lastFields(c)
	case OutcomeRenamed:
		number(c, &r.Shard)
		number(c, &r.Serial)
	case OutcomeChanged:
	default:
		c.damaged = true
	}
}

// FurtherTokenKey is the key of a holder's record, if another holder had sent the token first.
func FurtherTokenKey(t ids.Token, holder uint32) Key { return TokenKey(t).Holder(holder) }

// RecordKey returns the key under which a holder's request was decided.
func (v *View) RecordKey(t ids.Token, holder uint32) Key {
	if further := FurtherTokenKey(t, holder); v.Has(further) {
		return further
	}
	return TokenKey(t)
}

// A Forward is a token that another shard was asked to decide.
type Forward struct {
	Token ids.Token
	To    ids.Shard
}

// OldForwards lists the forwards below the horizon whose records are still kept.
func (v *View) OldForwards(after ids.Token, limit int) []Forward {
	var found []Forward
	v.Scan(Table(TableOldForward).Token(after).Tag(0), Table(TableOldForward).End(), limit, func(k Key, data []byte) {
		var to Pointer
		v.DecodeRow(k, data, &to)
		found = append(found, Forward{k.TokenAt(1), ids.Shard(to.To)})
	})
	return found
}
