package status

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	defaultLimit, maxLimit = 1000, 10_000
	holdersAtOnce          = 1000
)

// A step is a layer to read on a shard. That is the layer's own shard, or one that has a link to
// it.
type step struct {
	layer string
	shard uint32
	from  *api.Relative // what led to it
}

// A walk visits a layer's descendants. It goes depth first, because the references that keep a
// layer are at the leaves, and a template can have a million direct children.
type walk struct {
	cluster Cluster
	budget  int
	stack   []step
	seen    map[string]bool
	found   []*api.Relative
	holds   map[uint32][]uint64 // serials, by shard
	// unconfirmed says that some part was read without the lease.
	unconfirmed atomic.Bool
}

func (w *walk) noteUnconfirmed(unconfirmed bool) { w.unconfirmed.CompareAndSwap(false, unconfirmed) }

// Explain finds what keeps a layer, or the layers of a snapshot.
func (o *Observer) Explain(ctx context.Context, req *api.ExplainLayerRequest) (*api.ExplainLayerResponse, error) {
	if req.Limit < 0 || req.Limit > maxLimit {
		return nil, api.Errorf(api.InvalidArgument, "limit: use 0 for the default, or up to %d", maxLimit)
	}
	chain, unconfirmed, err := o.subjects(ctx, req)
	if err != nil {
		return nil, err
	}
	w := &walk{cluster: o.Cluster, budget: int(cmp.Or(req.Limit, defaultLimit)), seen: map[string]bool{}, holds: map[uint32][]uint64{}}
	w.noteUnconfirmed(unconfirmed)
	// Read so few layers at a time that the budget lasts to the end of the deepest chain.
	width := max(1, w.budget/(schema.MaxDepth+1))
	for _, layer := range chain {
		w.push(layer, nil)
	}
	for n := len(chain); n > 0 && w.budget > 0; n = min(width, len(w.stack)) {
		if err := w.take(ctx, n); err != nil {
			return nil, err
		}
	}
	if len(w.found) == 0 && w.unconfirmed.Load() {
		return nil, api.Errorf(api.Unavailable, "these nodes know no such layer, but cannot confirm that without the bucket; see tidemark status")
	}
	if len(w.found) == 0 {
		return nil, api.Errorf(api.NotFound, "%v", schema.UnknownLayer)
	}
	for _, left := range w.stack {
		left.from.More = true
	}
	holders, err := w.nameHolds(ctx)
	return &api.ExplainLayerResponse{Layer: chain[len(chain)-1], Relatives: w.found, Holders: holders, Unconfirmed: w.unconfirmed.Load()}, err
}

// subjects returns the layers to start from, root first.
func (o *Observer) subjects(ctx context.Context, req *api.ExplainLayerRequest) (layers []string, unconfirmed bool, err error) {
	snapshot := req.Snapshot
	if snapshot == "" {
		if _, err := ids.ParseLayer(req.Layer); err != nil {
			return nil, false, api.Errorf(api.InvalidArgument, "layer: %v", err)
		}
		return []string{req.Layer}, false, nil
	}
	layers, err = o.chainOf(ctx, snapshot)
	if err != nil && api.ReasonOf(err).Retryable() {
		if layers := o.chainInOutage(ctx, snapshot); len(layers) > 0 {
			return layers, true, nil
		}
	}
	return layers, false, err
}

// chainInOutage is chainOf, but needs no bucket. It returns nil if it fails.
func (o *Observer) chainInOutage(ctx context.Context, snapshot string) []string {
	if ids.IsName(snapshot) {
		named, _ := o.Cluster.ReadReferences(ctx, &api.ReadReferencesRequest{Subject: snapshot})
		if len(named.GetLeadsTo()) == 0 {
			return nil
		}
		snapshot = named.LeadsTo[0]
	}
	shard, _ := ids.ShardOf(snapshot)
	chain, _ := o.Cluster.ReadReferences(ctx, &api.ReadReferencesRequest{Shard: uint32(shard), Subject: snapshot})
	return chain.GetLeadsTo()
}

func (o *Observer) chainOf(ctx context.Context, snapshot string) (layers []string, err error) {
	if ids.IsName(snapshot) {
		name, err := o.Cluster.GetName(ctx, &api.GetNameRequest{Name: snapshot})
		if err != nil {
			return nil, err
		}
		snapshot = name.Snapshot
	}
	whole, err := o.Cluster.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: snapshot, OrTrashed: true})
	for _, l := range whole.GetChain() {
		layers = append(layers, l.Id)
	}
	return layers, err
}

func (w *walk) push(layer string, from *api.Relative) {
	if shard, _ := ids.ShardOf(layer); !w.seen[layer] {
		w.seen[layer] = true
		w.stack = append(w.stack, step{layer, uint32(shard), from})
	}
}

// take reads the top n steps, with one call to each of their shards.
func (w *walk) take(ctx context.Context, n int) error {
	steps := slices.Clone(w.stack[len(w.stack)-n:])
	w.stack = w.stack[:len(w.stack)-n]
	places := map[uint32][]int{}
	for i, s := range steps {
		places[s.shard] = append(places[s.shard], i)
	}
	answers := make([]*api.References, n)
	group, ctx := errgroup.WithContext(ctx)
	for shard, at := range places {
		group.Go(func() (err error) {
			defer panics.Recover("reading references", &err)
			req := &api.ReadReferencesRequest{Shard: shard}
			for _, i := range at {
				req.Layers = append(req.Layers, steps[i].layer)
			}
			reply, err := w.cluster.ReadReferences(ctx, req)
			w.noteUnconfirmed(reply.GetUnconfirmed())
			for j, k := range reply.GetReferences() {
				answers[at[j]] = k
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, s := range steps {
		w.note(s, answers[i])
	}
	return nil
}

func (w *walk) note(s step, k *api.References) {
	parent := k.Relative
	if parent.Layer != nil {
		w.found = append(w.found, parent)
		w.budget -= 1 + len(parent.Snapshots) + len(k.Holds)
	} else if s.from != nil { // a link's children are those of the layer that it stands for
		parent = s.from
		parent.More = parent.More || k.Relative.More
		parent.Sandboxes = append(parent.Sandboxes, k.Relative.Sandboxes...)
	}
	w.budget -= len(k.Relative.Sandboxes)
	w.holds[s.shard] = append(w.holds[s.shard], k.Holds...)
	for _, shard := range k.Links {
		w.stack = append(w.stack, step{s.layer, shard, parent})
	}
	for _, child := range k.Children {
		w.push(child, parent)
	}
}

// nameHolds looks up the holds that were found, attaches them to their layers, and returns their
// holders.
func (w *walk) nameHolds(ctx context.Context) ([]*api.Holder, error) {
	byHolder := map[uint32][]*api.Hold{}
	for _, shard := range slices.Sorted(maps.Keys(w.holds)) {
		if len(w.holds[shard]) == 0 {
			continue
		}
		reply, err := w.cluster.FindHolds(ctx, &api.FindHoldsRequest{Shard: shard, Serials: w.holds[shard]})
		if err != nil {
			return nil, err
		}
		w.noteUnconfirmed(reply.Unconfirmed)
		for _, h := range reply.Holds {
			id, _ := ids.ParseHold(h.Id) // it came from a shard, so it is valid
			byHolder[id.Holder] = append(byHolder[id.Holder], h)
		}
	}
	var holders []*api.Holder
	byLayer := map[string][]*api.Hold{}
	for numbers := range slices.Chunk(slices.Sorted(maps.Keys(byHolder)), holdersAtOnce) {
		reply, err := w.cluster.ReadHolders(ctx, &api.ReadHoldersRequest{Numbers: numbers})
		if err != nil {
			return nil, err
		}
		w.noteUnconfirmed(reply.Unconfirmed)
		for _, number := range numbers {
			holder := cmp.Or(reply.Holders[number], &api.Holder{}) // shard 0 may have forgotten it
			for _, h := range byHolder[number] {
				holder.Id = cmp.Or(h.Holder, holder.Id)
			}
			holders = append(holders, holder)
			for _, h := range byHolder[number] {
				h.Holder = holder.Id
				byLayer[h.Layer] = append(byLayer[h.Layer], h)
			}
		}
	}
	for _, r := range w.found {
		r.Holds = byLayer[r.Layer.Id]
	}
	return holders, nil
}
