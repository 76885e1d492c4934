package shard

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
)

const (
	// emptyingBatch is how many snapshots one decision drops from the trash.
	emptyingBatch = 128
	// roomTakes is how long the collector and the reports of usage may take to turn emptied trash into room.
	roomTakes = 5 * time.Second
	// askAgainAfter is how often one shard asks the others to make room in one namespace.
	askAgainAfter = time.Second
)

// emptyTrash drops a batch of the snapshots whose stay has ended, or of those that must yield to a full bucket.
func (s *Shard) emptyTrash(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	state := view.State()
	if expiry.MayRetain(&state) != nil {
		return time.Second, view.Err()
	}
	passed := state.Horizon + state.Trail
	needRoom := s.BucketFull != nil && s.BucketFull()
	serials := catalog.DueTrash(view.View, passed, emptyingBatch)
	if needRoom && len(serials) == 0 {
		serials = catalog.YieldingTrash(view.View, "", passed, emptyingBatch)
	}
	if len(serials) == 0 {
		return time.Second, view.Err()
	}
	return arbiter.Decide(ctx, s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (time.Duration, error) {
		// A shard that has gone back in time may have forgotten an undeletion, so the trash waits whenever retention does.
		if expiry.MayRetain(tx.State) != nil {
			return time.Second, nil
		}
		if dropped := tx.EmptyTrash(serials, needRoom); dropped == 0 {
			return time.Second, nil
		}
		return 0, nil
	})
}

// MakeRoom drops this shard's trash that yields to a namespace's full quota.
func (s *Shard) MakeRoom(ctx context.Context, req *api.MakeRoomRequest) (*api.MakeRoomResponse, error) {
	f := newForm("room")
	namespace := f.namespace(req.Namespace)
	if f.err != nil {
		return nil, f.err
	}
	for {
		var dropped int
		var purgedSandboxes bool
		reply, err := decideInBackground(ctx, s, func(tx *catalog.Tx) (*api.MakeRoomResponse, error) {
			if expiry.MayRetain(tx.State) != nil {
				return &api.MakeRoomResponse{}, nil
			}
			dropped = tx.EmptyTrash(catalog.YieldingTrash(&tx.View, namespace, expiry.RetentionTime(tx), emptyingBatch), true)
			purgedSandboxes = sandbox.MakeRoom(tx, namespace)
			if dropped > 0 || purgedSandboxes {
				s.madeRoom.note(namespace, tx.Env.Uptime, roomTakes)
			}
			return &api.MakeRoomResponse{RoomMayCome: s.madeRoom.has(namespace, tx.Env.Uptime)}, nil
		})
		if more := dropped == emptyingBatch || purgedSandboxes; err != nil || !more {
			return reply, err
		}
	}
}

// askForRoom has the shards empty a namespace's yielding trash, and reports whether that may soon give room. A shard that
// does not answer gives none, for a refusal must not depend on every shard.
func (s *Shard) askForRoom(ctx context.Context, namespace string) (mayCome bool) {
	asking, cancel := context.WithTimeout(ctx, lookUpTimeout)
	where, _ := s.Peers.ReadRetention(asking, &api.ReadRetentionRequest{Namespace: namespace})
	cancel()
	shards := append(where.GetShards(), uint32(s.ID)) // Shard 0's list is a second behind.
	slices.Sort(shards)
	for _, shard := range slices.Compact(shards) {
		asking, cancel := context.WithTimeout(ctx, lookUpTimeout)
		reply, _ := s.Peers.MakeRoom(asking, &api.MakeRoomRequest{Shard: shard, Namespace: namespace})
		cancel()
		mayCome = mayCome || reply.GetRoomMayCome()
	}
	return mayCome
}

// recentNamespaces remembers namespaces for a while, by the arbiter's uptime.
type recentNamespaces struct {
	mu      sync.Mutex
	until   map[string]int64
	sweepAt int64
}

func (r *recentNamespaces) note(namespace string, now int64, life time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.until == nil {
		r.until = map[string]int64{}
	}
	if now >= r.sweepAt {
		maps.DeleteFunc(r.until, func(_ string, until int64) bool { return until <= now })
		r.sweepAt = now + life.Milliseconds()
	}
	r.until[namespace] = now + life.Milliseconds()
}

func (r *recentNamespaces) has(namespace string, now int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return now < r.until[namespace]
}
