package server

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/tidemark/tidemark/internal/ids"
)

// Serving returns nil if the shard grants, or else the reason why it does not even though its
// leader runs. Anybody can make a node call it, so it must not commit, block or ask the store.
func (l *Local) Serving() error {
	view := l.Arbiter.Committed()
	state := view.State()
	return cmp.Or(view.Err(), state.Serving())
}

// Serves reports whether this node leads a shard, and may answer its calls.
func (r *Router) Serves(id ids.Shard) bool {
	local := r.local[id].Load()
	return local != nil && local.Serving() == nil
}

// readiness answers /readyz. It needs no credential, so it looks only at what
// the node already knows.
func (r *Router) readiness(rejoined func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		err := rejoined()
		if err == nil {
			err = r.useful()
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	}
}

// useful returns nil if one of the shards that this node leads is serving. A node that leads none
// only has to know of some leader that it can relay to. So the failure of a single shard cannot make every
// node unready and take them all out of a load balancer.
func (r *Router) useful() error {
	var notServing error
	canRelay := false
	for id := range ids.Shard(r.engine.Shards()) {
		local := r.local[id].Load()
		leader := r.engine.Leader(id)
		switch {
		case local != nil:
			err := local.Serving()
			if err == nil {
				return nil
			}
			notServing = fmt.Errorf("this node leads shard %d, which is not serving: %w", id, err)
		case leader == r.config.URL:
			notServing = fmt.Errorf("this node leads shard %d, which has not started; see the node's log", id)
		case leader != "" && !r.cannotReach(leader):
			canRelay = true
		}
	}
	if notServing == nil && !canRelay {
		return errors.New("this node knows of no shard that has a leader which it can reach")
	}
	return notServing
}

// cannotReach is for PostgreSQL, whose leases name a leader even to a node that is cut off from it.
func (r *Router) cannotReach(url string) bool {
	pinging, pings := r.engine.(interface{ CannotReach(url string) bool })
	return pings && pinging.CannotReach(url)
}
