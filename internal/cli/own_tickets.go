package cli

import (
	"context"

	"github.com/tidemark/tidemark/client"
)

// An attach that is killed leaves its ticket, for which gc resume would wait after a salvage. Later commands on
// its machine hand that back once its VM has ended. After an error the ticket stays, which is safe.

// returnTicketsOfEarlierBoots leaves the holds of those boots as they are.
func (r *remote) returnTicketsOfEarlierBoots(ctx context.Context, dir string) {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	paths, _ := journalsIn(dir, isVM)
	for _, path := range paths {
		if !isFromEarlierBoot(path) || !client.JournalHasTickets(path) {
			continue
		}
		if journal, err := r.OpenJournal(ctx, path); err == nil {
			journal.TakeOver()
			_ = journal.ReturnTickets(ctx)
			_ = journal.Close()
		}
	}
}

// endJournalsOf ends the journals and the tickets of the dead runs whose holds have just been released.
func (r *remote) endJournalsOf(ctx context.Context, dir string, holds []string) {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	paths, _ := journalsIn(dir, isVM)
	for _, path := range paths {
		if client.JournalHasHold(path, holds...) {
			_, _ = r.recoverJournal(ctx, path, isVM)
		}
	}
	// The journal of an attach that was given its hold has only a ticket.
	paths, _ = journalsIn(dir, func(owner string) bool { return !isVM(owner) })
	for _, path := range paths {
		if client.JournalHasTickets(path) {
			_, _ = r.recoverJournal(ctx, path, isVM)
		}
	}
}
