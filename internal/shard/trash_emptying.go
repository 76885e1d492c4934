package shard

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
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
		return task.Idle(ctx, time.Second), view.Err()
	}
	passed := state.Horizon + state.Trail
	needRoom := s.BucketFull != nil && s.BucketFull()
	serials := catalog.DueTrash(view.View, passed, emptyingBatch)
	if needRoom && len(serials) == 0 {
		serials = catalog.YieldingTrash(view.View, "", passed, emptyingBatch)
	}
	if len(serials) == 0 {
		return task.Idle(ctx, time.Second), view.Err()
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
	if req.Everywhere {
		return s.makeRoomEverywhere(ctx, namespace)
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
		if err != nil { // the decision may still be running, and writing those variables
			return nil, err
		}
		if more := dropped == emptyingBatch || purgedSandboxes; !more {
			return reply, nil
		}
	}
}

// askForRoom has the shards empty a namespace's yielding trash, and reports whether that may soon give room.
// It begins with its own shard, which shard 0 may not yet know to have any.
func (s *Shard) askForRoom(ctx context.Context, namespace string) (mayCome bool) {
	here := s.askShardForRoom(ctx, &api.MakeRoomRequest{Shard: uint32(s.ID), Namespace: namespace})
	elsewhere := s.askShardForRoom(ctx, &api.MakeRoomRequest{Namespace: namespace, Everywhere: true})
	return here || elsewhere
}

// askShardForRoom takes silence for a no, because a refusal must not depend on every shard.
// The answer is remembered for other requests, so one caller's short deadline must not make it a no.
func (s *Shard) askShardForRoom(ctx context.Context, req *api.MakeRoomRequest) (mayCome bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookUpTimeout)
	defer cancel()
	reply, _ := s.Peers.MakeRoom(ctx, req)
	return reply.GetRoomMayCome()
}

// makeRoomEverywhere runs on shard 0. It remembers that room may come, because a shard that has dropped the
// namespace's last snapshot leaves the list before its bytes are gone.
func (s *Shard) makeRoomEverywhere(ctx context.Context, namespace string) (*api.MakeRoomResponse, error) {
	where, err := s.ReadRetention(ctx, &api.ReadRetentionRequest{Namespace: namespace})
	if err != nil {
		return nil, err
	}
	var mayCome bool
	for _, shard := range where.Shards {
		there := s.askShardForRoom(ctx, &api.MakeRoomRequest{Shard: shard, Namespace: namespace})
		mayCome = mayCome || there
	}
	return decideInBackground(ctx, s, func(tx *catalog.Tx) (*api.MakeRoomResponse, error) {
		if mayCome {
			s.heardOfRoom.note(namespace, tx.Env.Uptime, roomTakes)
		}
		return &api.MakeRoomResponse{RoomMayCome: s.heardOfRoom.has(namespace, tx.Env.Uptime)}, nil
	})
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
