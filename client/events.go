package client

import (
	"context"
	"iter"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

const eventPollInterval = time.Second

// EventOptions say where a feed begins, and whether it ends.
type EventOptions struct {
	// After is the cursor of an earlier page. With none, the feed begins at the oldest event that is kept.
	After string
	// FromNow makes a feed with no cursor begin at the present.
	FromNow bool
	// Follow makes the feed wait for more events, until its context ends.
	Follow bool
}

// Events yields pages of a namespace's events. Store each page's cursor once you have handled its events, even if there are none.
// It fails with api.CursorExpired if events after the cursor may be gone. See docs/how-to/events.md.
func (c *Client) Events(ctx context.Context, namespace string, o EventOptions) iter.Seq2[*api.ListEventsResponse, error] {
	return func(yield func(*api.ListEventsResponse, error) bool) {
		for cursor := o.After; ; {
			page, err := c.rpc.ListEvents(ctx, &api.ListEventsRequest{Namespace: namespace, Cursor: cursor, FromNow: o.FromNow, PageSize: pageSize})
			if !yield(page, err) || err != nil {
				return
			}
			cursor = page.Cursor
			switch {
			case page.More:
			case !o.Follow:
				return
			case !clock.Sleep(ctx, eventPollInterval):
				yield(nil, ctx.Err())
				return
			}
		}
	}
}
