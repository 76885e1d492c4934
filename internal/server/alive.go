package server

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/late"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
)

// This file keeps a mistaken ID from ending the holds of a host that runs. See journal/safe-defaults.md.

// livenessTimeout is how long a release for another holder waits for shard 0.
const livenessTimeout = 1500 * time.Millisecond

func (c calls) ReadLiveness(ctx context.Context, req *api.ReadLivenessRequest) (*api.ReadLivenessResponse, error) {
	return via((*Local).ReadLiveness, (*peer).ReadLiveness).on(ctx, c, 0, req)
}

// ReadLiveness succeeds if a release may end a hold of another holder. It runs on shard 0.
func (l *Local) ReadLiveness(ctx context.Context, req *api.ReadLivenessRequest) (*api.ReadLivenessResponse, error) {
	attestation, err := late.NewAttestation(req.Token, req.Holder)
	if err != nil {
		return nil, err
	}
	heard := l.listen([]ids.Holder{{Number: req.Holder}})
	// To a leader that has been replaced, every holder is silent. The commit and the bucket prove that this one has not (I2, G22).
	return ownership.Answer(ctx, l.Arbiter, l.Owner, arbiter.Grant, func(tx *catalog.Tx) (*api.ReadLivenessResponse, error) {
		return &api.ReadLivenessResponse{}, attestation.Accept(tx, heard)
	})
}

// FenceHost refuses to fence a holder that still sends heartbeats, unless the request overrides that.
func (l *Local) FenceHost(ctx context.Context, req *api.FenceHostRequest) (*api.FenceHostResponse, error) {
	_, invalid := ids.ParseHolder(req.Holder) // The shard says what is wrong with it.
	if req.EvenIfAlive || req.Rebooted || invalid != nil {
		return l.Fences.FenceHost(ctx, req)
	}
	_, err := l.FenceHosts(ctx, &api.FenceHostsRequest{Token: req.Token, Holders: []string{req.Holder}, Reason: req.Reason, Caller: req.Caller})
	return &api.FenceHostResponse{}, err
}

// FenceHosts is FenceHost for many holders.
func (l *Local) FenceHosts(ctx context.Context, req *api.FenceHostsRequest) (*api.FenceHostsResponse, error) {
	return l.Fences.FenceHosts(ctx, req, l.listen)
}

// listen returns nil if all the holders are silent. It asks about each, so that the waits for their heartbeats run side by side.
func (l *Local) listen(holders []ids.Holder) error {
	const mostNamed = 5
	var alive []string
	var undecided error
	view := l.Arbiter.Committed()
	secret := []byte(view.State().Secret)
	for _, holder := range holders {
		liveness, err := l.Detector.Liveness(holder.Number)
		switch {
		case err != nil:
			return err
		case liveness == api.Liveness_LIVENESS_UNSPECIFIED:
			undecided = api.Errorf(api.Unavailable, "a holder was heard from just now, so the node listens for its heartbeats; retry, or pass --even-if-alive")
		case liveness == api.Liveness_LIVENESS_ALIVE && len(alive) < mostNamed:
			row := view.SignedHolder(secret, holder.Number)
			alive = append(alive, fmt.Sprintf("%v of %.60q", row.ID, row.Host))
		}
	}
	if len(alive) > 0 {
		return fmt.Errorf("nothing was changed, because the node still hears %s: %w", strings.Join(alive, ", "), schema.HolderAlive)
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
		_, err := l.Peers.ReadLiveness(asking, &api.ReadLivenessRequest{Holder: hold.Holder, Token: req.ForAnotherToken})
		cancel()
		if _, isAnswer := api.StatedReason(err); isAnswer {
			return nil, err
		}
		if err != nil {
			return nil, api.Errorf(api.Unavailable, "shard 0 does not say whether the holder still sends heartbeats; "+
				"retry, or pass --even-if-alive: %v", err)
		}
	}
	return l.Shard.Release(ctx, req)
}
