package server

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
)

// This file keeps a mistaken ID from ending the holds of a host that runs. See journal/safe-defaults.md.

// livenessTimeout is how long a release for another holder waits for shard 0.
const livenessTimeout = 1500 * time.Millisecond

func (c calls) ReadLiveness(ctx context.Context, req *api.ReadLivenessRequest) (*api.ReadLivenessResponse, error) {
	return via((*Local).ReadLiveness, (*peer).ReadLiveness).on(ctx, c, 0, req)
}

// ReadLiveness says whether a holder still sends heartbeats. It runs on shard 0.
func (l *Local) ReadLiveness(ctx context.Context, req *api.ReadLivenessRequest) (*api.ReadLivenessResponse, error) {
	liveness, err := l.Detector.Liveness(req.Holder)
	if err != nil {
		return nil, err
	}
	// To a leader that has been replaced, every holder is silent. The commit and the lease prove that this one has not (I2, G22).
	return ownership.Answer(ctx, l.Arbiter, l.Owner, arbiter.Grant, func(tx *catalog.Tx) (*api.ReadLivenessResponse, error) {
		tx.AllowEarly()
		return &api.ReadLivenessResponse{Liveness: liveness}, nil
	})
}

// FenceHost refuses to fence a holder that still sends heartbeats, unless the request overrides that.
func (l *Local) FenceHost(ctx context.Context, req *api.FenceHostRequest) (*api.FenceHostResponse, error) {
	if req.EvenIfAlive || req.Rebooted {
		return l.Shard.FenceHost(ctx, req)
	}
	holder, _ := ids.ParseHolder(req.Holder) // The shard refuses an ID that is invalid or unknown.
	view := l.Arbiter.Committed()
	if view.KnowsAs([]byte(view.State().Secret), holder) {
		liveness, err := l.Detector.Liveness(holder.Number)
		if err != nil {
			return nil, err
		}
		if err := requireSilent(liveness); err != nil {
			return nil, err
		}
	}
	if view.Err() != nil {
		return nil, view.Err()
	}
	return l.Shard.FenceHost(ctx, req)
}

// FenceHosts is FenceHost for many holders.
func (l *Local) FenceHosts(ctx context.Context, req *api.FenceHostsRequest) (*api.FenceHostsResponse, error) {
	return l.Shard.FenceHosts(ctx, req, func(holders []ids.Holder) error {
		if req.EvenIfAlive {
			return nil
		}
		return l.requireAllSilent(holders)
	})
}

func (l *Local) requireAllSilent(holders []ids.Holder) error {
	const mostNamed = 5
	all, err := l.Detector.LivenessOfAll(holders)
	if err != nil {
		return err
	}
	var alive []string
	var undecided error
	view := l.Arbiter.Committed()
	secret := []byte(view.State().Secret)
	for i, holder := range holders {
		liveness := all[i]
		if liveness == api.Liveness_LIVENESS_ALIVE && len(alive) < mostNamed {
			alive = append(alive, fmt.Sprintf("%v of %.60q", holder, view.SignedHolder(secret, holder.Number).Host))
		}
		if undecided == nil {
			undecided = requireSilent(liveness)
		}
	}
	if len(alive) > 0 {
		return api.Errorf(api.HolderAlive, "none was fenced, because some still send heartbeats, such as %s; "+
			"stop those hosts first, or leave them out, or pass --even-if-alive", strings.Join(alive, ", "))
	}
	return undecided
}

// Release ends a hold for another holder only once shard 0 has said that the holder sends no heartbeats.
func (l *Local) Release(ctx context.Context, req *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	if !req.ForAnother {
		return l.Shard.Release(ctx, req)
	}
	hold, _ := ids.ParseHold(req.Hold) // The shard refuses an invalid ID.
	view := l.Arbiter.Committed()
	_, inForce := view.LiveHold(hold)
	if view.Err() != nil {
		return nil, view.Err()
	}
	if inForce {
		asking, cancel := context.WithTimeout(ctx, livenessTimeout)
		reply, unanswered := l.Peers.ReadLiveness(asking, &api.ReadLivenessRequest{Holder: hold.Holder})
		cancel()
		if unanswered != nil {
			return nil, api.Errorf(api.Unavailable, "shard 0 does not say whether the holder still sends heartbeats; "+
				"retry, or pass --even-if-alive: %v", unanswered)
		}
		if err := requireSilent(reply.GetLiveness()); err != nil {
			return nil, err
		}
	}
	return l.Shard.Release(ctx, req)
}

func requireSilent(liveness api.Liveness) error {
	switch liveness {
	case api.Liveness_LIVENESS_SILENT:
		return nil
	case api.Liveness_LIVENESS_ALIVE:
		return api.Errorf(api.HolderAlive, "the holder still sends heartbeats, so its VMs may need its holds; "+
			"check its ID with tidemark holders, and stop its host first, or pass --even-if-alive")
	}
	return api.Errorf(api.Unavailable, "the holder was heard from just now, or an earlier request was refused, "+
		"so the node listens for its heartbeats; retry, or pass --even-if-alive")
}
