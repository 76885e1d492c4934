package registry

import (
	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// NoteCommand records what one of a holder's commands has said of itself.
func NoteCommand(tx *catalog.Tx, holder uint32, state api.CommandState) {
	tx.Housekeeping()
	var row schema.Command
	key := schema.CommandKey(holder)
	switch found := tx.Get(key, &row); {
	case row.Last && !isFenced(tx, holder): // Any other report is late.
	case state == api.CommandState_COMMAND_STATE_LAST_ENDED:
		tx.PutRow(key, &schema.Command{Last: true})
	case state == api.CommandState_COMMAND_STATE_ENDED:
		tx.DeleteRow(key) // Any other command of the holder puts it back.
	case !found:
		tx.PutRow(key, &row)
	}
}
