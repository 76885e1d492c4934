package cli

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// registerRunning registers a holder, and keeps telling shard 0 that its command runs. When the command ends, it reports the last state.
func (r *remote) registerRunning(ctx context.Context, req *api.RegisterHostRequest, last api.CommandState) (_ *client.Host, fenced bool, _ error) {
	req.Command = api.CommandState_COMMAND_STATE_RUNNING
	host, fenced, err := r.RegisterWith(ctx, req)
	if err != nil || fenced {
		return host, fenced, err
	}
	ctx = context.WithoutCancel(ctx)
	running, stop := context.WithCancel(ctx)
	var reports sync.WaitGroup
	reports.Go(func() { r.reportRunning(running, req) })
	r.lastReports = append(r.lastReports, func() {
		stop()
		reports.Wait()
		ended := proto.CloneOf(req)
		ended.Command = last
		ctx, cancel := context.WithTimeout(ctx, registerTimeout)
		defer cancel()
		_, _ = r.Raw().RegisterHost(ctx, ended) // At worst, status names the holder until its holds are released.
	})
	return host, false, nil
}

func (r *remote) reportRunning(ctx context.Context, req *api.RegisterHostRequest) {
	const firstInterval, usualInterval = 500 * time.Millisecond, 10 * time.Second
	for interval := firstInterval; clock.Sleep(ctx, interval); {
		asking, cancel := context.WithTimeout(ctx, registerTimeout)
		reply, err := r.Raw().RegisterHost(asking, req)
		cancel()
		if err == nil {
			interval = cmp.Or(time.Duration(reply.IntervalMs)*time.Millisecond, usualInterval)
		}
	}
}
