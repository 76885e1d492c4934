package catalogtest

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// AdmitOthers sets the flag for callers with no ticket, as a leader of an earlier release may have left it.
func AdmitOthers(tx *catalog.Tx) {
	tx.State.Doubt.Others = schema.Others{Admitted: true, Stamp: tx.Stamp()}
}
