package shard

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
)

const (
	// maxReferences bounds the references of one kind that are read for a layer.
	maxReferences = 100
	// maxWeighed limits the holds whose bytes one call adds up.
	maxWeighed = 5000
)

// ReadReferences reads some layers and their references.
func (s Inspection) ReadReferences(ctx context.Context, req *api.ReadReferencesRequest) (*api.ReadReferencesResponse, error) {
	if req.Subject != "" {
		return s.lookUpSubject(ctx, req.Subject)
	}
	s.beforeShowingSnapshotsOf(req.Layers)
	return lookForWhy(ctx, s, func(view catalog.Committed, unconfirmed bool) (*api.ReadReferencesResponse, error) {
		f := newForm("keepers")
		reply := &api.ReadReferencesResponse{Unconfirmed: unconfirmed}
		room := schema.MaxPageBytes
		for _, id := range req.Layers {
			reply.References = append(reply.References, s.referencesReply(view, field(f, "layer", id, ids.ParseLayer), &room))
		}
		return reply, f.err
	})
}

// lookForWhy is look, but in an outage it needs neither a record nor a lease, as status does not.
// An operator needs `tidemark why` most when the store is failing. Such a reply must say that it is unconfirmed.
func lookForWhy[T any](ctx context.Context, s Inspection, read func(_ catalog.Committed, unconfirmed bool) (*T, error)) (*T, error) {
	reply, err := look(ctx, s, func(view catalog.Committed) (*T, error) { return read(view, false) })
	if err != nil && s.Owner.Outage() != nil && !s.Owner.Superseded() {
		return peek(ctx, s, func(view catalog.Committed) (*T, error) { return read(view, true) })
	}
	return reply, err
}

// lookUpSubject stands in for GetName and GetSnapshot when `tidemark why` gets no answer from those. It says nothing of what it does not find.
func (s Inspection) lookUpSubject(ctx context.Context, subject string) (*api.ReadReferencesResponse, error) {
	return ownership.Answer(ctx, s.Arbiter, nil, arbiter.Grant, func(tx *catalog.Tx) (*api.ReadReferencesResponse, error) {
		reply := &api.ReadReferencesResponse{}
		id, err := ids.ParseSnapshot(subject)
		if err != nil {
			if named := names.Resolve(tx, subject); named.Serial != 0 {
				reply.LeadsTo = []string{named.String()}
			}
			return reply, nil
		}
		snapshot, err := tx.Snapshot(id)
		if _, trashed := tx.Trashed(id.Serial); err == nil || trashed {
			for _, layer := range sealedLayers(tx.Chain(snapshot.Head)) {
				reply.LeadsTo = append(reply.LeadsTo, layer.ID.String())
			}
		}
		return reply, nil
	})
}

// beforeShowingSnapshotsOf ends the attempts to delete the snapshots of some layers (see replacements).
func (s Inspection) beforeShowingSnapshotsOf(layers []string) {
	for _, attempt := range s.replacements.list() {
		for _, id := range attempt.snapshots {
			doomed, _ := s.Arbiter.Committed().Snapshot(id)
			if doomed.Head.Serial == 0 || slices.Contains(layers, doomed.Head.String()) {
				s.replacements.beforeShowing(id, "", s.admission.readersWait)
			}
		}
	}
}

// referencesReply leaves out snapshots once their labels have used up the room, which is in bytes.
func (s Inspection) referencesReply(view catalog.Committed, id ids.Layer, room *int) *api.References {
	k := inspect.ReadReferences(view.View, id, maxReferences)
	state := view.State()
	reply := &api.References{Relative: &api.Relative{More: k.More, InDoubt: state.Spares(id.Serial)}, Holds: k.Holds}
	if l, err := view.Layer(id); err == nil {
		reply.Relative.Layer = layerReply(s.store.Repository(), l)
		if l.State >= schema.Condemned {
			reply.Relative.Deletion = deletionReply(inspect.DeletionOf(&l))
		}
	}
	add := func(snapshot *api.Snapshot) {
		if *room <= 0 {
			reply.Relative.More = true
			return
		}
		for name, value := range snapshot.Labels {
			*room -= len(name) + len(value)
		}
		reply.Relative.Snapshots = append(reply.Relative.Snapshots, snapshot)
	}
	for _, snapshot := range k.Snapshots {
		add(snapshotReply(snapshot))
	}
	for _, t := range k.Trashed {
		add(trashedReply(t))
	}
	for _, box := range k.Sandboxes {
		reply.Relative.Sandboxes = append(reply.Relative.Sandboxes, sandboxReply(view.View, box))
	}
	for _, child := range k.Children {
		reply.Children = append(reply.Children, child.String())
	}
	for _, shard := range k.Links {
		reply.Links = append(reply.Links, uint32(shard))
	}
	return reply
}

// FindHolds reads holds whose holders are not known.
func (s Inspection) FindHolds(ctx context.Context, req *api.FindHoldsRequest) (*api.FindHoldsResponse, error) {
	return lookForWhy(ctx, s, func(view catalog.Committed, unconfirmed bool) (*api.FindHoldsResponse, error) {
		reply := &api.FindHoldsResponse{Unconfirmed: unconfirmed}
		secret := view.State().Secret
		for _, h := range inspect.FindHolds(view.View, req.Serials) {
			found := holdReply(h, "")
			if holder, known := h.HolderID(secret); known {
				found.Holder = holder.String()
			}
			reply.Holds = append(reply.Holds, found)
		}
		return reply, nil
	})
}

// ReadHolders reads holders by number, or the suspects. It runs on shard 0.
func (s Inspection) ReadHolders(ctx context.Context, req *api.ReadHoldersRequest) (*api.ReadHoldersResponse, error) {
	if !req.Suspects {
		return lookForWhy(ctx, s, func(view catalog.Committed, unconfirmed bool) (*api.ReadHoldersResponse, error) {
			return &api.ReadHoldersResponse{Holders: holdersReply(view, req.Numbers), Unconfirmed: unconfirmed}, nil
		})
	}
	return lookAnd(ctx, s, func(view catalog.Committed) (*api.ReadHoldersResponse, error) {
		suspects := inspect.Suspects(view.View)
		return &api.ReadHoldersResponse{Holders: holdersReply(view, suspects), Suspects: int64(len(suspects))}, nil
	}, (*catalog.Tx).AllowEarly) // It needs the lease, because every holder is silent to a leader that has been replaced.
}

func holdersReply(view catalog.Committed, numbers []uint32) map[uint32]*api.Holder {
	holders := map[uint32]*api.Holder{}
	for _, h := range inspect.HoldersByNumber(view.View, numbers[:min(len(numbers), maxPage)]) {
		holders[h.ID.Number] = holderReply(h)
	}
	return holders
}

// WeighHolders says how many bytes some holders keep on this shard.
func (s Inspection) WeighHolders(ctx context.Context, req *api.WeighHoldersRequest) (*api.ListSuspectsResponse, error) {
	return lookAtHolds(ctx, s, func(view catalog.Committed) (*api.ListSuspectsResponse, error) {
		w := inspect.Weigh(view.View, req.Numbers, maxWeighed)
		reply := &api.ListSuspectsResponse{PinnedBytes: w.Total}
		for i := range req.Numbers {
			reply.Suspects = append(reply.Suspects, &api.Suspect{Holds: w.Holds[i], PinnedBytes: w.Bytes[i]})
		}
		if w.Cut {
			reply.Incomplete = fmt.Sprintf("only %d holds were weighed", maxWeighed)
		}
		return reply, nil
	})
}

// ListDeletions reads a page of the shard's record of deletions.
func (s Inspection) ListDeletions(ctx context.Context, req *api.ListDeletionsRequest) (*api.ListDeletionsResponse, error) {
	const tokenForm = "%d.%d"
	f := newForm("list")
	size := f.pageSize(req.PageSize)
	var after inspect.Bookmark
	if _, err := fmt.Sscanf(req.PageToken, tokenForm, &after.Due, &after.Serial); err != nil && req.PageToken != "" {
		f.reject("page_token", "it is not from this listing; start again with none")
	}
	if f.err != nil {
		return nil, f.err
	}
	return look(ctx, s, func(view catalog.Committed) (*api.ListDeletionsResponse, error) {
		deletions, next := inspect.Deletions(view.View, req.SinceUnixMs, after, size)
		reply := &api.ListDeletionsResponse{}
		for _, d := range deletions {
			reply.Deletions = append(reply.Deletions, deletionReply(d))
		}
		if next != (inspect.Bookmark{}) {
			reply.NextPageToken = fmt.Sprintf(tokenForm, next.Due, next.Serial)
		}
		return reply, nil
	})
}

func deletionReply(d inspect.Deletion) *api.Deletion {
	return &api.Deletion{Id: d.ID.String(), UnixMs: d.At, Size: d.Size, Why: d.Why, By: stored[api.Actor](d.By)}
}
