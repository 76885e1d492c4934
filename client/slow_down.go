package client

import (
	"context"
	"net/http"
)

type slowDownKey struct{}

// OnSlowDown returns a context under which a download calls wait whenever the store asks for fewer
// requests. The download is tried again after wait has returned, so wait can pace many of them together.
func OnSlowDown(ctx context.Context, wait func(context.Context)) context.Context {
	return context.WithValue(ctx, slowDownKey{}, wait)
}

// heedSlowDown is given the status of a request that the store has refused.
func heedSlowDown(ctx context.Context, status int) {
	if status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests {
		return
	}
	if wait, isSet := ctx.Value(slowDownKey{}).(func(context.Context)); isSet {
		wait(ctx)
	}
}
