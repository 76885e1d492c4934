package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// An earlier version acknowledged links, names and fences before the bucket knew of them, so old disks of that version
// may lack some. Before such a shard deletes again, the others repeat what they have asked of it (C3).

const requestsPerPage = 256

// An agreement is how far those repetitions have got, so that a resume which has timed out can go on.
type agreement struct {
	next atomic.Pointer[api.RepeatRequestsRequest]
}

// A lostRequest is one that cannot be made again.
type lostRequest string

func (l lostRequest) Error() string { return string(l) }

// allAgree returns nil if the shard has all that other shards rely on, or has no cause to doubt that.
func (s Recovery) allAgree(ctx context.Context, state schema.State) error {
	if !state.Pauses.Has(schema.PausedByEarlierVersion) || state.Pauses.Has(schema.PausedBySalvage) {
		return nil
	}
	count, err := s.Peers.CountShards(ctx, &api.CountShardsRequest{})
	if err != nil {
		return err
	}
	req := cmp.Or(s.agreement.next.Load(), &api.RepeatRequestsRequest{To: uint32(s.ID)})
	for req.Shard < count.Shards {
		reply, err := s.Peers.RepeatRequests(ctx, req)
		if err != nil {
			return err
		}
		if reply.Lost != "" {
			return api.Errorf(api.InvalidArgument, "shard %d lacks %s, so its disks were rolled back; "+
				"turn every node off, and run tidemark salvage --disk", s.ID, reply.Lost)
		}
		req = &api.RepeatRequestsRequest{Shard: req.Shard, To: req.To, From: reply.Next}
		if len(reply.Next) == 0 {
			req.Shard++
		}
		s.agreement.next.Store(req)
	}
	return nil
}

// RepeatRequests sends another shard a page of this one's links, names and fences again.
func (s Recovery) RepeatRequests(ctx context.Context, req *api.RepeatRequestsRequest) (*api.RepeatRequestsResponse, error) {
	to := ids.Shard(req.To)
	reply := &api.RepeatRequestsResponse{}
	if to == s.ID {
		return reply, nil
	}
	page, err := look(ctx, s, func(view catalog.Committed) (*[]schema.Key, error) {
		return new(keysOfRequests(view, to, req.From)), nil
	})
	if err != nil {
		return nil, err
	}
	keys := *page
	if len(keys) == requestsPerPage {
		reply.Next = slices.Clone(keys[len(keys)-1]).Tag(0)
	}
	var fenced []uint32
	errs := make([]error, len(keys)+1)
	calls := []func(){func() { errs[len(keys)] = s.repeatFences(ctx, fenced, to) }}
	for i, k := range keys {
		if k[0] == schema.TableFenced {
			fenced = append(fenced, k.HolderAt(1))
		} else {
			calls = append(calls, func() { errs[i] = s.repeatRequest(ctx, k, to) })
		}
	}
	s.SideBySide.Run(calls)
	if lost, found := errors.AsType[lostRequest](errors.Join(errs...)); found {
		return &api.RepeatRequestsResponse{Lost: string(lost)}, nil
	}
	return reply, cmp.Or(errs...)
}

func keysOfRequests(view catalog.Committed, to ids.Shard, from schema.Key) (keys []schema.Key) {
	prefixes := []schema.Key{
		schema.Table(schema.TableLinkTo).Shard(to), schema.Table(schema.TableNamed).Shard(to), schema.Table(schema.TableFenced),
	}
	slices.SortFunc(prefixes, slices.Compare)
	for _, prefix := range prefixes {
		start := schema.Key(max(string(prefix), string(from)))
		if room := requestsPerPage - len(keys); room > 0 && slices.Compare(start, prefix.End()) < 0 {
			keys = append(keys, view.Keys(start, prefix.End(), room)...)
		}
	}
	return keys
}

func (s Recovery) repeatRequest(ctx context.Context, k schema.Key, to ids.Shard) error {
	serialAt := len(schema.Table(k[0]).Shard(to))
	if k[0] == schema.TableLinkTo {
		return s.repeatLink(ctx, ids.Layer{Shard: to, Serial: k.SerialAt(serialAt)})
	}
	return s.repeatName(ctx, k, ids.Snapshot{Shard: to, Serial: k.SerialAt(serialAt)})
}

// repeatLink gets a lost hold again, unless its token has expired or its parent is gone.
func (s Recovery) repeatLink(ctx context.Context, parent ids.Layer) error {
	view := s.Arbiter.Committed()
	link, found := view.LinkTo(parent)
	isFirm := found && link.State == schema.Sealed && !link.Tentative()
	if !isFirm {
		return view.Err()
	}
	pinned, err := s.Peers.PinForLink(ctx, &api.PinForLinkRequest{Token: link.Token.String(), Layer: parent.String()})
	if len(pinned.GetChain()) > 0 || api.ReasonOf(err).Retryable() {
		return err
	}
	view = s.Arbiter.Committed()
	if present, _ := view.LinkTo(parent); present.Token != link.Token { // It has died meanwhile.
		return view.Err()
	}
	return lostRequest(fmt.Sprintf("the hold that keeps %v for its children on shard %d", parent, s.ID))
}

// repeatName uses the lowest intent, which is enough to make a deletion ask shard 0 first.
func (s Recovery) repeatName(ctx context.Context, k schema.Key, id ids.Snapshot) error {
	_, err := s.Peers.PrepareSnapshot(ctx, &api.Intent{Snapshot: id.String(), Intent: 1})
	if err == nil || api.ReasonOf(err).Retryable() {
		return err
	}
	if view := s.Arbiter.Committed(); !view.Has(k) {
		return view.Err()
	}
	return lostRequest(fmt.Sprintf("the named snapshot %v", id))
}

// repeatFences sends the fences of shard 0 again. Any other shard only checks that shard 0 has its fences.
func (s Recovery) repeatFences(ctx context.Context, holders []uint32, to ids.Shard) error {
	if s.ID == 0 {
		for page := range slices.Chunk(holders, fencesPerCall) {
			if err := s.fences.sendFences(ctx, to, page); err != nil {
				return err
			}
		}
		return nil
	}
	if to != 0 || len(holders) == 0 {
		return nil
	}
	read, err := s.Peers.ReadHolders(ctx, &api.ReadHoldersRequest{Numbers: holders})
	for _, holder := range holders {
		if h := read.GetHolders()[holder]; h != nil && !h.Fenced {
			return lostRequest("the fence of " + h.Id)
		}
	}
	return err
}
