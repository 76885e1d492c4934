package recoverer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
)

// Store is the part of store.Layers that recovering uses. It cannot delete.
type Store interface {
	Founded(ctx context.Context, shard ids.Shard) (bool, error)
}

// A Shard does one shard's share of recovering, for one epoch.
type Shard struct {
	ID      ids.Shard
	Arbiter arbiter.Arbiter
	Store   Store
	Owner   *ownership.Owner
	Peers   api.PeerServiceClient
	Config  config.Collector
	Batch   int // how many items one decision handles
	Log     *slog.Logger
	// EngineShards returns how many shards the engine knows of. It may be nil.
	EngineShards func() int

	// repairing keeps the pages in order. If an answer were applied after that of a later page, it
	// could be from before another forced start, and would then drop what that start has brought
	// back.
	repairing sync.Mutex
}

// decide runs a decision, and returns its result once that may leave the shard (I2, I15).
func decide[T any](ctx context.Context, s *Shard, f func(*catalog.Tx) (T, error)) (T, error) {
	result, err := ownership.Answer(ctx, s.Arbiter, s.Owner, arbiter.Background, f)
	if err != nil {
		err = fmt.Errorf("shard %d: %w", s.ID, err)
	}
	return result, err
}

// RecoverShard takes the step that the request asks for: it repairs a page, or ends the
// recovery. If the request asks for none, it only reports the shard's progress.
func (s *Shard) RecoverShard(ctx context.Context, req *api.RecoverShardRequest) (_ *api.RecoverShardResponse, err error) {
	var next []byte
	if req.Repair {
		next, err = s.repair(ctx, req.From)
		if err != nil {
			return nil, fmt.Errorf("settling shard %d: %v", s.ID, err)
		}
	}
	return decide(ctx, s, func(tx *catalog.Tx) (*api.RecoverShardResponse, error) {
		if req.FinishAt != 0 {
			recovery.FinishRepair(tx, req.FinishAt)
		}
		r := tx.State.Recovery
		return &api.RecoverShardResponse{
			Recovering: r.Recovering(), UnderWay: r.NotResumed(),
			Shards: uint32(tx.State.Shards), Version: r.Version, Missing: tx.State.Losses.Missing, Next: next,
			Dropped: &api.Dropped{Layers: r.Layers, Snapshots: r.Snapshots, Holds: r.Holds, Names: r.Names},
		}, nil
	})
}

var errBusy = errors.New("another pass is under way")

// repair repairs one page of rows and resyncs it. It returns where the next page begins, or nothing
// at the end of the pass.
func (s *Shard) repair(ctx context.Context, from []byte) (next []byte, err error) {
	locked := s.repairing.TryLock()
	if !locked {
		return nil, errBusy
	}
	defer s.repairing.Unlock()
	shards, err := s.countShards(ctx, len(from) == 0)
	if err != nil {
		return nil, err
	}
	page, err := decide(ctx, s, func(tx *catalog.Tx) (recovery.RepairPage, error) {
		registry.LearnShards(tx, shards)
		if !tx.State.Recovery.Scanned() {
			return recovery.RepairPage{}, errors.New("it is still comparing its rows with the bucket")
		}
		return repairUntilNews(tx, from, s.Batch), nil
	})
	if err != nil {
		return nil, err
	}
	for _, id := range page.Lost {
		s.Log.Warn("settling drops a snapshot whose chain is not whole", "snapshot", id)
	}
	return page.Next, s.resync(ctx, page, shards)
}

// repairUntilNews repairs a page. If that ends its table with nothing to tell, it goes on to the next table,
// because each page costs two waits for the bucket (W1). It takes at most one page from each table.
func repairUntilNews(tx *catalog.Tx, from []byte, limit int) recovery.RepairPage {
	for {
		page := recovery.Repair(tx, from, limit)
		news := len(page.Links) + len(page.Lost) + len(page.Named) + len(page.Fenced)
		beginsTable := len(page.Next) == 1 && !bytes.HasPrefix(from, page.Next)
		if news > 0 || !beginsTable {
			return page
		}
		from = page.Next
	}
}

// resync sends each other shard its part of a page. The caller must have locked repairing.
func (s *Shard) resync(ctx context.Context, page recovery.RepairPage, shards int) error {
	resyncs := s.resyncs(page, shards)
	for _, to := range slices.Sorted(maps.Keys(resyncs)) {
		if err := s.send(ctx, resyncs[to]); err != nil {
			return fmt.Errorf("asking shard %d: %v", to, err)
		}
	}
	return nil
}

// countShards returns how many shards there are. Shard 0's list of them may have gone back in time,
// so at the start of a pass it also asks the engine and the bucket. Any one of the three is enough
// to show that a shard exists (I13).
func (s *Shard) countShards(ctx context.Context, first bool) (int, error) {
	view := s.Arbiter.Committed()
	n := view.State().Shards
	if s.ID != 0 || !first || view.Err() != nil {
		return n, view.Err()
	}
	if s.EngineShards != nil {
		n = max(n, s.EngineShards())
	}
	for ; ; n++ {
		if founded, err := s.Store.Founded(ctx, ids.Shard(n)); !founded {
			return n, err
		}
	}
}

// resyncs divides a page into one request for each shard that it concerns.
func (s *Shard) resyncs(page recovery.RepairPage, shards int) map[ids.Shard]*api.ResyncRequest {
	all := map[ids.Shard]*api.ResyncRequest{}
	to := func(shard ids.Shard) *api.ResyncRequest {
		if all[shard] == nil {
			all[shard] = &api.ResyncRequest{Shard: uint32(shard), Intent: page.Intent}
		}
		return all[shard]
	}
	for _, pin := range page.Links {
		to(pin.Parent.Shard).Links = append(to(pin.Parent.Shard).Links, linkMessage(pin))
	}
	for _, id := range page.Named {
		to(id.Shard).Named = append(to(id.Shard).Named, id.Serial)
	}
	if len(page.Fenced) > 0 {
		to(0).Fenced = page.Fenced
		for shard := 1; s.ID == 0 && shard < shards; shard++ {
			to(ids.Shard(shard)).Fenced = page.Fenced
		}
	}
	return all
}

// send sends a resync to another shard, and applies the answer to this shard's links and names.
func (s *Shard) send(ctx context.Context, req *api.ResyncRequest) error {
	reply, err := s.Peers.Resync(ctx, req)
	if err != nil || len(req.Links)+len(reply.Gone) == 0 {
		return err
	}
	names, err := decide(ctx, s, func(tx *catalog.Tx) (names []schema.Name, _ error) {
		for _, link := range req.Links {
			pin := linkPin(link)
			if has(reply.Unheld, pin) {
				recovery.Relink(tx, pin, reply.PresentUnixMs)
			} else if has(reply.ParentsGone, pin) {
				recovery.NoteParentGone(tx, pin)
			} else {
				recovery.NoteParent(tx, pin, !has(reply.Broken, pin))
			}
		}
		for _, serial := range reply.Gone {
			names = append(names, recovery.Unname(tx, ids.Snapshot{Shard: ids.Shard(req.Shard), Serial: serial})...)
		}
		return names, nil
	})
	for _, n := range names {
		s.Log.Warn("settling drops a name whose snapshot is gone", "name", n.Name, "snapshot", n.Snapshot)
	}
	return err
}

// Resync repeats, on this shard, the pins, prepares and fences that another shard relies on. It
// reports those that are no longer possible.
func (s *Shard) Resync(ctx context.Context, req *api.ResyncRequest) (*api.ResyncResponse, error) {
	return decide(ctx, s, func(tx *catalog.Tx) (*api.ResyncResponse, error) {
		// The horizon is used and not the clock, because no wrong clock can move it far ahead.
		reply := &api.ResyncResponse{PresentUnixMs: tx.State.Reached(tx.Env.Window)}
		for _, link := range req.Links {
			hold, err := tx.PinForLink(linkPin(link))
			switch {
			case errors.Is(err, schema.ErrNewEpoch):
				return nil, err
			case errors.Is(err, schema.TokenExpired), hold.Released:
				reply.Unheld = append(reply.Unheld, link)
			case err != nil: // The parent is unknown, is condemned, or is no longer sealed.
				reply.Broken = append(reply.Broken, link)
				if _, final := errors.AsType[schema.Refusal](err); final {
					reply.ParentsGone = append(reply.ParentsGone, link)
				}
			case !tx.Whole(tx.State, hold.Layer):
				reply.Broken = append(reply.Broken, link)
			}
		}
		for _, serial := range req.Named {
			err := names.Prepare(tx, ids.Snapshot{Shard: s.ID, Serial: serial}, req.Intent)
			if err != nil {
				reply.Gone = append(reply.Gone, serial)
			}
		}
		for _, holder := range req.Holders {
			id, err := ids.ParseHolder(req.HolderIds[holder])
			if err != nil {
				id = registry.HolderID(tx, holder)
			}
			tx.RecallHolder(id)
		}
		for _, holder := range req.Fenced {
			recovery.RecallFence(tx, holder)
		}
		return reply, nil
	})
}

func has(links []*api.Link, pin catalog.LinkPin) bool {
	return slices.ContainsFunc(links, func(link *api.Link) bool { return linkPin(link) == pin })
}

func linkMessage(pin catalog.LinkPin) *api.Link {
	return &api.Link{Token: pin.Token[:], ParentShard: uint32(pin.Parent.Shard), ParentSerial: pin.Parent.Serial}
}

func linkPin(link *api.Link) (pin catalog.LinkPin) {
	pin.Parent = ids.Layer{Shard: ids.Shard(link.ParentShard), Serial: link.ParentSerial}
	copy(pin.Token[:], link.Token)
	return pin
}
