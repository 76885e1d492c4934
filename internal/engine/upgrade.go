package engine

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/ids"
)

// ErrNotUpgradable wraps the refusal of an UpgradeCheck. Any other error of such a check may pass.
var ErrNotUpgradable = errors.New("this node cannot be upgraded yet, and nothing was changed")

// An UpgradeCheck is asked about each shard before an engine converts anything that an earlier version has stored.
type UpgradeCheck struct {
	// Key names the row that Judge is given.
	Key   []byte
	Judge func(context.Context, StoredShard) error
}

// A StoredShard is what an engine knows of a shard before it has started.
type StoredShard struct {
	ID ids.Shard
	// Row is nil if the shard has none at the check's key, or if its files are damaged.
	Row []byte
	// HasLeader reports whether another node leads the shard now.
	HasLeader func(context.Context) bool
}

// A Yielder is a shard whose leader can leave it to a replica on a node of an earlier version.
type Yielder interface {
	// Upgrade returns a node of an earlier version that could lead the shard now, or "". It also reports
	// whether a majority of the shard's voters could lead it in this node's format.
	Upgrade() (earlier string, mostUpgraded bool)
	// YieldTo asks that node, if any, to take over. It does not block.
	YieldTo(earlier string)
}
