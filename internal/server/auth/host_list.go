package auth

import (
	"context"
	"iter"

	"github.com/tidemark/tidemark/api"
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
	return l.hosts.lookUp(holder)
}

// Page answers ListHosts from the copy.
func (l HostList) Page(afterHolder uint32) *api.ListHostsResponse { return l.hosts.page(afterHolder) }

// Holders returns the holders whose hosts are known, in rising order.
func (l HostList) Holders() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, e := range l.hosts.copy.Load().entries {
			if !yield(e.number) {
				return
			}
		}
	}
}
