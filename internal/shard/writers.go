package shard

import (
	"cmp"
	"context"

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
	reply.WriterOpen, reply.WriterClosedUnixMs = policy.FormerWriter(view, snapshot, publisher)
	if reply.WriterOpen || reply.WriterClosedUnixMs != 0 {
		reply.WriterHead = reply.Head
	}
}

// describeWriter adds to a reply what the shard knows about a writer, and returns its row.
func describeWriter(view *schema.View, id uint64, reply *api.Snapshot) (_ schema.Writer, found bool) {
	writer, found := view.Writer(id)
	if !found {
		return writer, false
	}
	// The view is no snapshot of the rows. A hold that ends between the two reads must not pass for one that a fence has ended.
	open := writer.Abroad || view.IsOpen(writer)
	again, _ := view.Writer(id)
	reply.WriterOpen = open || again.Hold != writer.Hold || again.Closed != writer.Closed || again.Abroad
	reply.WriterClosedUnixMs = writer.Closed
	reply.WriterHolder = writer.Holder
	reply.WriterBase = formatLayer(writer.Base)
	reply.WriterHead = formatLayer(writer.Head)
	return writer, true
}

// describeWriterHere is describeWriter for another shard. It passes on nothing that it has only
// been told about the writer's ending, or two shards might each take the other's word that it is open.
func describeWriterHere(view *schema.View, req *api.LookUpAgeRequest, reply *api.Snapshot) {
	id := parseWriter(req.Writer)
	if id == 0 {
		return
	}
	if writer, _ := describeWriter(view, id, reply); !view.WasLastHere(writer) {
		reply.WriterOpen = false
		reply.WriterClosedUnixMs = 0
		reply.WriterHead = ""
	}
	// A writer from before the upgrade has no row.
	if _, held := policy.UploadHold(view, req.HolderNumber, layerOrZero(req.Id)); held {
		reply.WriterOpen = true
		reply.WriterHead = cmp.Or(reply.WriterHead, req.Id)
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

// askAboutWritersAbroad brings a listing up to date where a snapshot's writer may be open on another
// shard. The listing does not fail if that shard is down. The writer then still counts as open.
func (s *Shard) askAboutWritersAbroad(ctx context.Context, listed []*api.Snapshot) error {
	asking, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	view := s.Arbiter.Committed()
	sightings := map[uint64]policy.Sighting{}
	for _, snapshot := range listed {
		if !snapshot.WriterOpen {
			continue
		}
		id := parseWriter(snapshot.Writer)
		seen, asked := sightings[id]
		if writer, _ := view.Writer(id); writer.Abroad && !asked {
			seen = s.findWriter(asking, id, writer)
			sightings[id] = seen
			if err := s.noteSighting(ctx, id, writer, seen); err != nil {
				return err
			}
		}
		// The head in the row of a writer that is abroad may not be its last, so a volume that begins from there may be no resume.
		if writer, _ := describeWriter(view.View, id, snapshot); writer.Abroad {
			snapshot.WriterHead = formatLayer(seen.Head)
		}
	}
	return view.Err()
}

// noteSighting commits what is now known about a writer that is abroad, unless it may be open where it was.
func (s *Shard) noteSighting(ctx context.Context, id uint64, writer schema.Writer, seen policy.Sighting) error {
	if seen.Open && (seen.Head.Serial == 0 || seen.Head.Shard == writer.Head.Shard) {
		return nil
	}
	return s.do(ctx, func(tx *catalog.Tx) { policy.NoteSighting(&tx.Tx, id, writer.Head, seen) })
}

// findWriter asks the shard on which a writer was last known to be. It may have moved on from there, so if that shard
// cannot say, all are asked. If any of them does not answer, the writer counts as open where it was.
func (s *Shard) findWriter(ctx context.Context, id uint64, writer schema.Writer) policy.Sighting {
	ask := func(layer ids.Layer, holder uint32) policy.Sighting {
		there, err := s.Peers.LookUpAge(ctx, &api.LookUpAgeRequest{Id: layer.String(), Writer: formatWriter(id), HolderNumber: holder})
		if err != nil {
			return policy.Sighting{Open: true}
		}
		return policy.Sighting{Head: layerOrZero(there.WriterHead), Open: there.WriterOpen, Closed: there.WriterClosedUnixMs}
	}
	holder, _ := ids.ParseHolder(writer.Holder)
	seen := ask(writer.Head, holder.Number)
	for shard := 0; seen == (policy.Sighting{}) && shard < s.Arbiter.Committed().State().Shards; shard++ {
		seen = ask(ids.Layer{Shard: ids.Shard(shard), Serial: 1}, 0) // the layer only says which shard is asked
	}
	return seen
}
