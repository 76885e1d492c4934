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
// journal of holds does, or the record of its image. From before the volume's record goes until the catalog has freed the place, a file does.
// After that the journal has the close, until the bucket does.
// The file needs no sync, since a machine that reboots fences its earlier holder.

// closingPrefix begins the name of such a file. The sandbox's ID, the generation and the holder follow, after dots.
// The file contains the sandbox's name.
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
			kept.Hold, err = host.HoldingEarly(h.readAhead).OpenSandbox(ctx, sandbox, takeOver)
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
			kept.Hold, err = host.HoldingEarly(h.readAhead).OpenNewSandbox(ctx, name, from)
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
	for h.journal.IsSettling(sandbox) || h.isClosing(sandbox) {
		if !clock.Sleep(ctx, placePollInterval) {
			return fmt.Errorf("%w: this host has yet to free its earlier place in the sandbox: %w", api.Unavailable, ctx.Err())
		}
	}
	return nil
}

// countClosing changes the number of a sandbox's places that closeSandbox is freeing. It counts
// them by name too, since a fork knows no ID.
func (h *holds) countClosing(place client.SandboxWriter, change int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, sandbox := range []string{place.ID, place.Name} {
		h.closing[sandbox] += change
		if h.closing[sandbox] == 0 {
			delete(h.closing, sandbox)
		}
	}
}

func (h *holds) isClosing(sandbox string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return sandbox != "" && h.closing[sandbox] > 0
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
	if err := errors.Join(os.WriteFile(path, []byte(place.Name), 0o600), h.released.addPlace(place)); err != nil {
		h.log.Warn("the closing of a sandbox was not recorded, so after a restart or a salvage it may need a takeover", "sandbox", place.ID, "error", err)
	}
	h.countClosing(place, 1)
	h.startReleasing(func(ctx context.Context) {
		defer h.countClosing(place, -1)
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
			name, _ := os.ReadFile(filepath.Join(h.dir, entry.Name())) // without it, a fork of that name does not wait
			place.Name = string(name)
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
