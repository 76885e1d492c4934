package catalog

import (
	"errors"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// CancelPins makes sure that a holder's tokens make no further holds. It returns each token's live hold, or the zero
// ID if it has none. It leaves out the tokens that only their own requests can settle, such as the open of a sandbox.
//
// It neither makes nor ends a reference. An undecided token is recorded as another request's refusal would be (I8).
func (tx *Tx) CancelPins(holder ids.Holder, tokens []ids.Token) (map[ids.Token]ids.Hold, error) {
	if err := tx.State.Serving(); err != nil {
		return nil, err
	}
	if errors.Is(tx.AdmitHolder(holder), schema.UnknownHolder) {
		return nil, schema.UnknownHolder
	}
	tx.RestsOnItself() // The caller forgets these tokens and gets no receipt, so no outcome may be lost.
	holds := map[ids.Token]ids.Hold{}
	for _, token := range tokens {
		if hold, isFinal := tx.cancelPin(Request{Token: token, Holder: holder}); isFinal {
			holds[token] = hold
		}
	}
	return holds, nil
}

func (tx *Tx) cancelPin(req Request) (live ids.Hold, isFinal bool) {
	var rec schema.TokenRecord
	_, decided, err := tx.findRecord(req, &rec)
	if err != nil { // Another holder has the token, and a pin with a grant could still get a further record.
		return live, false
	}
	if !decided {
		_, err := tx.DecideOnce(req, func() (schema.TokenRecord, error) { return rec, schema.TokenMismatch })
		_, refused := errors.AsType[schema.Refusal](err)
		return live, refused
	}
	if rec.Outcome != schema.OutcomeHeld {
		return live, rec.Outcome == schema.OutcomeRefused
	}
	if rec.Added > 0 || rec.Opening != (schema.Opening{}) {
		return live, false
	}
	if hold := (ids.Hold{Shard: tx.Shard, Holder: rec.Holder, Serial: rec.Serial}); tx.HasHold(hold) {
		return hold, true
	}
	return live, true
}
