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
	_ = s.searchAndNote(ctx, publishers, snapshots) // what is left counts as open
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

// findings are the results of searches so far, by snapshot.
type findings map[ids.Snapshot]policy.Finding

// searchHoldsOf asks all shards about some snapshots of one holder, or about copies if that is empty. A volume that moves
// meanwhile may be missed, so it asks until no shard has seen one leave since the round before. It reports whether it got that far.
func (s *Shard) searchHoldsOf(ctx context.Context, holder string, snapshots []schema.Snapshot, found findings) (complete bool, _ error) {
	const mostRounds = 5
	var traces []*api.Trace
	for _, snapshot := range snapshots {
		traces = append(traces, traceOf(snapshot))
	}
	var before []int64
	for range mostRounds {
		matches, lastCloses, err := s.searchRound(ctx, holder, traces)
		if err != nil {
			return false, err
		}
		add := func(snapshot schema.Snapshot, writers ...uint64) {
			f := found[snapshot.ID]
			found[snapshot.ID] = policy.Finding{Writers: append(f.Writers, writers...), Closed: max(f.Closed, slices.Max(lastCloses))}
		}
		for _, match := range matches {
			for _, index := range match.Traces {
				add(snapshots[index], parseWriter(match.Writer))
			}
		}
		if slices.Equal(lastCloses, before) {
			for _, snapshot := range snapshots {
				add(snapshot)
			}
			return true, nil
		}
		before = lastCloses
	}
	return false, nil
}

func traceOf(snapshot schema.Snapshot) *api.Trace {
	t := policy.TraceOf(snapshot)
	return &api.Trace{Head: t.Head.String(), CreatedUnixMs: t.Created, Writer: formatWriter(t.Writer), Named: t.Named, Labels: t.Labels}
}

// searchRound asks each shard once. With no traces, that only gives the times of the holder's last closes, by shard.
func (s *Shard) searchRound(ctx context.Context, holder string, traces []*api.Trace) (matches []*api.SearchHoldsResponse_Match, lastCloses []int64, _ error) {
	for shard := range max(s.Arbiter.Committed().State().Shards, 1) {
		reply, err := lookUp(ctx, lookUpTimeout, s.Peers.SearchHolds, &api.SearchHoldsRequest{Shard: uint32(shard), Holder: holder, Traces: traces})
		if err != nil {
			return nil, nil, err
		}
		matches = append(matches, reply.Matches...)
		lastCloses = append(lastCloses, reply.LastCloseUnixMs)
	}
	return matches, lastCloses, nil
}

// searchAndNote makes the searches for the snapshots of some publishers, and records those that are complete.
func (s *Shard) searchAndNote(ctx context.Context, publishers []ids.Holder, snapshots map[ids.Holder][]schema.Snapshot) error {
	found := findings{}
	var copies []schema.Snapshot
	for _, publisher := range publishers {
		for _, snapshot := range snapshots[publisher] {
			if policy.MayBeCopy(snapshot) {
				copies = append(copies, snapshot)
			}
		}
	}
	var copiesAreDone bool
	if len(copies) > 0 {
		copiesAreDone, _ = s.searchHoldsOf(ctx, "", copies, found) // it reads all holds, and its failure must not hold up the others
	}
	for _, publisher := range publishers {
		own := snapshots[publisher]
		if !copiesAreDone {
			own = slices.DeleteFunc(own, policy.MayBeCopy)
		}
		if len(own) == 0 {
			continue
		}
		complete, err := s.searchHoldsOf(ctx, publisher.String(), own, found)
		if complete {
			err = s.do(ctx, func(tx *catalog.Tx) {
				for _, snapshot := range own {
					if _, gone := tx.Snapshot(snapshot.ID); gone == nil {
						policy.NoteSearch(&tx.Tx, snapshot, publisher, found[snapshot.ID])
					}
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// SearchHolds returns a holder's open writers that may have published some snapshots before the upgrade.
func (s *Shard) SearchHolds(ctx context.Context, req *api.SearchHoldsRequest) (*api.SearchHoldsResponse, error) {
	f := newForm("search")
	holder := optional(f, "holder", req.Holder, ids.ParseHolder) // the zero holder is policy.AnyHolder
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
		var indexes [][]uint32
		holds, indexes = policy.Matches(view.View, holder.Number, traces)
		reply := &api.SearchHoldsResponse{LastCloseUnixMs: view.LastClose(holder.Number)} // second, since a hold may end during the search
		for _, some := range indexes {
			reply.Matches = append(reply.Matches, &api.SearchHoldsResponse_Match{Traces: some})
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
			reply.Matches[i].Writer = formatWriter(policy.ShareHold(&tx.Tx, hold, req.Holder))
		}
		return reply, nil
	})
}
