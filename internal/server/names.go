package server

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/shard"
)

// copiesDelay is how long a read of a name waits for the leader of shard 0 before it also asks for the name's copies.
const copiesDelay = 250 * time.Millisecond

var nameFromShard0 = via((*Local).GetName, (*peer).GetName)

// GetName answers from the node's lease, if the name is popular.
func (c calls) GetName(ctx context.Context, req *api.GetNameRequest) (*api.GetNameResponse, error) {
	if c.relayed(ctx) || !names.HasKeepers(c.engine.Shards()) {
		return nameFromShard0.routed(ctx, c, req)
	}
	if lease := c.leasedNames.Find(req.Name); lease != nil {
		if lease.Group != 0 {
			noteGroups(ctx, api.FormatGroup(0, lease.Group))
		}
		return &api.GetNameResponse{Snapshot: lease.Snapshot}, nil
	}
	reply, err := c.askForName(ctx, req)
	if err == nil && !c.leads(0) {
		c.leasedNames.NoteUse(req.Name)
	}
	return reply, err
}

func (c calls) LeaseName(ctx context.Context, req *api.GetNameRequest) (*api.LeaseNameResponse, error) {
	return via((*Local).LeaseName, (*peer).LeaseName).on(ctx, c, 0, req)
}

// askForName takes the answer of shard 0 or of the name's copies, whichever comes first.
func (c calls) askForName(ctx context.Context, req *api.GetNameRequest) (*api.GetNameResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fromCopies := sync.OnceValues(func() (*api.GetNameResponse, error) {
		return shard.ResolveFromCopies(ctx, c.Peers(), task.SideBySide, req.Name)
	})
	delay := copiesDelay
	if c.engine.Leader(0) == "" {
		delay = 0
	}
	timer := time.AfterFunc(delay, func() {
		if _, err := fromCopies(); err == nil {
			cancel()
		}
	})
	reply, err := nameFromShard0.routed(ctx, c, req)
	askedCopies := !timer.Stop()
	if api.ReasonOf(err) == api.Unavailable {
		if copied, failure := fromCopies(); failure == nil {
			return copied, nil
		}
	} else if askedCopies {
		cancel()
		_, _ = fromCopies() // Its calls write to this call's origin, so they must end first.
	}
	return reply, err
}

func (c calls) CopyNames(ctx context.Context, req *api.CopyNamesRequest) (*api.CopyNamesResponse, error) {
	return via((*Local).CopyNames, (*peer).CopyNames).on(ctx, c, req.Shard, req)
}

func (c calls) ReadNameCopy(ctx context.Context, req *api.ReadNameCopyRequest) (*api.ReadNameCopyResponse, error) {
	return via((*Local).ReadNameCopy, (*peer).ReadNameCopy).on(ctx, c, req.Shard, req)
}

// GetName relays the reads of a popular name together. The guard has judged each caller, and shard 0 needs only the name.
func (p *peer) GetName(ctx context.Context, req *api.GetNameRequest) (*api.GetNameResponse, error) {
	return p.names.read(ctx, req.Name, func(ctx context.Context) (*api.GetNameResponse, error) {
		return p.Client.GetName(relayedCall{ctx}, &api.GetNameRequest{Name: req.Name})
	})
}
