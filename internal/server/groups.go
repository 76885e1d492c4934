package server

import (
	"context"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/shard"
)

// answeringGroups collects a call's value of api.GroupHeader (G19). A call may ask several shards at once.
type answeringGroups struct {
	mu   sync.Mutex
	text string
}

func (g *answeringGroups) String() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.text
}

// noteGroups does nothing for a node's own work.
func noteGroups(ctx context.Context, groups string) {
	o, isCall := ctx.Value(originKey{}).(*origin)
	if !isCall || groups == "" {
		return
	}
	g := &o.groups
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.text == "" {
		g.text = groups
	} else if !strings.Contains(","+g.text+",", ","+groups+",") {
		g.text += "," + groups
	}
}

func (l *Local) noteGroup(ctx context.Context) {
	noteGroups(ctx, l.route()[1:])
}

// A groupRoute saves formatting the same route for each call.
type groupRoute struct {
	group uint64
	route string
}

// route returns the route of a call that this shard alone has answered (see mux.Wrapper).
func (l *Local) route() string {
	group := l.Owner.Group()
	if group == 0 {
		return " "
	}
	known := l.knownRoute.Load()
	if known == nil || known.group != group {
		known = &groupRoute{group, " " + api.FormatGroup(uint32(l.ID), group)}
		l.knownRoute.Store(known)
	}
	return known.route
}

// withGroup adds to a route the group that has answered its call in a batch.
func withGroup(route string, call shard.Asker) string {
	id, group := call.AskedGroup()
	switch {
	case group == 0:
		return route
	case route == " ":
		return route + api.FormatGroup(uint32(id), group)
	}
	return route + "," + api.FormatGroup(uint32(id), group)
}

// A relayedCall is the context of a call to another node. It is a mux.Listener.
type relayedCall struct{ context.Context }

func (r relayedCall) AnsweredBy(_, groups string) { noteGroups(r, groups) }

func (c calls) ConfirmGroup(ctx context.Context, req *api.ConfirmGroupRequest) (*api.ConfirmGroupResponse, error) {
	return via((*Local).ConfirmGroup, (*peer).ConfirmGroup).on(ctx, c, req.Shard, req)
}
