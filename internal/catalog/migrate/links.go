package migrate

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// In each recovery, formats up to 10 gave every link a new hold, and a restore could lose links altogether. A periodic
// pass ended the holds that were left over. The upgrade may come before that pass, so the migration makes it once (I10).

// AwaitsLinks reports whether all that is left is to check the holds of other shards' links.
// That comes last, because it waits for as long as one of those shards is paused.
func AwaitsLinks(s schema.State) bool { return steps.atLastStep(s) && hasUncheckedLinks(s) }

// Those formats noted on every shard that any had been through a recovery.
func hasUncheckedLinks(s schema.State) bool {
	hasRecovered := s.Drop.Version != 0
	return s.Migration.Cleared && hasRecovered && !s.Migration.LinksChecked
}

// NoteLinksChecked records that no hold is left over.
func NoteLinksChecked(tx *catalog.Tx) {
	if tx.State.Migrating() {
		tx.State.Migration.LinksChecked = true
	}
}

func linksAreChecked(tx *catalog.Tx) bool { return !hasUncheckedLinks(*tx.State) }

// PresentToken says what has become of a pin that this shard once made. It returns the token of the shard's link
// to that parent, or zero if there is none. It is not sure while a VM may be reading a child that the shard has
// forgotten, or while an earlier link's children have yet to be deleted (I7).
func PresentToken(tx *catalog.Tx, old catalog.LinkPin) (present ids.Token, sure bool) {
	link, _ := tx.LinkTo(old.Parent)
	switch {
	case link.Token == old.Token:
	case tx.State.WhyPaused() != "", tx.State.InDoubt():
		return ids.Token{}, false
	case tx.Count(schema.DyingToKey(old.Parent), 1) > 0:
		return ids.Token{}, false
	}
	return link.Token, true
}

// EndLeftoverHold releases a link's hold, given the PresentToken of its shard. If that is another link's,
// the hold ends only once that link has its own. It reports whether the hold needs no further look.
func EndLeftoverHold(tx *catalog.Tx, old schema.Hold, present ids.Token) (settled bool) {
	if present == old.Token {
		return true
	}
	if present != (ids.Token{}) {
		successor, err := tx.AnswerLink(catalog.LinkRequest{LinkPin: catalog.LinkPin{Parent: old.Layer, Token: present}, Caller: catalog.Caller{Durable: true}})
		if err != nil || successor.Released {
			return false
		}
	}
	tx.ReleaseLink(old.ID, 0)
	return true
}
