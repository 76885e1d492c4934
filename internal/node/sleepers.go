package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/server"
	"github.com/tidemark/tidemark/internal/shard"
)

const (
	// A sleeping shard does its periodic work once in this many of the question's polls, or in more once it has
	// slept for long. It does so at least roundsPerWindow times in each token window.
	pollsPerRound     = 10
	pollsPerLongRound = 30
	roundsPerWindow   = 20
	// A shorter sleep would save nothing.
	shortestRound = time.Second

	standInEvery = time.Second
	// A shard may have heard later loads by itself than those that are this old.
	loadsLast = 2 * time.Second
)

// sleepers does once for the node what its sleeping shards would each do every second. It wakes those whose
// surroundings give them work, and exchanges the others' loads with shard 0. So a sleeping shard is forwarded
// to, and can forward its first request.
type sleepers struct {
	heard atomic.Pointer[heardLoads]

	mu  sync.Mutex
	led map[ids.Shard]*server.Local
}

type heardLoads struct {
	*api.CompareLoadsResponse
	at time.Time
}

// sleepTasks returns the task that puts a shard to sleep. Shard 0 has none, since every node keeps calling it.
func (n *node) sleepTasks(local *server.Local) []task.Task {
	longest := n.config.Collector.TokenWindow / roundsPerWindow
	round := min(pollsPerRound*n.question.every, longest)
	if local.ID == 0 || round < shortestRound {
		return nil
	}
	return []task.Task{local.Sleeping(round, min(pollsPerLongRound*n.question.every, longest))}
}

// lead looks after an epoch until resign is called.
func (s *sleepers) lead(local *server.Local) (resign func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.led == nil {
		s.led = map[ids.Shard]*server.Local{}
	}
	s.led[local.ID] = local
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.led, local.ID)
	}
}

func (s *sleepers) asleep() []*server.Local {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(s.led)), func(l *server.Local) bool { return !l.Rest.Resting() })
}

func (s *sleepers) leadsNothing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.led) == 0
}

func (s *sleepers) task(peers api.PeerServiceClient) task.Task {
	return task.Task{Name: "stand in for sleeping shards", Step: func(ctx context.Context) (time.Duration, error) {
		return standInEvery, s.standIn(ctx, peers)
	}}
}

func (s *sleepers) standIn(ctx context.Context, peers api.PeerServiceClient) error {
	var loads []*api.ShardLoad
	for _, local := range s.asleep() {
		if local.Collector.Trouble() != nil {
			local.Rest.Stir()
		}
		loads = append(loads, local.IdleLoad())
	}
	if len(loads) == 0 {
		if !s.leadsNothing() {
			return nil
		}
		loads = append(loads, &api.ShardLoad{OnlyAsks: true}) // Hosts ask any node which shards take new layers.
	}
	ctx, cancel := context.WithTimeout(ctx, loadsLast)
	defer cancel()
	report := loads[0]
	for _, l := range loads[1:] {
		report.Others = append(report.Others, &api.SleepingLoad{Shard: l.Shard, Layers: l.Layers, Backlog: l.Backlog})
	}
	reply, err := peers.CompareLoads(ctx, report)
	if err == nil {
		s.heard.Store(&heardLoads{reply, time.Now()})
	}
	return err
}

// tellLoads gives a shard that has slept the loads that the node has heard for it.
func (s *sleepers) tellLoads(tx *catalog.Tx) {
	if heard := s.heard.Load(); heard != nil && time.Since(heard.at) < loadsLast {
		shard.HearLoads(tx, heard.CompareLoadsResponse, time.Since(heard.at))
	}
}
