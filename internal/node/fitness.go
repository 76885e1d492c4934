package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

const fitnessInterval = 250 * time.Millisecond

// reportFitness tells the engine how fit this node is to lead, repeatedly until ctx ends.
func (n *node) reportFitness(ctx context.Context) error {
	var history cluster.FitnessHistory
	var last cluster.Fitness
	for going := true; going; going = clock.SleepUntilNext(ctx, fitnessInterval) {
		impairment, why := n.impairment()
		fitness := history.Observe(time.Now(), impairment, why)
		if n.layers.Checked() != nil { // it keeps what it leads, but gets no more until it has reached the store
			fitness.Recent = max(fitness.Recent, cluster.NoStore)
		}
		unreadable := n.unreadable.Load()
		if unreadable != nil {
			fitness = fitness.AtLeast(cluster.NoService, *unreadable)
		}
		n.engine.SetFitness(fitness)
		if fitness.Lasting > last.Lasting {
			n.log.Warn("this node is unfit to lead, and hands its shards to any node that is fitter", "why", fitness.Why)
		} else if fitness.Lasting == cluster.Unimpaired && last.Lasting != cluster.Unimpaired {
			n.log.Info("this node is fit to lead again")
		}
		last = fitness
	}
	return nil
}

// impairment returns the worst of the node's present faults, among those that may come and go. To
// add a new kind, add a check here.
func (n *node) impairment() (cluster.Impairment, string) {
	if n.guard != nil && n.guard.IsRevoked(n.credential.Current().ID) {
		return cluster.NoService, "its credential is revoked"
	}
	if err := n.layers.Unusable(); err != nil {
		return cluster.NoStore, err.Error()
	}
	if n.keys.Behind() {
		return cluster.NoStore, "it cannot open the newest root key"
	}
	if err := n.keys.Ring().CheckShared(); err != nil {
		return cluster.NoStore, err.Error()
	}
	return cluster.Unimpaired, ""
}

// fitToLead reports whether nothing impairs this node at the moment.
func (n *node) fitToLead() bool {
	impairment, _ := n.impairment()
	return impairment == cluster.Unimpaired
}

// lacksStore reports whether this node could not now store and open layers for a shard.
func (n *node) lacksStore() bool { return n.layers.Checked() != nil || !n.fitToLead() }

// noteEpochError looks at why an epoch has ended. A format that this binary cannot
// read makes the node unfit until it restarts, since only another binary can help.
func (n *node) noteEpochError(id ids.Shard, err error) {
	if !errors.Is(err, schema.ErrFormat) {
		return
	}
	what := fmt.Sprintf("it cannot lead shard %d: %v", id, err)
	n.unreadable.Store(&what)
	n.health.Set(fmt.Sprint("format of shard ", id), health.Problem{
		Kind: "unreadable_format", What: what,
		Advice: "restart this node with that version; until then it hands its shards to other nodes",
	})
}
