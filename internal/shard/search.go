package shard

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// searchForWriters completes the descriptions of snapshots whose holds were released before the upgrade; see
// catalog/policy/search.go. If it fails or runs out of time, their writers count as open, and the next listing goes on.
func (s *Shard) searchForWriters(ctx context.Context, limit time.Duration, described []*api.Snapshot) {
	view := s.Arbiter.Committed()
	var publishers []ids.Holder
	snapshots := map[ids.Holder][]schema.Snapshot{}
	replies := map[ids.Snapshot]*api.Snapshot{}
	for _, reply := range described {
		id, _ := ids.ParseSnapshot(reply.Id)
		publisher, err := ids.ParseHolder(reply.GetPublishedBy().GetHolder())
		if err != nil || reply.Writer == "" && reply.BeganUnixMs != 0 {
			continue
		}
		if writer, found := view.Writer(parseWriter(reply.Writer)); found && id.Serial >= writer.First {
			continue
		}
		snapshot, gone := view.Snapshot(id)
		if gone != nil {
			continue
		}
		replies[id] = reply
		if !policy.NeedsSearch(view.View, snapshot, publisher) {
			continue
		}
		if len(snapshots[publisher]) == 0 {
			publishers = append(publishers, publisher)
		}
		snapshots[publisher] = append(snapshots[publisher], snapshot)
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for _, publisher := range publishers {
		if err := s.searchHoldsOf(ctx, publisher, snapshots[publisher]); err != nil {
			break
		}
	}
	// All are described again, since another listing may have made the search after the first description.
	view = s.Arbiter.Committed()
	for id, reply := range replies {
		snapshot, gone := view.Snapshot(id)
		publisher, _ := ids.ParseHolder(reply.GetPublishedBy().GetHolder())
		if gone != nil || policy.NeedsSearch(view.View, snapshot, publisher) {
			reply.WriterOpen = true
		} else {
			describeWriterOf(view.View, snapshot, reply)
		}
		reply.WriterOpen = reply.WriterOpen || view.Err() != nil
	}
}

// searchHoldsOf asks all shards about some snapshots of one publisher, and twice, since a volume may move in between.
func (s *Shard) searchHoldsOf(ctx context.Context, publisher ids.Holder, snapshots []schema.Snapshot) error {
	var traces []*api.Trace
	for _, snapshot := range snapshots {
		t := policy.TraceOf(snapshot)
		traces = append(traces, &api.Trace{
			Head: t.Head.String(), CreatedUnixMs: t.Created, Writer: formatWriter(t.Writer), Named: t.Named, Labels: t.Labels,
		})
	}
	writers := make([][]uint64, len(snapshots))
	shards := s.Arbiter.Committed().State().Shards
	for i := range 2 * shards {
		req := &api.SearchHoldsRequest{Shard: uint32(i % shards), Holder: publisher.String(), Traces: traces}
		reply, err := lookUp(ctx, lookUpTimeout, s.Peers.SearchHolds, req)
		if err != nil {
			return err
		}
		for _, match := range reply.Matches {
			for _, index := range match.Traces {
				writers[index] = append(writers[index], parseWriter(match.Writer))
			}
		}
	}
	for i := range writers {
		slices.Sort(writers[i])
		writers[i] = slices.Compact(writers[i])
	}
	return s.do(ctx, func(tx *catalog.Tx) {
		for i, snapshot := range snapshots {
			if _, gone := tx.Snapshot(snapshot.ID); gone == nil {
				policy.NoteSearch(&tx.Tx, snapshot, publisher, writers[i])
			}
		}
	})
}

// SearchHolds returns a holder's open writers that may have published some snapshots before the upgrade.
func (s *Shard) SearchHolds(ctx context.Context, req *api.SearchHoldsRequest) (*api.SearchHoldsResponse, error) {
	f := newForm("search")
	holder := field(f, "holder", req.Holder, ids.ParseHolder)
	if f.err != nil {
		return nil, f.err
	}
	var traces []policy.Trace
	for _, t := range req.Traces {
		traces = append(traces, policy.Trace{
			Head: layerOrZero(t.Head), Created: t.CreatedUnixMs, Writer: parseWriter(t.Writer), Named: t.Named, Labels: t.Labels,
		})
	}
	var holds []schema.Hold // one for each match
	reply, err := peek(ctx, s, func(view catalog.Committed) (*api.SearchHoldsResponse, error) {
		reply := &api.SearchHoldsResponse{}
		for page := view.Holds(holder.Number, 0, maxPage); len(page) > 0; page = view.Holds(holder.Number, page[len(page)-1].ID.Serial, maxPage) {
			for _, hold := range page {
				if indexes := policy.MayFollow(view.View, hold, traces); len(indexes) > 0 {
					holds = append(holds, hold)
					reply.Matches = append(reply.Matches, &api.SearchHoldsResponse_Match{Traces: indexes})
				}
			}
		}
		return reply, cmp.Or(view.State().Recovery.Answering(), ctx.Err())
	})
	if err != nil || len(holds) == 0 {
		return reply, err
	}
	return decide(ctx, s, func(tx *catalog.Tx) (*api.SearchHoldsResponse, error) {
		for _, hold := range holds {
			if !tx.Has(schema.HoldKey(hold.ID)) {
				return nil, api.Errorf(api.Unavailable, "hold %s has ended during the search", hold.ID)
			}
		}
		for i, hold := range holds {
			reply.Matches[i].Writer = formatWriter(policy.ShareHold(&tx.Tx, hold, holder))
		}
		return reply, nil
	})
}
