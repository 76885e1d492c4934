package shard

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// describeWriterOf is describeWriter for the writer of a snapshot, which may be of format 8.
func describeWriterOf(view *schema.View, snapshot schema.Snapshot, reply *api.Snapshot) {
	if snapshot.Origin != (schema.Origin{}) {
		describeWriter(view, snapshot.Origin.Writer, reply)
		return
	}
	publisher, err := ids.ParseHolder(reply.GetPublishedBy().GetHolder())
	if err == nil {
		reply.WriterOpen, reply.WriterClosedUnixMs = policy.FormerWriter(view, snapshot, publisher)
	}
}

// describeWriter adds to a reply what the shard knows about a writer.
func describeWriter(view *schema.View, id uint64, reply *api.Snapshot) {
	writer, found := view.Writer(id)
	if !found {
		return
	}
	reply.WriterOpen = writer.Abroad || view.IsOpen(writer)
	reply.WriterClosedUnixMs = writer.Closed
	reply.WriterHolder = writer.Holder
	if writer.Base.Serial != 0 {
		reply.WriterBase = writer.Base.String()
	}
	if writer.Head.Serial != 0 {
		reply.WriterHead = writer.Head.String()
	}
}

// askAboutWritersAbroad brings a listing up to date where it has a copy whose writer was open on another
// shard. The listing does not fail if that shard is down. The writer then still counts as open.
func (s *Shard) askAboutWritersAbroad(ctx context.Context, listed []*api.Snapshot) error {
	asking, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	for _, snapshot := range listed {
		head := layerOrZero(snapshot.WriterHead)
		if !snapshot.WriterOpen || head.Serial == 0 || head.Shard == s.ID {
			continue
		}
		there, err := s.Peers.LookUpAge(asking, &api.LookUpAgeRequest{Id: snapshot.WriterHead, Writer: snapshot.Writer})
		if err != nil || there.WriterOpen {
			continue
		}
		writer := parseWriter(snapshot.Writer)
		err = s.do(ctx, func(tx *catalog.Tx) {
			policy.EndAbroad(&tx.Tx, writer, head, there.WriterClosedUnixMs, there.WriterHead == "")
			describeWriter(&tx.View, writer, snapshot)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
