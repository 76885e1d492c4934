package raft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	statusPath     = "/cluster/status"
	raftPath       = "/cluster/raft/"
	messagesPath   = raftPath + "messages"
	heartbeatsPath = raftPath + "pulses"

	// These end in a shard's number.
	rebuildPath       = raftPath + "rebuild/"
	confirmQuorumPath = "/cluster/vouch/"
	forcePath         = "/cluster/force/"
	storedListPath    = "/cluster/stored-list/"
	setAsidePath      = "/cluster/set-aside/"

	// planQuery asks for a status as PlanOf does. Earlier versions ignore it.
	planQuery = "plan"
)

// Status is what a node tells an operator.
type Status struct {
	Repository ids.Repository
	cluster.Report
	// Stalled has the shards that have no leader and will not get one by themselves.
	Stalled []cluster.Override
}

// Handler serves everything under /cluster/.
func (e *Engine) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+gossip.Path, e.peers)
	mux.HandleFunc("GET "+statusPath, e.serveStatus)
	mux.HandleFunc("GET "+messagesPath, e.serveMessages)
	mux.HandleFunc("GET "+heartbeatsPath, e.serveHeartbeats)
	mux.HandleFunc("GET "+rebuildPath+"{shard}", e.withReplica((*replica).serveRebuild))
	mux.HandleFunc("POST "+confirmQuorumPath+"{shard}", e.withReplica(func(r *replica, w http.ResponseWriter, req *http.Request) {
		asker, _ := strconv.ParseUint(req.FormValue("replica"), 10, 64) // an error gives 0, which is not a valid ID
		resign, _ := strconv.ParseUint(req.FormValue("resign"), 10, 64) // an error gives 0, which is not a valid term
		v, err := r.confirmQuorum(asker, resign)
		gossip.Answer(w, v, err)
	}))
	mux.HandleFunc("POST "+forcePath+"{shard}", func(w http.ResponseWriter, req *http.Request) {
		gossip.Answer(w, struct{}{}, e.force(req.Context(), shardOf(req)))
	})
	mux.HandleFunc("GET "+storedListPath+"{shard}", func(w http.ResponseWriter, req *http.Request) {
		stored, err := e.consultBucket(req.Context(), shardOf(req))
		gossip.Answer(w, stored, err)
	})
	mux.HandleFunc("GET "+setAsidePath+"{shard}", func(w http.ResponseWriter, req *http.Request) {
		found, err := e.listSetAside(shardOf(req))
		gossip.Answer(w, found, err)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		switch theirs := gossip.CallerOf(req).Repository; {
		case e.stopped.Load():
			http.Error(w, "the node is stopping", http.StatusServiceUnavailable)
		case theirs != e.self.Repository && req.URL.Path != statusPath:
			http.Error(w, fmt.Sprintf("this node is of another repository than %q; check founders and the first store", theirs), http.StatusForbidden)
		default:
			mux.ServeHTTP(w, req)
		}
	})
}

// shardOf returns the shard in a request's path, or one that does not exist.
func shardOf(req *http.Request) ids.Shard {
	shard, err := strconv.ParseUint(req.PathValue("shard"), 10, 16)
	if err != nil {
		return ids.MaxShards
	}
	return ids.Shard(shard)
}

func (e *Engine) withReplica(serve func(*replica, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		if r := e.running(shardOf(req)); r != nil {
			serve(r, w, req)
		} else {
			http.Error(w, "no replica of that shard is running here", http.StatusServiceUnavailable)
		}
	}
}

func (e *Engine) serveStatus(w http.ResponseWriter, req *http.Request) {
	view := e.peers.View()
	status := Status{Repository: e.self.Repository, Report: view.Nodes[e.self.URL].Report}
	for _, shard := range slices.Sorted(maps.Keys(view.Members)) {
		if o, stalled := view.Override(shard); stalled {
			status.Stalled = append(status.Stalled, o)
		}
	}
	if req.URL.Query().Has(planQuery) {
		e.completePlan(req.Context(), view, status.Stalled)
	}
	gossip.Answer(w, status, nil)
}

// completePlan adds to each override what the nodes have set aside, and what the bucket knows. The
// replicas report the latter too, but only those that wait at the gate, and only once they have got round to reading it.
func (e *Engine) completePlan(ctx context.Context, view cluster.View, stalled []cluster.Override) {
	var reads sync.WaitGroup
	for i, o := range stalled {
		reads.Go(func() {
			o = e.withSetAside(ctx, o)
			stalled[i] = o
			if e.opts.Lists == nil {
				return
			}
			stored, err := e.fetchList(ctx, o.Shard, view)
			if err != nil {
				stalled[i].ListError = err.Error()
				return
			}
			stalled[i] = view.WithStored(o, stored)
		})
	}
	reads.Wait()
}

// force hands an operator's override to the shard's supervisor. If the supervisor does not accept
// it in time, it is withdrawn.
func (e *Engine) force(ctx context.Context, shard ids.Shard) error {
	k := e.supervisor(shard)
	o, stalled := e.peers.View().Override(shard)
	if !stalled || o.Survivor != e.self.URL {
		return errStateChanged
	}
	if err := e.withSetAside(ctx, o).CheckSetAside(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	answer := make(chan error, 1)
	select {
	case k.force <- answer:
	default:
		return errors.New("another override is under way")
	}
	select {
	case err := <-answer:
		return err
	case <-ctx.Done():
		select {
		case <-k.force:
		default:
		}
		return ctx.Err()
	}
}

// StatusOf asks a node for its status. The client may be nil.
func StatusOf(ctx context.Context, client *http.Client, url string) (status Status, err error) {
	err = gossip.Caller{HTTP: client}.Call(ctx, http.MethodGet, url+statusPath, &status)
	return status, err
}

// PlanOf is StatusOf for an operator who is about to force a start. If a shard is stalled, the node
// first asks the bucket whether it has moved, which may take some seconds.
func PlanOf(ctx context.Context, client *http.Client, url string) (status Status, err error) {
	err = gossip.Caller{HTTP: client}.Call(ctx, http.MethodGet, url+statusPath+"?"+planQuery, &status)
	return status, err
}

// Force carries out one of a status's overrides. Writes may be lost.
func Force(ctx context.Context, client *http.Client, repository ids.Repository, o cluster.Override) error {
	return gossip.Caller{Repository: repository, HTTP: client}.Call(ctx, http.MethodPost, fmt.Sprint(o.Survivor, forcePath, o.Shard), new(struct{}))
}
