package shard

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Dropping returns the task that drops what rests on the layers that an operator has given up.
// Its steps are in catalog/recovery/drop.go, and each decision handles about batch rows.
func (s Recovery) Dropping(batch int, log *slog.Logger) task.Task {
	return task.Task{Name: "drop what was given up", Step: (&dropper{Recovery: s, batch: batch, log: log}).step}
}

type dropper struct {
	Recovery
	batch int
	log   *slog.Logger
	dropProgress
}

// dropProgress is how far the passes over holds and links have come. A new leader repeats them, which takes only reads.
type dropProgress struct {
	version    uint64 // of the drop for which they began
	nextHold   schema.Key
	holdsEnded bool
	lastLink   catalog.LinkPin
	untold     error // why some shard has not been told in this pass over the links
}

func (d *dropper) step(ctx context.Context) (time.Duration, error) {
	view := d.Arbiter.Committed()
	state := view.State()
	if d.version != state.Drop.Version {
		d.dropProgress = dropProgress{version: state.Drop.Version}
	}
	hasDescendants := state.Drop.UnderWay && recovery.HasDescendantsToDrop(view.View)
	hasNames := state.Drop.UnderWay && len(recovery.NamedSnapshots(view.View, 1)) > 0
	// A drop that a salvage has inherited from an unfinished restore of format 10 may have no version.
	neverDropped := state.Drop.Version == 0 && !state.Drop.UnderWay
	switch {
	case view.Err() != nil, state.Serving() != nil, neverDropped:
		return task.Idle(ctx, lossInterval), view.Err()
	case hasDescendants:
		return 0, d.dropDescendants(ctx)
	case state.Drop.UnderWay && !d.holdsEnded:
		return 0, d.endHolds(ctx, view)
	case hasNames:
		return 0, d.stripNames(ctx)
	case len(recovery.DyingAbroad(view.View, d.lastLink, 1)) > 0:
		return 0, d.tellLinks(ctx)
	}
	return lossInterval, d.endPass(ctx, state.Drop, view.Err())
}

func (d *dropper) dropDescendants(ctx context.Context) error {
	dropped, err := arbiter.Decide(ctx, d.Arbiter, arbiter.Background, func(tx *catalog.Tx) ([]ids.Snapshot, error) {
		return recovery.DropDescendants(tx, d.batch), nil
	})
	for _, id := range dropped {
		d.log.Warn("dropping a snapshot whose chain is not whole", "snapshot", id)
	}
	return err
}

func (d *dropper) endHolds(ctx context.Context, view catalog.Committed) error {
	holds, next := recovery.DroppedHolds(view.View, d.nextHold, d.batch)
	if view.Err() != nil {
		return view.Err()
	}
	if len(holds) > 0 {
		all, err := arbiter.Decide(ctx, d.Arbiter, arbiter.Background, func(tx *catalog.Tx) (bool, error) {
			return recovery.EndHolds(tx, holds), nil
		})
		if err != nil || !all {
			return err
		}
	}
	d.nextHold = next
	d.holdsEnded = next == nil
	return nil
}

func (d *dropper) stripNames(ctx context.Context) error {
	named, err := decideInBackground(ctx, d.core, func(tx *catalog.Tx) ([]ids.Snapshot, error) { // W1
		return recovery.NamedSnapshots(&tx.View, d.batch), nil
	})
	if err != nil {
		return err
	}
	req := &api.DropDependentsRequest{}
	for _, id := range named {
		req.Snapshots = append(req.Snapshots, id.String())
	}
	reply, err := d.Peers.DropDependents(ctx, req)
	if err != nil {
		return err
	}
	for _, name := range reply.Names {
		d.log.Warn("dropping a name whose snapshot is gone", "name", name)
	}
	return d.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) { recovery.NoteUnnamed(tx, named) })
}

// tellLinks tells the shards of the next page of links. A shard that is down does not hold up the others.
func (d *dropper) tellLinks(ctx context.Context) error {
	after := d.lastLink
	links, err := decideInBackground(ctx, d.core, func(tx *catalog.Tx) ([]catalog.LinkPin, error) { // W1
		return recovery.DyingAbroad(&tx.View, after, d.batch), nil
	})
	if err != nil {
		return err
	}
	byShard := map[ids.Shard][]catalog.LinkPin{}
	for _, link := range links {
		byShard[link.Token.Shard()] = append(byShard[link.Token.Shard()], link)
		d.lastLink = link
	}
	for _, other := range slices.Sorted(maps.Keys(byShard)) {
		if err := d.tellShard(ctx, other, byShard[other]); err != nil {
			d.untold = fmt.Errorf("telling shard %d: %w", other, err)
		}
	}
	return nil
}

func (d *dropper) tellShard(ctx context.Context, other ids.Shard, links []catalog.LinkPin) error {
	req := &api.DropDependentsRequest{Shard: uint32(other)}
	for _, link := range links {
		req.Parents = append(req.Parents, link.Parent.String())
	}
	telling, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	reply, err := d.Peers.DropDependents(telling, req)
	if len(reply.GetUnlinked()) == 0 {
		return err
	}
	return d.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
		for _, link := range links {
			if slices.Contains(reply.Unlinked, link.Parent.String()) {
				recovery.NoteUnlinked(tx, link)
			}
		}
	})
}

// endPass finishes the drop if every link's shard has been told. The passes go on until those have deleted their links.
func (d *dropper) endPass(ctx context.Context, drop schema.Drop, readErr error) error {
	failure := cmp.Or(readErr, d.untold)
	d.lastLink = catalog.LinkPin{}
	d.untold = nil
	if failure != nil || !drop.UnderWay {
		return failure
	}
	return d.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) { recovery.FinishDrop(tx, drop.Version) })
}

// DropDependents gives up the links to the layers that another shard has dropped, and removes the names of its snapshots.
func (s Recovery) DropDependents(ctx context.Context, req *api.DropDependentsRequest) (*api.DropDependentsResponse, error) {
	parents, err := parseLayers(req.Parents)
	f := newForm("drop")
	var snapshots []ids.Snapshot
	for _, text := range req.Snapshots {
		snapshots = append(snapshots, field(f, "snapshots", text, ids.ParseSnapshot))
	}
	if err := cmp.Or(err, f.err); err != nil {
		return nil, err
	}
	reply := &api.DropDependentsResponse{}
	for {
		some, err := s.dropSomeDependents(ctx, parents, snapshots)
		if err != nil {
			return nil, err
		}
		reply.Unlinked = some.unlinked
		reply.Names = append(reply.Names, some.names...)
		if !some.more {
			return reply, nil
		}
	}
}

type droppedDependents struct {
	unlinked, names []string
	more            bool
}

func (s Recovery) dropSomeDependents(ctx context.Context, parents []ids.Layer, snapshots []ids.Snapshot) (droppedDependents, error) {
	return changeNames(ctx, s.names.s, func(tx *catalog.Tx) (dropped droppedDependents, _ error) {
		for _, parent := range parents {
			if stays := recovery.DropLink(tx, parent); !stays {
				dropped.unlinked = append(dropped.unlinked, parent.String())
			}
		}
		for _, id := range snapshots {
			removed, err := names.Strip(tx, id)
			if err != nil {
				return dropped, err
			}
			for _, n := range removed {
				dropped.names = append(dropped.names, n.Name)
			}
			dropped.more = tx.Spent() && len(dropped.names) > 0
			if dropped.more {
				break
			}
		}
		return dropped, nil
	})
}
