package catalog_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A chain with a missing layer must keep the links that it has, and must get no new one (I13).
func TestAChainWithAMissingLayerGetsNoNewLink(t *testing.T) {
	s := newScript(t)
	s.play("add t1 - Root Head; publish t2 Head")
	s.decide(func(tx *catalog.Tx) {
		pin := func(link uint64) catalog.LinkPin {
			return catalog.LinkPin{Parent: s.layers["Head"], Token: ids.LinkTokenAt(tx.Env.Now, 1, link)}
		}
		_, err := tx.AnswerLink(catalog.LinkRequest{LinkPin: pin(1), ForChild: true})
		if err != nil {
			t.Errorf("while the chain was whole, a new link was refused: %v", err)
		}
		recovery.NoteMissingAtSalvage(tx, s.layers["Root"], schema.Finding{})

		_, err = tx.AnswerLink(catalog.LinkRequest{LinkPin: pin(2), ForChild: true})
		if err == nil {
			t.Error("a new link got a hold")
		} else if !errors.Is(err, schema.ErrMissing) {
			t.Errorf("a new link was refused for the wrong reason: %v", err)
		}
		_, err = tx.AnswerLink(catalog.LinkRequest{LinkPin: pin(3)})
		if err != nil {
			t.Errorf("an existing link could not repeat its pin: %v", err)
		}
	})
}
