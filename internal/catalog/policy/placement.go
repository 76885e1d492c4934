package policy

import (
	"hash/crc32"
	"math"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// A parent with this many children has its next ones spread over the shards.
	popular = 8
	// A layer with this many holds is about to have that many children, as when a crowd of VMs has started from it.
	crowd = 32

	// Forwarding costs a second commit. Shards whose backlogs are below idle can afford
	// that, so they share evenly. Otherwise a shard forwards only if it has busier times the
	// other shard's backlog, or bigger times its layers (journal/forwarding.md).
	idle   = 4
	busier = 1.3
	bigger = 2

	// A shard that has said nothing for this many milliseconds may be down.
	loadLife = 3000
)

// ChooseShard chooses the shard for a new root, or for a new child. The choice is
// recorded under the token, so it need not be repeatable.
func ChooseShard(tx *schema.Tx, token ids.Token, parent schema.Layer) ids.Shard {
	if tx.State.Shards < 2 {
		return tx.Shard
	}
	to := ids.Shard(crc32.ChecksumIEEE(token[:]) % uint32(ShardsInUse(tx)))
	if to == tx.Shard || !worthForwarding(tx, to) {
		return tx.Shard
	}
	if parent.ID.Serial != 0 && (parent.State != schema.Sealed || !isPopular(tx, parent.ID.Serial)) {
		return tx.Shard
	}
	return to
}

// ShardsInUse returns how many shards, from the first, are given new hosts and forwarded layers.
func ShardsInUse(tx *schema.Tx) int {
	if tx.Env.ShardsInUse == 0 {
		return tx.State.Shards
	}
	return min(tx.Env.ShardsInUse, tx.State.Shards)
}

// worthForwarding reports whether another shard is healthy and should take some of the load. It
// needs a recent report, because a forward is recorded under its token, so a request that is sent
// to a dead shard has to wait for that shard.
func worthForwarding(tx *schema.Tx, to ids.Shard) bool {
	there, known := tx.State.Cache.Loads[to]
	if !known || !fresh(tx, there) {
		return false
	}
	here := OwnLoad(tx)
	return max(here.Backlog, there.Backlog) < idle || here.Backlog > busier*there.Backlog || here.Layers > bigger*there.Layers
}

func isPopular(tx *schema.Tx, parent uint64) bool {
	known := schema.Slot(tx.State.Cache.Popular[:], parent)
	if *known != parent && HasManyChildren(&tx.View, tx.LayerID(parent)) {
		*known = parent
	}
	return *known == parent
}

// HasManyChildren reports whether a layer is popular enough to have its next children spread over the shards.
func HasManyChildren(v *schema.View, parent ids.Layer) bool {
	return v.CountReferences(parent.Serial, schema.ByChild, popular) == popular
}

// IsInDemand reports whether a layer has many children, or will soon have.
func IsInDemand(v *schema.View, layer ids.Layer) bool {
	return HasManyChildren(v, layer) || v.CountReferences(layer.Serial, schema.ByHold, crowd) == crowd
}

// TakesLayers reports whether a shard's last report invites new layers.
func TakesLayers(l schema.ShardLoad) bool {
	return l.Age < loadLife && l.Backlog != Unwell(l.Shard).Backlog
}

// Unwell returns the load that a shard reports so that nothing is forwarded to it.
func Unwell(shard ids.Shard) schema.ShardLoad {
	return schema.ShardLoad{Shard: shard, Layers: math.MaxInt64 / bigger, Backlog: math.MaxFloat32}
}

func fresh(tx *schema.Tx, l schema.HeardLoad) bool { return tx.Env.Uptime-l.At < loadLife }

// OwnLoad returns this shard's load.
func OwnLoad(tx *schema.Tx) schema.ShardLoad {
	return schema.ShardLoad{Shard: tx.Shard, Layers: tx.State.Counts.Layers, Backlog: tx.Env.Backlog}
}

// HearLoad notes a shard's load, for this epoch.
func HearLoad(tx *schema.Tx, l schema.ShardLoad) {
	tx.State.Cache.Loads[l.Shard] = schema.HeardLoad{ShardLoad: l, At: tx.Env.Uptime - l.Age}
}

// AwaitsLoads reports whether the epoch is young, and some shard has yet to be heard of.
func AwaitsLoads(tx *schema.Tx) bool {
	return tx.Env.Uptime < loadLife && len(Loads(tx)) < tx.State.Shards
}

// Loads returns the loads that were heard lately.
func Loads(tx *schema.Tx) []schema.ShardLoad {
	var loads []schema.ShardLoad
	for shard := range tx.State.Shards {
		if l, known := tx.State.Cache.Loads[ids.Shard(shard)]; known && fresh(tx, l) {
			l.Age = tx.Env.Uptime - l.At
			loads = append(loads, l.ShardLoad)
		}
	}
	return loads
}
