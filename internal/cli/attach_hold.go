package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// This file finds the hold that attach serves from. The owner of that hold, in
// the journal, is "attach TARGET ADDRESS", because a VM knows its disk by the address.

func isHold(target string) bool { return strings.HasPrefix(target, "p") && !client.IsName(target) }

// parseOwner returns what an earlier attach was told to serve, and where.
func parseOwner(owner string) (target, address string) {
	target, address, _ = strings.Cut(strings.TrimPrefix(owner, "attach "), " ")
	return target, address
}

// address returns the address at which attach will listen. It is empty if attach picks a new one,
// to which no earlier VM can reconnect.
func (a *attachment) address() (string, error) {
	if a.socket != "" {
		return filepath.Abs(a.socket)
	}
	if strings.HasSuffix(a.listen, ":0") {
		return "", nil
	}
	return a.listen, nil
}

// hold returns the hold to serve from. It prefers the hold that a dead run served at the same
// address, because a name may have moved since, and the VM must get the same bytes as before.
func (a *attachment) hold(ctx context.Context, target string) (*client.Hold, error) {
	a.takesTickets = true
	address, err := a.address()
	if err != nil {
		return nil, err
	}
	dir, err := a.journalDir(ctx)
	if err != nil {
		return nil, err
	}
	a.returnTicketsOfEarlierBoots(ctx, dir) // Recover would forget them.
	earlier, err := a.earlierAt(ctx, dir, address, target)
	if err != nil {
		return nil, err
	}
	if earlier != nil && !earlier.Foreign {
		fmt.Fprintf(os.Stderr, "tidemark: serving again from hold %s, which an earlier attach left\n", earlier.Hold.ID())
		a.awaited.Store(true)
		go a.takeTicket(context.WithoutCancel(ctx), earlier.Hold)
		return earlier.Hold, nil
	}
	owner := "attach " + target + " " + address
	if isHold(target) && earlier == nil {
		if err := a.startJournal(ctx, dir); err != nil {
			return nil, err
		}
		hold, err := a.journal.OpenHold(ctx, target, owner)
		if err == nil {
			go a.takeOwnTicket(context.WithoutCancel(ctx), dir)
		}
		return hold, err
	}
	host, err := a.ownHostFor(ctx, owner)
	if err != nil {
		return nil, err
	}
	if client.IsName(target) && !servedInThisBoot(dir, address, earlier) {
		return pinName(ctx, host, target, earlier)
	}
	if earlier != nil {
		return host.Citing(earlier.Hold.ID()).PinLayerWithKey(ctx, earlier.Hold.Head(), earlier.Hold.EncryptionKey())
	}
	hold, err := host.PinAny(ctx, target)
	if errors.Is(err, api.SnapshotDeleted) || errors.Is(err, api.NotFound) {
		// The hold of another address may be another VM's, so this run takes its own.
		left := a.holdLeftOf(ctx, dir, target)
		if left != nil {
			return host.Citing(left.ID()).PinLayerWithKey(ctx, left.Head(), left.EncryptionKey())
		}
	}
	return hold, err
}

// takeTicket is for a run that makes no request. The earlier run may have handed its ticket back.
func (a *attachment) takeTicket(ctx context.Context, hold *client.Hold) {
	_ = a.Host(hold.Request().GetHolder()).Journalled(a.journal, "").TakeTicket(ctx) // The hold works without one.
}

// takeOwnTicket is for a run that was given its hold. It runs in the background, since that hold works while shard 0 is down.
func (a *attachment) takeOwnTicket(ctx context.Context, dir string) {
	host, err := a.ownHolder(ctx, dir)
	if err == nil {
		err = host.Journalled(a.journal, "").TakeTicket(ctx)
	}
	if err != nil && !errors.Is(err, client.ErrClosed) {
		fmt.Fprintln(os.Stderr, "tidemark: attach has no ticket, so deletion will not wait for it after a salvage:", escapeLines(err.Error()))
	}
}

// pinName pins what a name points to now. The hold of an earlier boot says nothing about that, and its VM has ended.
func pinName(ctx context.Context, host *client.Host, name string, earlier *client.Kept) (*client.Hold, error) {
	hold, err := host.PinAny(ctx, name)
	if err != nil {
		return nil, err
	}
	if earlier != nil && earlier.Hold.Head() != hold.Head() {
		fmt.Fprintf(os.Stderr, "tidemark: %s has moved since an earlier boot served layer %s here; serving layer %s\n",
			name, earlier.Hold.Head(), hold.Head())
	}
	return hold, nil
}

// earlierAt returns the hold of target that a dead run served at an address, or
// nil. Unless the hold is foreign, its journal becomes this run's.
func (a *attachment) earlierAt(ctx context.Context, dir, address, target string) (*client.Kept, error) {
	paths, err := journalsIn(dir, func(owner string) bool {
		_, at := parseOwner(owner)
		return at != "" && at == address
	})
	if err != nil {
		return nil, err
	}
	var foreign *client.Kept
	for _, path := range paths {
		journal, err := a.openWithRetry(ctx, path)
		if errors.Is(err, client.ErrJournalInUse) {
			continue // that run is alive, so our own attempt to listen will fail
		}
		if err != nil {
			return nil, err
		}
		journal.WithoutEarlyGrants()
		kept, err := journal.Recover(ctx, isVM)
		found := holdOf(kept, target)
		if err == nil && found != nil && !found.Foreign {
			a.journal = journal
			releaseSpares(ctx, kept, found.Hold)
			return found, nil
		}
		if err := errors.Join(err, journal.ReturnTickets(ctx), journal.Close()); err != nil {
			return nil, err
		}
		foreign = cmp.Or(foreign, found)
	}
	return foreign, nil
}

// releaseSpares releases the second hold of a run that died while it replaced its first.
func releaseSpares(ctx context.Context, kept []client.Kept, used *client.Hold) {
	for _, k := range kept {
		if k.Hold != nil && k.Hold != used && k.Hold.Head() == used.Head() {
			_ = k.Hold.Release(ctx) // after an error, the journal still has it
		}
	}
}

// openWithRetry opens a journal. If it is locked, it retries for a moment, in case the lock belongs
// to a run that is exiting or to a command that only looks at the journal.
func (a *attachment) openWithRetry(ctx context.Context, path string) (*client.Journal, error) {
	deadline := time.Now().Add(2 * time.Second)
	for {
		journal, err := a.OpenJournal(ctx, path)
		if !errors.Is(err, client.ErrJournalInUse) || time.Now().After(deadline) || !clock.Sleep(ctx, 50*time.Millisecond) {
			return journal, err
		}
	}
}

// holdLeftOf returns the hold that a dead run still has on a deleted snapshot, or nil.
func (a *attachment) holdLeftOf(ctx context.Context, dir, target string) *client.Hold {
	// After an error here, the caller's own error is the one to report.
	paths, _ := journalsIn(dir, func(owner string) bool {
		served, _ := parseOwner(owner)
		return served == target
	})
	for _, path := range paths {
		kept, _ := a.recoverJournal(ctx, path, isVM)
		found := holdOf(kept, target)
		if found != nil {
			return found.Hold
		}
	}
	return nil
}

func holdOf(kept []client.Kept, target string) *client.Kept {
	for _, k := range kept {
		served, _ := parseOwner(k.Owner)
		if k.Hold != nil && (target == served || target == k.Hold.Snapshot() || target == k.Hold.Head()) {
			return &k
		}
	}
	return nil
}
