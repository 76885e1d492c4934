package route

import (
	"context"
	"sync/atomic"
)

type traceKey struct{}

// Trace returns a context for calls, and a function that reports whether any of them that has a token may have taken effect.
func Trace(ctx context.Context) (_ context.Context, mayHaveActed func() bool) {
	acted := new(atomic.Bool)
	return context.WithValue(ctx, traceKey{}, acted), acted.Load
}

// noteTry tells the context's Trace of a try that no node has turned away.
func noteTry(ctx context.Context, request any) {
	acted, traced := ctx.Value(traceKey{}).(*atomic.Bool)
	if _, hasToken := request.(interface{ GetToken() string }); traced && hasToken {
		acted.Store(true)
	}
}
