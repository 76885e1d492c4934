package collector

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// usedTemplatesLast is for how many milliseconds a shard's list of templates in use serves. It must be less than a link lingers.
	usedTemplatesLast = 10_000
	// A shard that has not answered within usedTemplatesTimeout counts as having none. That costs its next forks a new link.
	usedTemplatesTimeout = time.Second
)

// idleLinks passes over the links that linger, and proposes those whose time is over. A link lingers on while its
// template is in use on any shard. With many shards, most templates are forked too seldom on each to keep their links.
type idleLinks struct {
	*Collector
	after uint64
	used  map[ids.Shard]*usedTemplates
}

type usedTemplates struct {
	asked int64 // by the wall clock
	heads []uint64
}

func (l *idleLinks) step(ctx context.Context) (time.Duration, error) {
	view := l.Arbiter.Committed()
	if !view.HasIdleLinks() {
		l.used = nil
		return task.Idle(ctx, slowInterval), view.Err()
	}
	due, next := view.IdleLinksDue(l.after, l.Sizes.Batch, l.Clock.Wall().UnixMilli())
	l.after = next
	pause := pageInterval
	if next == 0 {
		pause = slowInterval
	}
	parents := make([]ids.Layer, len(due))
	for i, serial := range due {
		link, _ := view.LayerOrLink(serial)
		parents[i] = link.Parent
	}
	if len(due) == 0 || view.Err() != nil {
		return pause, view.Err()
	}
	lists := l.askAbout(ctx, parents)
	return pause, l.do(ctx, func(tx *catalog.Tx) {
		for i, list := range lists {
			if slices.Contains(list.heads, parents[i].Serial) {
				tx.LingerOn(due[i], list.asked)
			}
		}
		tx.EndLingering(due)
	})
}

// askAbout returns the list of each layer's shard.
func (l *idleLinks) askAbout(ctx context.Context, layers []ids.Layer) (lists []*usedTemplates) {
	if l.used == nil {
		l.used = map[ids.Shard]*usedTemplates{}
	}
	ctx, cancel := context.WithTimeout(ctx, usedTemplatesTimeout)
	defer cancel()
	now := l.Clock.Wall().UnixMilli()
	var calls []func()
	for _, layer := range layers {
		list := l.used[layer.Shard]
		if list == nil || now < list.asked || now-list.asked >= usedTemplatesLast {
			list = &usedTemplates{asked: now}
			l.used[layer.Shard] = list
			calls = append(calls, func() {
				reply, _ := l.Peers.ListUsedTemplates(ctx, &api.ListUsedTemplatesRequest{Shard: uint32(layer.Shard)})
				list.heads = reply.GetHeads()
			})
		}
		lists = append(lists, list)
	}
	l.SideBySide.Run(calls)
	return lists
}
