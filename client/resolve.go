package client

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/route"
)

// Holds never expire, so a hold that nobody knows about keeps its chain until the host is fenced.
// The code in this file therefore keeps retrying every request for a hold, and every release, until
// it has a final answer, even if the caller has stopped waiting.

// A granted is the reply to a call that grants a hold.
type granted interface{ GetHold() *api.Hold }

// grant sends a request for a hold. If the caller gives up first, the request may have been
// granted, or may still be on its way. So the request is repeated in the background until its
// answer is final, and the hold is released. That is needless if every try was turned away.
func grant[Req any, Resp granted](ctx context.Context, c *Client, n *note, send func(context.Context, *Req) (Resp, error), req *Req) (Resp, error) {
	var none Resp
	if err := ctx.Err(); err != nil {
		return none, err
	}
	started := c.startPending()
	if !started {
		return none, ErrClosed
	}
	if err := n.sending(req); err != nil {
		n.end()
		c.finishPending()
		return none, err
	}
	traced, mayHaveActed := route.Trace(ctx)
	resp, err := send(traced, req)
	isNew := n == nil || n.neverGranted()
	if api.ReasonOf(err).Retryable() && isNew && !mayHaveActed() {
		n.end()
		c.finishPending()
		return none, err
	}
	if api.ReasonOf(err).Retryable() {
		n.unwanted()
		request := abandonment(c, n, send, req)
		settled := n.abandoning(req)
		go func() {
			defer settled()
			defer c.finishPending()
			ctx := route.Abandoned(context.WithoutCancel(ctx)) // closing the Client ends the retries
			c.untilAccepted(ctx, request)
		}()
		return none, err
	}
	defer c.finishPending()
	switch {
	case resp.GetHold().GetReleased():
		n.end()
		if grantToken(req) != "" {
			return none, fmt.Errorf("%w: %w", ErrGrantUsed, ErrReleased)
		}
		return none, ErrReleased
	case err == nil:
		n.granted()
	case grantedNothing(err):
		n.end()
	default:
		n.unwanted()
		// An earlier try may have been granted before the credential lapsed. Without a journal the
		// caller may use the token again, and after PinAgain it will.
		if api.ReasonOf(err) == api.Unauthenticated && n.neverGranted() {
			c.refused.add(abandonment(c, n, send, req))
		}
	}
	return resp, err
}

// grantToken returns a request's token if that is a grant's, or else "".
func grantToken(req any) string {
	granted, ok := req.(interface {
		GetGrant() string
		GetToken() string
	})
	if !ok || granted.GetGrant() == "" {
		return ""
	}
	return granted.GetToken()
}

// abandonment returns a call of abandon. A grant counts as used until that has
// had its final answer, because a repeat would get the hold that it is about to release.
func abandonment[Req any, Resp granted](c *Client, n *note, send func(context.Context, *Req) (Resp, error), req *Req) func(context.Context) error {
	token := grantToken(req)
	if token != "" {
		c.grantsAbandoned.Store(token, true)
	}
	return func(ctx context.Context) error {
		err := abandon(ctx, c, n, send, req)
		if err == nil || grantedNothing(err) {
			c.grantsAbandoned.Delete(token)
		}
		return err
	}
}

// abandon repeats a request whose caller has given up, and releases its hold.
func abandon[Req any, Resp granted](ctx context.Context, c *Client, n *note, send func(context.Context, *Req) (Resp, error), req *Req) error {
	resp, err := send(ctx, asUnwanted(withoutUploadURLs(req)))
	if pinned, isPin := any(resp).(*api.PinResponse); isPin && err == nil {
		if err := c.ledgerOf(n).closeUnwanted(ctx, writerIn(pinned.Opened, pinned.Hold.GetHolder())); err != nil {
			return err
		}
	}
	if err == nil && !resp.GetHold().GetReleased() {
		return c.sendRelease(ctx, n, resp.GetHold().GetId())
	}
	if err == nil || grantedNothing(err) {
		n.end()
	}
	if pin, _ := any(req).(*api.PinRequest); pin.Opens() && api.HoldInDoubt.In(err) {
		return errOpenUndecided
	}
	return err
}

// asUnwanted returns the request, marked so that its hold can be found and released while the bucket is down.
func asUnwanted[Req any](req *Req) *Req {
	marked := proto.Clone(any(req).(proto.Message))
	switch m := marked.(type) {
	case *api.PinRequest:
		m.Unwanted = !m.Opens()
	case *api.AddLayersRequest:
		m.Unwanted = true
	}
	return any(marked).(*Req)
}

// untilAccepted makes a request that ends a hold. If that may need an operator, it is repeated later.
func (c *Client) untilAccepted(ctx context.Context, request func(context.Context) error) {
	err := request(ctx)
	if mayNeedOperator(err) {
		c.refused.add(request)
	}
}

// withoutUploadURLs returns the request, changed so that it asks for no upload URLs. It is for a
// request that is repeated only to learn its hold's ID. A node that refuses to sign uploads, as
// when the bucket is full, can still answer that.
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
	started := c.startPending()
	if !started {
		return ErrClosed
	}
	request := func(ctx context.Context) error { return c.sendRelease(ctx, n, hold) }
	err := request(ctx)
	if credentialRefused(err) {
		c.refused.add(request)
	}
	if api.ReasonOf(err).Retryable() {
		go func() {
			defer c.finishPending()
			c.untilAccepted(route.Abandoned(context.WithoutCancel(ctx)), request)
		}()
		return err
	}
	c.finishPending()
	return err
}

func (c *Client) sendRelease(ctx context.Context, n *note, hold string) error {
	n.releasing(hold)
	err := c.releaseByID(ctx, n, hold)
	if err == nil {
		n.end()
	}
	return err
}

func (c *Client) releaseByID(ctx context.Context, n *note, hold string) error {
	err := c.ledgerOf(n).release(ctx, hold)
	if api.ReasonOf(err) != api.PermissionDenied {
		return err
	}
	// If the catalog has gone back to before the holder registered, no credential of a host will ever
	// do. The hold is then gone too, or waits for an operator's fence.
	_, unknown := c.rpc.GetHold(ctx, &api.GetHoldRequest{Hold: hold})
	if api.ReasonOf(unknown) == api.NotFound {
		return nil
	}
	return err
}

// startPending counts a request that Close must wait for, until finishPending is called. It returns
// false if Close has already been called.
func (c *Client) startPending() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closing {
		c.pending++
	}
	return !c.closing
}

func (c *Client) finishPending() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pending--
	if c.pending == 0 && c.closing {
		close(c.resolved)
	}
}
