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
	// AwaitsHold says that a forwarded open has shown its place to nobody yet. It is never set before format 12.
	AwaitsHold bool
	ShownStamp uint64 // the stamp of the decision that cleared AwaitsHold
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
		if c.optional(r.AwaitsHold || r.ShownStamp != 0) {
			c.flags(&r.AwaitsHold)
			number(c, &r.ShownStamp)
		}
	case OutcomeRenamed:
		number(c, &r.Shard)
		number(c, &r.Serial)
	case OutcomeChanged:
	default:
		c.damaged = true
	}
}

// A RecordID says which record of a token is meant. It has only the Token, unless another holder had sent that first.
type RecordID struct {
	Token   ids.Token
	further bool
	holder  uint32
}

// FirstRecord identifies the record of the first holder that sent a token.
func FirstRecord(t ids.Token) RecordID { return RecordID{Token: t} }

// FurtherRecord identifies a holder's record, if another holder had sent the token first.
func FurtherRecord(t ids.Token, holder uint32) RecordID { return RecordID{t, true, holder} }

// Key returns the record's key.
func (id RecordID) Key() Key { return id.appendKey(make(Key, 0, 24)) }

func (id RecordID) appendKey(k Key) Key {
	k = k.Tag(TableToken).Token(id.Token)
	if id.further {
		return k.Holder(id.holder)
	}
	return k
}

// Token reads a record of a token.
func (v *View) Token(id RecordID) (rec TokenRecord, found bool) {
	k := id.appendKey(v.key[:0])
	c, found := v.decoder(k)
	if found {
		rec.fields(&c)
	}
	return rec, found && v.decoded(k, &c)
}

// HasToken reports whether a record of a token exists.
func (v *View) HasToken(id RecordID) bool { return v.Has(id.appendKey(v.key[:0])) }

// PutToken stores a record of a token.
func (tx *Tx) PutToken(id RecordID, rec TokenRecord) {
	c := tx.encoder()
	rec.fields(&c)
	tx.put(id.appendKey(tx.key[:0]), c.data)
}

// DeleteToken removes a record of a token.
func (tx *Tx) DeleteToken(id RecordID) { tx.DeleteRow(id.appendKey(tx.key[:0])) }

// RecordOf identifies the record under which a holder's request was decided.
func (v *View) RecordOf(t ids.Token, holder uint32) RecordID {
	if further := FurtherRecord(t, holder); v.HasToken(further) {
		return further
	}
	return FirstRecord(t)
}

// A ListedRecord is a record that Tokens has found.
type ListedRecord struct {
	ID RecordID
	TokenRecord
}

// Tokens lists up to limit records whose keys are in [from, to).
func (v *View) Tokens(from, to Key, limit int) (found []ListedRecord) {
	const holderAt = 1 + len(ids.Token{})
	v.Scan(from, to, limit, func(k Key, data []byte) {
		e := ListedRecord{ID: RecordID{k.TokenAt(1), len(k) > holderAt, k.HolderAt(holderAt)}}
		c := codec{data: data, reading: true}
		e.fields(&c)
		v.decoded(k, &c)
		found = append(found, e)
	})
	return found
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
