package registry

import (
	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// NoteCommand records what one of a holder's commands has said of itself.
func NoteCommand(tx *catalog.Tx, holder uint32, state api.CommandState) {
	tx.Housekeeping()
	switch key := schema.CommandKey(holder); {
	case state == api.CommandState_COMMAND_STATE_ENDED:
		tx.DeleteRow(key) // Any other command of the holder puts it back.
	case !tx.Has(key):
		tx.PutKey(key)
	}
}
