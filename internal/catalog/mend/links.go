package mend

import (
	"errors"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// relink leaves each link with one hold, and no hold without its link (I10).
//
// Every link gets a new token and a new hold. It may have died in the lost commits, and the release
// of its old hold may still be on its way.
func (m *mender) relink() {
	for _, tx := range m.shards {
		for k := range keysUnder(&tx.View, schema.Table(schema.TableLinkTo)) {
			if link, found := tx.LinkTo(ids.Layer{Shard: k.ShardAt(1), Serial: k.LastSerial()}); found {
				m.pinAgain(tx, link)
			}
		}
	}
	for _, tx := range m.shards {
		for k := range keysUnder(&tx.View, schema.Table(schema.TableHold).Holder(schema.LinkHolder)) {
			if hold, _ := linkHold(tx, k.LastSerial()); !m.hasLink(hold) {
				tx.ReleaseLink(hold.ID, 0)
			}
		}
	}
}

// pinAgain leaves a link without a hold if its parent is gone. markLosses then finds it.
func (m *mender) pinAgain(tx *catalog.Tx, link schema.Layer) {
	if !tx.Referenced(link.ID.Serial) {
		tx.CondemnRow(link, m.Now)
		return
	}
	parent, exists := m.shard(link.Parent.Shard)
	if !exists {
		return
	}
	// The parent's shard judges the token's age.
	link.Token = ids.LinkTokenAt(parent.State.Reached(m.Window), tx.Shard, tx.NewSerial())
	link.EarlyHold = 0
	tx.PutLayer(link)
	_, err := parent.AnswerLink(catalog.LinkRequest{
		LinkPin: catalog.LinkPin{Parent: link.Parent, Token: link.Token}, Caller: catalog.Caller{Durable: true},
	})
	if _, refused := errors.AsType[schema.Refusal](err); !refused {
		parent.Fail(err)
	}
}

func linkHold(tx *catalog.Tx, serial uint64) (_ schema.Hold, found bool) {
	return tx.Hold(ids.Hold{Shard: tx.Shard, Holder: schema.LinkHolder, Serial: serial})
}

// hasLink counts a dying link too, whose children must be deleted before its parent (I7).
func (m *mender) hasLink(hold schema.Hold) bool {
	owner, exists := m.shard(hold.Token.Shard())
	if !exists {
		return false
	}
	if link, _ := owner.LinkTo(hold.Layer); link.Token == hold.Token {
		return true
	}
	for k := range keysUnder(&owner.View, schema.DyingToKey(hold.Layer)) {
		if link, _ := owner.LayerOrLink(k.LastSerial()); link.Token == hold.Token {
			return true
		}
	}
	return false
}
