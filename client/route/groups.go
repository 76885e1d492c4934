package route

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// Nodes that cannot reach the bucket do not know that a recovery has deposed them, and go on with stale answers (G19).

var errEarlierGroup = errors.New("it answers for a shard that other nodes have recovered since")

const confirmTimeout = 10 * time.Second

// learnGroups notes the groups of a reply, and reports whether any is lower than an earlier reply's.
func (r *Router) learnGroups(a *attempt) (deposed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for shard, group := range api.ParseGroups(a.groups) {
		if known := r.groups[shard]; group < known {
			deposed = true
			go r.confirmGroup(a.client, shard, known)
		} else {
			r.groups[shard] = group
		}
	}
	return deposed
}

// confirmGroup accepts a lower group than the known one if that can write to the bucket. Otherwise
// no running client would be served again after a rollback of both the catalog and the bucket.
func (r *Router) confirmGroup(node *mux.Client, shard uint32, known uint64) {
	question := [2]any{node, shard}
	if _, underWay := r.confirming.LoadOrStore(question, true); underWay {
		return
	}
	defer r.confirming.Delete(question)
	ctx, cancel := context.WithTimeout(r.life, confirmTimeout)
	defer cancel()
	confirmed, err := node.ConfirmGroup(ctx, &api.ConfirmGroupRequest{Shard: shard})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && r.groups[shard] == known {
		r.groups[shard] = confirmed.Group
	}
}

func (r *Router) ConfirmGroup(ctx context.Context, req *api.ConfirmGroupRequest) (*api.ConfirmGroupResponse, error) {
	return call(ctx, r, target{shard: int(req.GetShard())}, (*mux.Client).ConfirmGroup, req)
}
