package client

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// Holds never expire, so one that nobody knows of keeps its chain until the
// host is fenced. This file sees every grant and release through to the end,
// whether or not the caller still waits.

// A granted is the reply to a call that grants a hold.
type granted interface{ GetHold() *api.Hold }

// grant sends a request for a hold. If the caller gives up first, the request
// may have been granted, or may still be on its way. So it is repeated until
// its answer is final, and the hold is released.
func grant[Req any, Resp granted](ctx context.Context, c *Client, n *note, send func(context.Context, *Req) (Resp, error), req *Req) (Resp, error) {
	var none Resp
	if err := ctx.Err(); err != nil {
		return none, err
	}
	if !c.owe() {
		return none, ErrClosed
	}
	if err := n.sending(req); err != nil {
		n.end()
		c.paid()
		return none, err
	}
	resp, err := send(ctx, req)
	if api.ReasonOf(err).Retryable() {
		n.unwanted()
		go func() {
			defer c.paid()
			ctx := context.WithoutCancel(ctx) // Close ends it
			if resp, err := send(ctx, withoutUploadURLs(req)); err == nil && !resp.GetHold().GetReleased() {
				_ = c.sendRelease(ctx, n, resp.GetHold().GetId())
			} else if err == nil || grantedNothing(err) {
				n.end()
			}
		}()
		return none, err
	}
	defer c.paid()
	switch {
	case resp.GetHold().GetReleased():
		n.end()
		if granted, ok := any(req).(interface{ GetGrant() string }); ok && granted.GetGrant() != "" {
			return none, fmt.Errorf("%w: %w", ErrGrantUsed, ErrReleased)
		}
		return none, ErrReleased
	case err == nil:
		n.granted()
	case grantedNothing(err):
		n.end()
	default:
		n.unwanted()
	}
	return resp, err
}

// withoutUploadURLs is for a request that is repeated only to learn its hold. A
// node that signs no uploads, as when the bucket is full, can still answer that.
func withoutUploadURLs[Req any](req *Req) *Req {
	add, isAdd := any(req).(*api.AddLayersRequest)
	if !isAdd {
		return req
	}
	add = proto.CloneOf(add)
	add.Presign = false
	return any(add).(*Req)
}

// release ends a hold, in the background if the caller gives up first.
func (c *Client) release(ctx context.Context, n *note, hold string) error {
	if n.foreign() {
		return ErrForeignHold
	}
	n.unwanted()
	if !c.owe() {
		return ErrClosed
	}
	err := c.sendRelease(ctx, n, hold)
	if api.ReasonOf(err).Retryable() {
		go func() {
			defer c.paid()
			_ = c.sendRelease(context.WithoutCancel(ctx), n, hold)
		}()
		return err
	}
	c.paid()
	return err
}

func (c *Client) sendRelease(ctx context.Context, n *note, hold string) error {
	_, err := c.rpc.Release(ctx, &api.ReleaseRequest{Hold: hold})
	if err == nil {
		n.end()
	}
	return err
}

// owe makes Close wait for a request. It returns false once Close was called.
func (c *Client) owe() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closing {
		c.owed++
	}
	return !c.closing
}

func (c *Client) paid() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.owed--
	if c.owed == 0 && c.closing {
		close(c.resolved)
	}
}
