package client

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// HeadSuffix may follow a sandbox's name or ID where its head is meant. Nothing that deletes takes such a text.
const HeadSuffix = "@head"

// IsSandbox reports whether a text is one for PinSandbox, and not a snapshot's name or ID.
func IsSandbox(target string) bool {
	if _, err := ids.ParseSandbox(strings.TrimSuffix(target, HeadSuffix)); err == nil {
		return true
	}
	return ids.IsSandboxName(target) && !IsName(target)
}

// PinSandbox holds the files of a sandbox's head for reading, and does not open the sandbox.
// It works even if the snapshot from which the sandbox was created has been deleted.
func (h *Host) PinSandbox(ctx context.Context, sandbox string) (*Hold, error) {
	box, err := h.c.Sandbox(ctx, strings.TrimSuffix(sandbox, HeadSuffix))
	if err != nil {
		return nil, err
	}
	for {
		hold, err := h.pinHead(ctx, box)
		if err == nil || api.ReasonOf(err).Retryable() {
			return hold, err
		}
		// A checkpoint may have come since, and let the earlier head go.
		later, failure := h.c.Sandbox(ctx, box.Id)
		if failure != nil {
			return nil, failure
		}
		if later.Sequence == box.Sequence {
			return nil, err
		}
		box = later
	}
}

func (h *Host) pinHead(ctx context.Context, box *api.Sandbox) (*Hold, error) {
	switch {
	case box.Deleted:
		return nil, fmt.Errorf("%w: the sandbox %s is deleted", api.NotFound, box.Id)
	case box.Head == "":
		return nil, fmt.Errorf("%w: %s has no files yet", api.SandboxEmpty, box.Name)
	case box.BaseLayer == "", h.grant != "":
		return h.Pin(ctx, box.Head)
	}
	// The pin is durable because it could not be made again once the sandbox has a checkpoint.
	return h.pin(ctx, &api.PinRequest{Target: &api.PinRequest_Layer{Layer: box.BaseLayer}, CitedSandbox: box.Id, Durable: true})
}
