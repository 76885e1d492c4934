package node

import (
	"context"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// memberLists is where the built-in engine stores its member lists.
type memberLists struct {
	*store.Layers
	node *node // its router is made after the engine
}

// Owns implements raft.ListStore. A shard serves only once it has replaced its ownership records,
// and until it reads another history's (I15).
func (m memberLists) Owns(shard ids.Shard) bool { return m.node.router.Serves(shard) }

// RecordedCommit implements raft.ListStore. The record of another cluster says nothing of this
// one's disks. A damaged one is waited for, because the shard could answer nothing under it anyway.
func (m memberLists) RecordedCommit(ctx context.Context, shard ids.Shard) (*raft.Commit, error) {
	text, err := m.ReadFirstRecord(ctx, shard)
	if err != nil || text == nil {
		return nil, err
	}
	record, _ := recovery.ParseRecord(string(text)) // No row has the key of a damaged record's empty epoch.
	return &raft.Commit{Key: schema.EpochKey(record.Epoch), Shows: record.ShownBy}, nil
}
