package route

import (
	"context"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

const (
	// noPauseVersion is the version of no stop, so a resume with it ends nothing.
	noPauseVersion = math.MaxUint64
	// pauseAgeSlack allows for a slow reply. A shard takes longer than this to come back from a crash.
	pauseAgeSlack = 3 * time.Second
)

// ResumeCollector looks up the pause_version unless it is given. It does so only once, so that no retry ends a later pause.
func (r *Router) ResumeCollector(ctx context.Context, req *api.ResumeCollectorRequest) (*api.ResumeCollectorResponse, error) {
	return r.ResumeCollectorAsOf(ctx, req, time.Now())
}

// ResumeCollectorAsOf is ResumeCollector for an order that was given at an earlier time. The lookup may wait
// for long, and whatever has stopped deletion since that time makes the shard refuse the order.
func (r *Router) ResumeCollectorAsOf(ctx context.Context, req *api.ResumeCollectorRequest, ordered time.Time) (*api.ResumeCollectorResponse, error) {
	if req.GetPauseVersion() == 0 {
		collector, err := r.GetCollector(ctx, &api.GetCollectorRequest{Shard: req.GetShard()})
		if err != nil {
			return nil, err
		}
		versioned := &api.ResumeCollectorRequest{PauseVersion: pauseVersionBefore(collector, time.Since(ordered))}
		proto.Merge(versioned, req)
		req = versioned
	}
	return call(ctx, r, target{shard: int(req.GetShard())}, admin(api.AdminServiceClient.ResumeCollector), req)
}

// pauseVersionBefore returns a collector's pause_version, unless that has changed within the time that the caller has waited.
func pauseVersionBefore(collector *api.GetCollectorResponse, waited time.Duration) uint64 {
	age := time.Duration(collector.PauseAgeMs) * time.Millisecond
	if age != 0 && age+pauseAgeSlack < waited {
		return noPauseVersion
	}
	return collector.PauseVersion
}
