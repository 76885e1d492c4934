package raft

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	statusPath     = "/cluster/status"
	recoveryPath   = "/cluster/recovery"
	raftPath       = "/cluster/raft/"
	messagesPath   = raftPath + "messages"
	heartbeatsPath = raftPath + "pulses"

	// These end in a shard's number.
	rebuildPath       = raftPath + "rebuild/"
	confirmQuorumPath = "/cluster/vouch/"
	hasEntryPath      = raftPath + "has/"
	recordCheckPath   = "/cluster/stored-list/"
	loadPath          = "/cluster/load/"
)

// Status is what a node tells an operator.
type Status struct {
	Repository ids.Repository
	cluster.Report
	// Stalled has the shards that have no leader and will not get one by themselves.
	Stalled []cluster.Stall
	// Hears has the nodes that answer this one, and itself.
	Hears []string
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
	mux.HandleFunc("GET "+hasEntryPath+"{shard}", e.withReplica((*replica).serveHasEntry))
	mux.HandleFunc("GET "+recordCheckPath+"{shard}", func(w http.ResponseWriter, req *http.Request) {
		check, err := e.lookForRecord(req.Context(), shardOf(req))
		gossip.Answer(w, check, err)
	})
	mux.HandleFunc("GET "+recoveryPath, e.serveRecovery)
	mux.HandleFunc("POST "+recoveryPath, e.serveRecovery)
	mux.HandleFunc("GET "+recoveryPath+"/{id}", e.serveRecoveryReport)
	mux.HandleFunc("POST "+loadPath+"{shard}", e.serveLoad)
	mux.HandleFunc("DELETE "+loadPath+"{shard}", e.serveLoad)
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		switch theirs := gossip.CallerOf(req).Repository; {
		case e.stopped.Load():
			http.Error(w, "the node is stopping", http.StatusServiceUnavailable)
		case theirs != e.self.Repository && req.URL.Path != statusPath:
			http.Error(w, fmt.Sprintf("this node is of another repository than %q; check founders and the first store", theirs), http.StatusForbidden)
		default:
			e.peers.CheckClock(req.Header)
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

// serveLoad goes on with a load for a POST, and abandons it for a DELETE.
func (e *Engine) serveLoad(w http.ResponseWriter, req *http.Request) {
	shard := shardOf(req)
	if shard >= ids.MaxShards {
		http.Error(w, "there is no such shard", http.StatusBadRequest)
		return
	}
	k := e.addSupervisor(shard, 0)
	if req.Method == http.MethodDelete {
		gossip.Answer(w, struct{}{}, k.abandonLoad(req.Context()))
		return
	}
	gossip.Answer(w, k.load(req.Context(), req.FormValue("head")), nil)
}

func (e *Engine) serveStatus(w http.ResponseWriter, req *http.Request) {
	view := e.peers.View()
	status := Status{Repository: e.self.Repository, Report: view.Nodes[e.self.URL].Report}
	for _, shard := range slices.Sorted(maps.Keys(view.Members)) {
		if o, stalled := view.Stalled(shard); stalled {
			status.Stalled = append(status.Stalled, o)
		}
	}
	for _, url := range slices.Sorted(maps.Keys(view.Nodes)) {
		if view.Nodes[url].Live {
			status.Hears = append(status.Hears, url)
		}
	}
	gossip.Answer(w, status, nil)
}

// StatusOf asks a node for its status. The client may be nil.
func StatusOf(ctx context.Context, client *http.Client, url string) (status Status, err error) {
	err = gossip.Caller{HTTP: client}.Call(ctx, http.MethodGet, url+statusPath, &status)
	return status, err
}
