package auth

import (
	"context"

	"github.com/tidemark/tidemark/internal/base/task"
)

// A HostList says which host each holder belongs to, from the node's own copy.
type HostList struct {
	hosts *hosts
}

// HostList returns the copy that the guard keeps fresh.
func (g *Guard) HostList() HostList { return HostList{g.hosts} }

// NewHostList is for a node with no guard, which must run the task itself.
func NewHostList(catalog Catalog) (HostList, task.Task) {
	h := newHosts(catalog)
	return HostList{h}, task.Task{Name: "learn of new holders", Step: h.follow}
}

// Of returns the host of a holder, or "" if there is no such holder. It asks shard 0 only
// about a holder that is newer than the copy.
func (l HostList) Of(ctx context.Context, holder uint32) (string, error) {
	return l.hosts.of(ctx, holder)
}

// Known is like Of, but never asks shard 0.
func (l HostList) Known(holder uint32) (host string, known bool) {
	if names := *l.hosts.names.Load(); int(holder) < len(names) {
		return names[holder], true
	}
	return "", false
}

// All returns the host of each holder that is known, by its number. The caller must not change it.
func (l HostList) All() []string { return *l.hosts.names.Load() }
