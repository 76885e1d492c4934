package engine

import "github.com/tidemark/tidemark/internal/engine/raft/cluster"

// Crowding says how much room the memory of a shard's replicas has for more rows.
type Crowding = cluster.ShardCrowding

// FullPercent is the part of their limit at which the rows count as full.
const FullPercent = int64(cluster.Full)

// A Crowdable is a shard whose rows must fit in the memory of all its replicas.
type Crowdable interface {
	// Crowding is that of the fullest replica's node. It does not block, and may be stale.
	Crowding() Crowding
}

// A MemoryBudget divides the memory that a node can have, in bytes.
type MemoryBudget struct {
	Heap  uint64 // Go's heap, which has the calls in progress and the latest entries of the logs
	Cache uint64 // for rows that are not kept in memory
	Rows  uint64
}

// DivideMemory applies the settings cache_mib and rows_mib to the room that the system gives a node.
func DivideMemory(room uint64, cacheMiB, rowsMiB int) MemoryBudget {
	b := MemoryBudget{Heap: min(1<<30, room/4), Cache: min(uint64(cacheMiB)<<20, room/16)}
	stacksAndSockets := b.Heap / 2
	b.Rows = room - b.Heap - b.Cache - stacksAndSockets
	if rowsMiB > 0 {
		b.Rows = min(b.Rows, uint64(rowsMiB)<<20)
	}
	return b
}
