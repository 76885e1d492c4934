package registry

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Found makes shard 0 of a new repository ready, with only the node's clock to go by.
func Found(tx *catalog.Tx, secret string, shards int) { FoundAt(tx, secret, shards, tx.Env.Now) }

// FoundAt is Found with the time on a second clock. The horizon never moves back, so it
// starts from the earlier of the two.
func FoundAt(tx *catalog.Tx, secret string, shards int, now int64) {
	if !tx.State.Ready {
		tx.State.Trail = tx.Env.Window
		Join(tx, secret, shards, min(tx.Env.Now, now)-tx.Env.Window)
	}
}

// ListShard puts a new shard on shard 0's list. From then on, every fence is
// driven to it; it copies the earlier ones before it joins (I9).
func ListShard(tx *catalog.Tx, shard ids.Shard) { LearnShards(tx, int(shard)+1) }

// LearnShards notes that the list has at least n shards.
func LearnShards(tx *catalog.Tx, n int) { tx.State.Shards = max(tx.State.Shards, n) }

// LearnHorizon comes before Join. It takes shard 0's horizon, and how far that trails, unless this shard's is later.
func LearnHorizon(tx *catalog.Tx, horizon, trail int64) {
	if horizon > tx.State.Horizon {
		tx.State.Horizon = horizon
		tx.State.Trail = trail
	}
}

// Join makes a shard ready to grant, once it is on the list and has copied the fences.
func Join(tx *catalog.Tx, secret string, shards int, horizon int64) {
	s := tx.State
	s.Ready = true
	s.Secret = secret
	s.Horizon = max(s.Horizon, horizon)
	if s.FingerprintKey == "" {
		s.FingerprintKey = secret
	}
	uptime := tx.Env.Uptime
	s.HorizonPace = schema.HorizonPace{FirstHorizon: s.Horizon, FirstTrail: s.Trail, FirstAt: uptime, AdvancedAt: uptime, WatchedFrom: uptime}
	LearnShards(tx, shards)
}

// ChangePolicy changes a quota or a retention rule, once for each token. A request that comes
// late must not undo a later change. It runs on shard 0.
func ChangePolicy(tx *catalog.Tx, req catalog.Request, setting catalog.Setting, change func(*catalog.Tx) error) error {
	return tx.ChangeOnce(req, setting, func() error {
		if err := tx.MayIssue(); err != nil { // A rule's version must be as unique as an ID.
			return err
		}
		if err := change(tx); err != nil {
			return err
		}
		tx.NotePolicyChanged()
		return nil
	})
}
