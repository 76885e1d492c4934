package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/shard"
)

// A call that may be batched must take the same steps when it is not, or a check could hold for only some
// callers. So both ways ask shardOf where it goes, and Local.NewCall what it does.

// NewCall returns the steps of a request, or nil if the method of its name must answer it.
func (l *Local) NewCall(request proto.Message) shard.Call {
	if release, _ := request.(*api.ReleaseRequest); release.GetForAnother() { // Local.Release asks whether the holder lives.
		return nil
	}
	return l.Shard.NewCall(request)
}

// routed routes a call that shardOf knows.
func (m method[Req, Reply]) routed(ctx context.Context, c calls, req *Req) (*Reply, error) {
	to, err := shardOf(req)
	if err != nil {
		return nil, err
	}
	return via(m.asIfBatched, m.remote).on(ctx, c, to, req)
}

func (m method[Req, Reply]) asIfBatched(l *Local, ctx context.Context, req *Req) (*Reply, error) {
	call := l.NewCall(any(req).(proto.Message))
	if call == nil {
		return m.local(l, ctx, req)
	}
	message, err := l.Run(ctx, call)
	if asker, asks := call.(shard.Asker); asks {
		noteGroups(ctx, withGroup(" ", asker)[1:])
	}
	reply, _ := any(message).(*Reply) // There is none after an error.
	return reply, err
}
