package node

import (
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
