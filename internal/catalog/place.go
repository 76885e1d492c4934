package catalog

import (
	"hash/crc32"
	"math"

	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// popular is how many children make a parent share the next ones out.
	popular = 8

	// Shards whose backlogs are below idle have time for a second commit, so
	// they share evenly. Otherwise it takes a reason (journal/forwarding.md): so
	// many times the other shard's backlog, or so many times its layers.
	idle           = 4
	busier, bigger = 1.3, 2

	// A shard that has said nothing for this many milliseconds may be down.
	loadLife = 3000
)

// place chooses the shard for a new root, or for a new child. The choice is
// recorded under the token, so it need not be repeatable.
func (tx *Tx) place(token ids.Token, parent Layer) ids.Shard {
	if tx.State.Shards < 2 {
		return tx.shard
	}
	to := ids.Shard(crc32.ChecksumIEEE(token[:]) % uint32(tx.State.Shards))
	if to == tx.shard || !tx.worthForwarding(to) {
		return tx.shard
	}
	if parent.ID.Serial != 0 && (parent.State != Sealed || !tx.isPopular(parent.ID.Serial)) {
		return tx.shard
	}
	return to
}

func (tx *Tx) worthForwarding(to ids.Shard) bool {
	here := tx.OwnLoad()
	there, known := tx.State.memo.loads[to]
	switch {
	case !known:
		return true
	case !tx.fresh(there):
		return false
	}
	return max(here.Backlog, there.Backlog) < idle || here.Backlog > busier*there.Backlog || here.Layers > bigger*there.Layers
}

func (tx *Tx) isPopular(parent uint64) bool {
	known := slot(tx.State.memo.popular[:], parent)
	if *known != parent && tx.count(in(tableKeeper).serial(parent).tag(byChild), popular) == popular {
		*known = parent
	}
	return *known == parent
}

// A ShardLoad is how a shard is doing. It only steers place, so it may be wrong.
type ShardLoad struct {
	Shard   ids.Shard
	Layers  int64
	Backlog float64
}

type heardLoad struct {
	ShardLoad
	at int64 // uptime
}

func (tx *Tx) fresh(l heardLoad) bool { return tx.env.Uptime-l.at < loadLife }

// OwnLoad returns this shard's load.
func (tx *Tx) OwnLoad() ShardLoad {
	if tx.State.Recovery.Unsettled() { // so that nothing is forwarded to it
		return ShardLoad{tx.shard, math.MaxInt64 / bigger, math.MaxFloat32}
	}
	return ShardLoad{tx.shard, tx.State.Counts.Layers, tx.env.Backlog}
}

// HearLoad notes a shard's load, for this epoch.
func (tx *Tx) HearLoad(l ShardLoad) { tx.State.memo.loads[l.Shard] = heardLoad{l, tx.env.Uptime} }

// Loads returns the loads that were heard lately.
func (tx *Tx) Loads() []ShardLoad {
	var loads []ShardLoad
	for shard := range tx.State.Shards {
		if l, known := tx.State.memo.loads[ids.Shard(shard)]; known && tx.fresh(l) {
			loads = append(loads, l.ShardLoad)
		}
	}
	return loads
}
