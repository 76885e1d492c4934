package volume

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// A place as a sandbox's writer never expires, so it must not be forgotten. Until a volume's record has it, the
// journal of holds does. From before that record goes until the catalog has freed it, an empty file does.
// After that the journal has the close, until the bucket does.
// The file needs no sync, since a machine that reboots fences its earlier holder.

// closingPrefix begins the name of such a file. The sandbox's ID, the generation and the holder follow, after dots.
const closingPrefix = "closing."

const placePollInterval = 5 * time.Millisecond

// openSandbox takes a place, and returns the hold that has it.
func (h *holds) openSandbox(ctx context.Context, sandbox string, takeOver uint64, grant string) (client.Kept, error) {
	return h.takePlace(ctx, grant, func(ctx context.Context, host *client.Host) (kept client.Kept, err error) {
		id := host.GrantedSandbox()
		if grant == "" {
			id, err = host.Client().SandboxID(ctx, sandbox)
			sandbox = id
		}
		if err == nil {
			err = h.awaitOwnPlaces(ctx, id)
		}
		if err == nil {
			kept.Hold, err = host.Previewing(h.readAhead).OpenSandbox(ctx, sandbox, takeOver)
		}
		return kept, err
	})
}

// openNewSandbox is openSandbox for one that it creates.
func (h *holds) openNewSandbox(ctx context.Context, name string, from client.SandboxOptions, grant string) (client.Kept, error) {
	return h.takePlace(ctx, grant, func(ctx context.Context, host *client.Host) (kept client.Kept, err error) {
		granted, _ := host.Grant()
		err = h.awaitOwnPlaces(ctx, cmp.Or(granted.NewSandbox, name))
		if err == nil {
			kept.Hold, err = h.previewingFork(host, cmp.Or(granted.Source, from.Source)).OpenNewSandbox(ctx, name, from)
		}
		return kept, err
	})
}

// takePlace gives open a host that journals its request, and that has the grant if there is one.
func (h *holds) takePlace(ctx context.Context, grant string, open func(context.Context, *client.Host) (client.Kept, error)) (client.Kept, error) {
	ctx, cancel := within(ctx, h.tasks.ctx)
	defer cancel()
	if grant != "" {
		kept, err := h.claimWith(ctx, grant, open)
		if err == nil && placeOf(kept) == nil { // An earlier call has used the grant for something else.
			h.releaseUseless(kept)
			return client.Kept{}, client.ErrGrantUsed
		}
		return kept, err
	}
	owner := rand.Text()
	host, err := h.journalled(ctx, owner)
	if err != nil {
		return client.Kept{}, err
	}
	kept, err := open(ctx, host)
	kept.Owner = owner
	return kept, err
}

// awaitOwnPlaces waits until this host has freed the places in a sandbox that it no longer wants, such as that of an
// open which a restart has cut short. They would make the next open fail for good. The journal must be open.
func (h *holds) awaitOwnPlaces(ctx context.Context, sandbox string) error {
	ctx, cancel := within(ctx, h.tasks.ctx)
	defer cancel()
	defer waits.Begin("this host to free its earlier place in a sandbox").End()
	for h.journal.IsSettling(sandbox) || h.countClosing(sandbox, 0) > 0 {
		if !clock.Sleep(ctx, placePollInterval) {
			return fmt.Errorf("%w: this host has yet to free its earlier place in the sandbox: %w", api.Unavailable, ctx.Err())
		}
	}
	return nil
}

// countClosing changes and returns the number of a sandbox's places that closeSandbox is freeing.
func (h *holds) countClosing(sandbox string, change int) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	count := h.closing[sandbox] + change
	h.closing[sandbox] = count
	if count == 0 {
		delete(h.closing, sandbox)
	}
	return count
}

func placeOf(k client.Kept) *client.SandboxWriter {
	if k.Hold == nil || k.Foreign {
		return nil
	}
	return k.Hold.Writer()
}

// closeUnclaimed frees the place that came with a hold, unless a volume has gone on from that hold.
func (h *holds) closeUnclaimed(k client.Kept) {
	if place := placeOf(k); place != nil && !h.isWriting(*place) {
		h.closeSandbox(*place)
	}
}

// closeSandbox frees a place in the background, or leaves that to the next Manager.
func (h *holds) closeSandbox(place client.SandboxWriter) {
	path := filepath.Join(h.dir, closingPrefix+formatPlace(place))
	if err := errors.Join(os.WriteFile(path, nil, 0o600), h.released.addPlace(place)); err != nil {
		h.log.Warn("the closing of a sandbox was not recorded, so after a restart or a salvage it may need a takeover", "sandbox", place.ID, "error", err)
	}
	h.countClosing(place.ID, 1)
	h.startReleasing(func(ctx context.Context) {
		defer h.countClosing(place.ID, -1)
		var pause backoff.Backoff
		wait := waits.For("a sandbox to be closed")
		defer wait.End()
		for {
			host, err := h.journalled(ctx, "")
			if err == nil {
				err = host.CloseSandbox(ctx, place)
			}
			if isFreed(err) {
				_ = os.Remove(path) // if it stays, the next Manager closes the sandbox again, which does nothing
				return
			}
			wait.Failed(err)
			if pause.Wait(ctx) != nil { // The credential may be renewed meanwhile.
				return
			}
		}
	})
}

// isFreed is given the outcome of a close, and reports whether that need not be repeated.
func isFreed(err error) bool {
	return err == nil || errors.Is(err, api.NotFound) || errors.Is(err, api.InvalidArgument)
}

// resumeClosing frees the places that an earlier Manager could not.
func (h *holds) resumeClosing() {
	entries, _ := os.ReadDir(h.dir) // the Manager has just opened this directory
	for _, entry := range entries {
		rest, isClosing := strings.CutPrefix(entry.Name(), closingPrefix)
		if place, isPlace := parsePlace(rest); isClosing && isPlace {
			h.closeSandbox(place)
		}
	}
}

func formatPlace(place client.SandboxWriter) string {
	return fmt.Sprintf("%s.%d.%s", place.ID, place.Generation, place.Holder)
}

func parsePlace(text string) (place client.SandboxWriter, isPlace bool) {
	parts := strings.Split(text, ".")
	if len(parts) != 3 {
		return place, false
	}
	generation, _ := strconv.ParseUint(parts[1], 10, 64) // a node refuses 0
	return client.SandboxWriter{ID: parts[0], Generation: generation, Holder: parts[2]}, true
}
