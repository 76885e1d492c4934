package raft

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
)

// A group may begin without some commits of the one before it. Raft cannot find that out, because it
// never compares entries that a replica has committed, and would acknowledge the leader's in their
// place. So a replica takes no entries in a new group until it has compared its past with the leader's (G7).

const compareTimeout = 2 * time.Second

// A divergedError ends a replica that has commits which its group lacks.
type divergedError struct {
	pass cluster.Pass // with which it starts over, on empty files
}

func (*divergedError) Error() string { return "the replica has commits that its shard has given up" }

// mayFollow reports whether the replica may take entries or rows from a leader of its group.
func (r *replica) mayFollow() bool {
	if r.compared.Load() {
		return true
	}
	status := r.status()
	if status.Commit > 0 && cluster.Group(status.Log.Term) != r.group {
		return false
	}
	r.compared.Store(true)
	return true
}

// comparePast asks the leader, if that is due, whether its log has the replica's last committed
// entry. It returns a divergedError if not.
func (r *replica) comparePast(ctx context.Context) error {
	leader, term := r.follows()
	url := r.urlOf(leader)
	if r.mayFollow() || url == "" || leader == r.id {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	last, err := r.lastCommitted()
	if err != nil {
		return nil // the caller tries again
	}
	var has bool
	query := fmt.Sprintf("%s%s%d?leads=%d&term=%d&index=%d", url, hasEntryPath, r.k.shard, term, last.Term, last.Index)
	err = r.k.e.self.Call(ctx, http.MethodGet, query, &has)
	if err != nil {
		return nil // the caller tries again
	}
	if !has {
		r.k.log.Warn("the shard has regrouped without this replica's last commits, so it is rebuilt", "last", last)
		return &divergedError{cluster.Pass{Term: term, Floor: cluster.Position{Term: term}}}
	}
	r.compared.Store(true)
	return nil
}

// lastCommitted returns the last entry that the replica has committed or applied. Its term is 0 if
// neither the rows nor the log knows it. No leader has such an entry.
func (r *replica) lastCommitted() (cluster.Position, error) {
	applied, commit := r.rows.AppliedAt(), r.log.Status().Commit
	if applied.Index >= commit && applied.Term != 0 {
		return applied, nil
	}
	index := max(applied.Index, commit)
	term, err := r.log.TermAt(index)
	return cluster.Position{Term: term, Index: index}, err
}

func (r *replica) serveHasEntry(w http.ResponseWriter, req *http.Request) {
	leads, _ := strconv.ParseUint(req.FormValue("leads"), 10, 64) // an error gives 0, which is not a valid term
	term, _ := strconv.ParseUint(req.FormValue("term"), 10, 64)
	index, _ := strconv.ParseUint(req.FormValue("index"), 10, 64)
	logged, err := r.log.TermAt(index)
	has := term != 0 && logged == term
	if *r.leader.Load() != (leadership{r.id, leads}) {
		gossip.Answer(w, nil, errNotLeading)
		return
	}
	gossip.Answer(w, has, err)
}
