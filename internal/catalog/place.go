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

// worthForwarding needs recent word that the other shard is well. A forward is
// recorded under its token, so a request that is sent to a dead shard waits for it.
func (tx *Tx) worthForwarding(to ids.Shard) bool {
	there, known := tx.State.memo.loads[to]
	if !known || !tx.fresh(there) {
		return false
	}
	here := tx.OwnLoad()
	return max(here.Backlog, there.Backlog) < idle || here.Backlog > busier*there.Backlog || here.Layers > bigger*there.Layers
}

func (tx *Tx) isPopular(parent uint64) bool {
	known := slot(tx.State.memo.popular[:], parent)
	if *known != parent && tx.HasManyChildren(tx.layerID(parent)) {
		*known = parent
	}
	return *known == parent
}

// HasManyChildren reports whether a layer is popular enough to share its next children out.
func (v *View) HasManyChildren(parent ids.Layer) bool {
	return v.count(in(tableKeeper).serial(parent.Serial).tag(byChild), popular) == popular
}

// A ShardLoad is how a shard is doing. It only steers place, so it may be wrong.
type ShardLoad struct {
	Shard   ids.Shard
	Layers  int64
	Backlog float64
	// Age is how many milliseconds ago the shard said this.
	Age int64
}

// Unwell returns the load that a shard reports so that nothing is forwarded to it.
func Unwell(shard ids.Shard) ShardLoad {
	return ShardLoad{Shard: shard, Layers: math.MaxInt64 / bigger, Backlog: math.MaxFloat32}
}

type heardLoad struct {
	ShardLoad
	at int64 // uptime
}

func (tx *Tx) fresh(l heardLoad) bool { return tx.env.Uptime-l.at < loadLife }

// OwnLoad returns this shard's load.
func (tx *Tx) OwnLoad() ShardLoad {
	if tx.State.Recovery.Unsettled() {
		return Unwell(tx.shard)
	}
	return ShardLoad{Shard: tx.shard, Layers: tx.State.Counts.Layers, Backlog: tx.env.Backlog}
}

// HearLoad notes a shard's load, for this epoch.
func (tx *Tx) HearLoad(l ShardLoad) {
	tx.State.memo.loads[l.Shard] = heardLoad{l, tx.env.Uptime - l.Age}
}

// AwaitsLoads reports whether the epoch is young, and some shard has yet to be heard of.
func (tx *Tx) AwaitsLoads() bool {
	return tx.env.Uptime < loadLife && len(tx.Loads()) < tx.State.Shards
}

// Loads returns the loads that were heard lately.
func (tx *Tx) Loads() []ShardLoad {
	var loads []ShardLoad
	for shard := range tx.State.Shards {
		if l, known := tx.State.memo.loads[ids.Shard(shard)]; known && tx.fresh(l) {
			l.Age = tx.env.Uptime - l.at
			loads = append(loads, l.ShardLoad)
		}
	}
	return loads
}
