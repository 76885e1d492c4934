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

// describeWriterOf is describeWriter for the writer of a snapshot, which may be from before writers had rows.
func describeWriterOf(view *schema.View, snapshot schema.Snapshot, reply *api.Snapshot) {
	reply.OriginalHead = formatLayer(view.CopyOf(snapshot).Head)
	_, hasRow := describeWriter(view, snapshot.Origin.Writer, reply)
	publisher, err := ids.ParseHolder(reply.GetPublishedBy().GetHolder())
	if hasRow || err != nil || !policy.IsFormer(view, &snapshot) {
		return
	}
	if policy.IsRecentCopy(view, snapshot) {
		reply.WriterOpen = true
		return
	}
	reply.WriterHolder = publisher.String()
	if policy.IsHeldByPublisher(view, snapshot, publisher) {
		reply.WriterOpen = true
		reply.WriterHead = reply.Head
		return
	}
	describeWriter(view, policy.FormerID(snapshot.ID), reply) // second, since the hold may end between the reads
}

// describeWriter adds to a reply what the shard knows about a writer, and returns its row.
func describeWriter(view *schema.View, id uint64, reply *api.Snapshot) (_ schema.Writer, found bool) {
	writer, found := view.Writer(id)
	if !found {
		return writer, false
	}
	// The view is no snapshot of the rows. A hold that ends between the two reads must not pass for one that a fence has ended.
	open := writer.Abroad || writer.Closing || view.IsOpen(writer)
	again, _ := view.Writer(id)
	reply.WriterOpen = open || again.Hold != writer.Hold || again.Closed != writer.Closed || again.Abroad
	reply.WriterClosedUnixMs = writer.Closed
	reply.WriterHolder = cmp.Or(writer.Holder, reply.WriterHolder)
	reply.WriterBase = formatLayer(writer.Base)
	reply.WriterHead = formatLayer(writer.Head)
	if writer.Closing {
		reply.WriterHead = "" // it may not be the last
	}
	reply.WriterSuccessors = formatWriters(writer.Successors)
	return writer, true
}

// describeWriterHere is describeWriter for another shard. What it has only been told comes without a head, and only
// if the writer has ended, or two shards might each take the other's word that it is open.
func describeWriterHere(view *schema.View, req *api.LookUpAgeRequest, reply *api.Snapshot) {
	if writer, found := describeWriter(view, parseWriter(req.Writer), reply); found && !view.WasLastHere(writer) {
		reply.WriterClosedUnixMs = max(writer.Closed, policy.LongAgo)
		if reply.WriterOpen {
			reply.WriterClosedUnixMs = 0
		}
		reply.WriterOpen = false
		reply.WriterHead = ""
	}
	// A writer from before the upgrade has no row.
	if _, held := policy.UploadHold(view, req.HolderNumber, layerOrZero(req.Id)); held {
		reply.WriterOpen = true
		reply.WriterHead = cmp.Or(reply.WriterHead, req.Id)
	}
	// A shard that has gone back in time may have lost the writer's arrival. The resume waits until such volumes are saved or given up.
	isSearch := req.Writer != "" && req.HolderNumber == 0
	if isSearch && reply.WriterHead == "" && view.State().Recovery.NotResumed() {
		reply.WriterOpen = true
	}
}

// noteReplacement must come before a snapshot is deleted in favour of a copy, which may be on another shard.
func noteReplacement(tx *catalog.Tx, id, by ids.Snapshot) {
	if by.Serial == 0 || by.Shard == id.Shard {
		return
	}
	if original, gone := tx.Snapshot(id); gone == nil {
		publisher, _ := ids.ParseHolder(stored[api.Actor](original.PublishedBy).GetHolder())
		policy.ShareWriter(&tx.Tx, original, publisher)
	}
}

// askAboutWriters brings a listing up to date where a snapshot's writer may be open on another shard, or as
// another writer. The listing does not fail if a shard is down. The writer then still counts as open.
func (s *Shard) askAboutWriters(ctx context.Context, listed []*api.Snapshot) error {
	s.searchForWriters(ctx, neededLookUpTimeout, listed)
	q := inquiry{Shard: s, view: s.Arbiter.Committed(), sightings: map[uint64]policy.Sighting{}}
	for _, snapshot := range listed {
		if snapshot.WriterOpen {
			id, _ := ids.ParseSnapshot(snapshot.Id)
			if found := q.describe(ctx, parseWriter(snapshot.Writer), snapshot); !found {
				q.describeFormer(ctx, id, snapshot)
			}
		}
		q.includeSuccessors(ctx, snapshot)
	}
	return cmp.Or(q.failure, q.view.Err())
}

// An inquiry is the questions about the writers of one page of a listing. It asks each only once.
type inquiry struct {
	*Shard
	view      catalog.Committed
	sightings map[uint64]policy.Sighting
	deadline  time.Time // for all sightings together
	collected bool      // other shards have been asked for their moves
	failure   error
}

// describe is describeWriter, after other shards have been asked about a writer that is closing or abroad.
func (q *inquiry) describe(ctx context.Context, id uint64, reply *api.Snapshot) (found bool) {
	writer, _ := q.view.Writer(id)
	if writer.Closing && !q.collected {
		q.collected = true
		_ = q.finishClosings(ctx) // if that fails, the writer counts as open
		writer, _ = q.view.Writer(id)
	}
	if _, asked := q.sightings[id]; writer.Abroad && !asked {
		q.deadline = cmp.Or(q.deadline, time.Now().Add(lookUpTimeout))
		asking, cancel := context.WithDeadline(ctx, q.deadline)
		defer cancel()
		q.sightings[id] = q.findWriter(asking, id, writer, q.traceOfUnnamed(id, writer, reply))
		q.failure = cmp.Or(q.failure, q.noteSighting(ctx, id, writer, q.sightings[id]))
	}
	writer, found = describeWriter(q.view.View, id, reply)
	// The head in the row of a writer that is abroad may not be its last, so a volume that begins from there may be no resume.
	if writer.Abroad {
		reply.WriterHead = formatLayer(q.sightings[id].Head)
	}
	return found
}

// traceOfUnnamed returns the trace of a listed snapshot, if this is its own writer and may go on as another.
func (q *inquiry) traceOfUnnamed(id uint64, writer schema.Writer, listed *api.Snapshot) []*api.Trace {
	snapshotID, err := ids.ParseSnapshot(listed.Id)
	if err != nil || writer.Named {
		return nil
	}
	snapshot, gone := q.view.Snapshot(snapshotID)
	if gone != nil || snapshot.Origin.Writer != id {
		return nil
	}
	return []*api.Trace{traceOf(snapshot)}
}

// describeFormer is describe for a snapshot whose writer has no row. Until its hold is released, that alone says that it is open.
func (q *inquiry) describeFormer(ctx context.Context, snapshot ids.Snapshot, reply *api.Snapshot) {
	writer, _ := q.view.Writer(policy.FormerID(snapshot))
	if writer.Closed == 0 || writer.Head.Serial == 0 { // a search's row has no head, and is never closing
		return
	}
	if _, pinnedAgain := policy.UploadHold(q.view.View, writer.Hold.Holder, writer.Head); !pinnedAgain {
		q.describe(ctx, policy.FormerID(snapshot), reply)
	}
}

// includeSuccessors lets a writer that has ended last for as long as any writer as which it may have gone on.
func (q *inquiry) includeSuccessors(ctx context.Context, reply *api.Snapshot) {
	const most = 1000
	successors := reply.WriterSuccessors
	reply.WriterSuccessors = nil
	for i := 0; i < len(successors) && !reply.WriterOpen; i++ {
		successor := &api.Snapshot{}
		found := q.describe(ctx, parseWriter(successors[i]), successor)
		reply.WriterOpen = successor.WriterOpen || !found || i == most
		reply.WriterClosedUnixMs = max(reply.WriterClosedUnixMs, successor.WriterClosedUnixMs)
		reply.WriterHead = "" // it is not known whose last snapshot is its own
		successors = append(successors, successor.WriterSuccessors...)
	}
	if len(successors) == 0 || reply.WriterOpen {
		return
	}
	// A successor may have gone on as a writer that was described before it. Only that one's row shows it (see policy.addSuccessor).
	for _, id := range append(successors, reply.Writer) {
		again := &api.Snapshot{}
		describeWriter(q.view.View, parseWriter(id), again)
		reply.WriterOpen = reply.WriterOpen || again.WriterOpen
		reply.WriterClosedUnixMs = max(reply.WriterClosedUnixMs, again.WriterClosedUnixMs)
	}
}

// noteSighting commits what is now known about a writer that is abroad, unless it may be open where it was.
func (s *Shard) noteSighting(ctx context.Context, id uint64, writer schema.Writer, seen policy.Sighting) error {
	if seen.Open && (seen.Head.Serial == 0 || writer.Head.Serial != 0 && seen.Head.Shard == writer.Head.Shard) {
		return nil
	}
	return s.do(ctx, func(tx *catalog.Tx) { policy.NoteSighting(&tx.Tx, id, writer.Head, seen) })
}

// findWriter asks the shard on which a writer was last known to be. It may have moved on from there, so if that shard cannot say,
// all are asked. It may be missed if it moves meanwhile, so it counts as unknown only after a search during
// which none of its holder's writers has left a shard. Otherwise, or if any shard does not answer, it counts as open where it was.
//
// If it is unknown, so are its successors. It then counts as open while its holder has a volume that matches one of the traces.
func (s *Shard) findWriter(ctx context.Context, id uint64, writer schema.Writer, traces []*api.Trace) policy.Sighting {
	seen := s.askAbout(ctx, id, writer)
	if seen.Open || seen.Head.Serial != 0 || seen.Closed != 0 {
		return seen
	}
	_, before, errBefore := s.searchRound(ctx, writer.Holder, nil)
	seen = s.askAbout(ctx, id, writer)
	matches, after, errAfter := s.searchRound(ctx, writer.Holder, traces)
	if seen.Head.Serial == 0 && (errBefore != nil || errAfter != nil || len(matches) > 0 || !slices.Equal(before, after)) {
		return policy.Sighting{Open: true}
	}
	return seen
}

// askAbout is one try of findWriter. It goes round twice, since shards of the previous version do not say whether a writer has left.
func (s *Shard) askAbout(ctx context.Context, id uint64, writer schema.Writer) policy.Sighting {
	var questions []*api.LookUpAgeRequest
	if holder, _ := ids.ParseHolder(writer.Holder); writer.Head.Serial != 0 {
		questions = append(questions, &api.LookUpAgeRequest{Id: writer.Head.String(), HolderNumber: holder.Number})
	}
	shards := s.Arbiter.Committed().State().Shards
	for i := range 2 * shards {
		anyLayer := ids.Layer{Shard: ids.Shard(i % shards), Serial: 1} // it only says which shard is asked
		questions = append(questions, &api.LookUpAgeRequest{Id: anyLayer.String()})
	}
	var hearsay policy.Sighting
	for _, req := range questions {
		req.Writer = formatWriter(id)
		there, err := s.Peers.LookUpAge(ctx, req)
		if err != nil {
			return policy.Sighting{Open: true}
		}
		seen := policy.Sighting{
			Head: layerOrZero(there.WriterHead), Open: there.WriterOpen, Closed: there.WriterClosedUnixMs, Successors: parseWriters(there.WriterSuccessors),
		}
		if seen.Open || seen.Head.Serial != 0 {
			return seen
		}
		if seen.Closed > hearsay.Closed {
			hearsay = seen
		}
	}
	return hearsay
}
