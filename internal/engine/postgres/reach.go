package postgres

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// A node that reaches the database could renew its leases for ever, although nobody can reach it.
// So the nodes ping each other, and each records in the database whom it cannot reach. A node that
// none of the other live nodes can reach reports that it is unfit. If they are all cut off from
// each other, those that still get calls are the fitter.
const (
	pingEvery      = 500 * time.Millisecond
	pingTimeout    = 2 * time.Second
	unreachedAfter = 3 * time.Second
	uncalledAfter  = 10 * time.Second
)

const (
	recordUnreached = `INSERT INTO tidemark.unreached VALUES ($1, $2) ON CONFLICT (observer) DO UPDATE SET urls = $2`

	// A node that has recorded nothing counts as reaching everybody.
	askWhetherCutOff = `SELECT coalesce(bool_and(coalesce($1 = ANY(u.urls), false)), false)
		FROM tidemark.nodes n LEFT JOIN tidemark.unreached u ON u.observer = n.url WHERE n.url <> $1`
)

// CannotReach reports whether another node has for a while answered no ping of this one, although it renews its leases.
func (e *Engine) CannotReach(url string) bool { return slices.Contains(*e.unreached.Load(), url) }

// cutOffImpairment returns how unfit this node is while no other node reaches it.
func (e *Engine) cutOffImpairment() cluster.Impairment {
	if e.calledLately.Load() {
		return cluster.NoStore // It can do a part of the job.
	}
	return cluster.NoService
}

// pingNodes keeps Engine.unreached and Engine.calledLately up to date until ctx ends.
func (e *Engine) pingNodes(ctx context.Context) {
	failingSince := map[string]time.Time{}
	var lastCalled time.Time
	for clock.Sleep(ctx, pingEvery) {
		began := time.Now()
		if e.Called != nil && e.Called() {
			lastCalled = began
		}
		e.calledLately.Store(began.Sub(lastCalled) < uncalledAfter)
		failing := map[string]time.Time{}
		unreached := []string{}
		for _, url := range e.silentNodes(ctx) {
			since, before := failingSince[url]
			if !before {
				since = began
			}
			failing[url] = since
			if time.Since(since) >= unreachedAfter {
				unreached = append(unreached, url)
			}
		}
		failingSince = failing
		e.unreached.Store(&unreached)
	}
}

// silentNodes pings the other nodes that renew their leases, and returns those that do not answer.
func (e *Engine) silentNodes(ctx context.Context) (silent []string) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	var mu sync.Mutex
	var pings sync.WaitGroup
	for _, url := range e.roster.Load().live {
		if url == e.Config.URL {
			continue
		}
		pings.Go(func() {
			if err := e.Ping(ctx, url); err != nil {
				mu.Lock()
				defer mu.Unlock()
				silent = append(silent, url)
			}
		})
	}
	pings.Wait()
	return silent
}
