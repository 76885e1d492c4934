package registry

import (
	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// NoteCommand records what one of a holder's commands has said of itself.
func NoteCommand(tx *catalog.Tx, holder uint32, state api.CommandState) {
	tx.Housekeeping()
	switch key := schema.CommandKey(holder); {
	case state == api.CommandState_COMMAND_STATE_LAST_ENDED:
		tx.PutRow(key, &schema.Command{Last: true})
	case state == api.CommandState_COMMAND_STATE_ENDED:
		tx.DeleteRow(key) // Any other command of the holder puts it back.
	case !tx.Has(key):
		tx.PutRow(key, &schema.Command{})
	}
}

// RetireCommands fences a holder whose last command has ended, and which has since been found to hold nothing.
func RetireCommands(tx *catalog.Tx, holder ids.Holder) {
	_, isWatched := tx.Watched(holder.Number)
	hasTicket := tx.Count(schema.TicketsKey().Holder(holder.Number), 1) > 0
	if isWatched || hasTicket { // Whoever was given its hold may pin again.
		return
	}
	if _, err := tx.Fence(holder, "its only command has ended, and its holds were released"); err == nil {
		tx.DeleteRow(schema.CommandKey(holder.Number))
	}
}
