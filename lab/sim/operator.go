package sim

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// recoverShard gives a shard empty disks, and loads it from the bucket (G18).
func (w *world) recoverShard(id ids.Shard) {
	log := w.logOf(id)
	if w.upgraded[id] && !log.hasBase() { // The operator must bring back the latest disks.
		latest := w.ownershipChecker.owners[id]
		w.turnOff(latest)
		w.replaceDisksOf(id, latest.ledger.version)
		return
	}
	w.logf("the operator recovers shard %d", id)
	w.replaceDisksOf(id, newLedger().version).loads = true
}

// needsRecovery reports whether a history can never serve again.
func (w *world) needsRecovery(c *shardHistory) bool {
	switch {
	case c.off:
		return true
	case c.gated:
		return false
	case w.onDatabase && w.logOf(c.id).claimedAfter(c):
		return true
	}
	return c.isForeign() || w.ownershipChecker.lacksRecord(c)
}

// recoverAll is the command recover, which skips the shards that need none.
func (w *world) recoverAll() {
	for _, c := range w.shards {
		if w.needsRecovery(c) {
			w.recoverShard(c.id)
		}
	}
}

// vouch is an operator who stops whatever runs under the lost grants of callers with no ticket, and then resumes
// deletion. The call does not cross the network, where a late copy of it could end a later doubt too.
func (w *world) vouch(c *shardHistory) {
	n := c.leader()
	state := c.state()
	isAsked := state.Doubt.NeedsOperator || state.Pauses.Has(schema.PausedByEarlierVersion)
	if !isAsked || !n.serving || !c.grants() {
		return
	}
	if w.early.noOperator || c != w.ownershipChecker.owners[c.id] {
		return
	}
	for _, r := range w.early.lostByOthersOn(c.id) {
		end := w.end(r)
		w.client(0, func() { w.try(end) })
	}
	_, _ = n.ResumeCollector(context.Background(), &api.ResumeCollectorRequest{UncleanStop: true, PauseVersion: n.pauseVersion()})
}

// vouchSoon vouches as soon as that is needed, so that deletion still meets faults. It gives up after a while.
func (w *world) vouchSoon(c *shardHistory) {
	for end := w.now + w.mix.Span; w.now < end; w.sleep(maxSlow / 2) {
		w.vouch(c)
	}
}

// stillInDoubt is needsOperator for an operator who vouches for the callers with no ticket, if there are any.
func (w *world) stillInDoubt() string {
	for _, c := range w.shards {
		w.vouch(c)
	}
	return w.needsOperator()
}

// needsOperator describes a shard that does not grant or does not delete, or returns "" if there is none.
func (w *world) needsOperator() string {
	for _, c := range w.shards {
		state := c.state()
		switch {
		case c.off || !c.leader().serving:
			return fmt.Sprintf("needs an operator: shard %d has not started", c.id)
		case state.Serving() != nil:
			return fmt.Sprintf("needs an operator: shard %d says that %v", c.id, state.Serving())
		case state.InDoubt():
			return fmt.Sprintf("needs an operator: shard %d is still in doubt", c.id)
		case state.WhyPaused() != "":
			return fmt.Sprintf("needs an operator: shard %d is paused with %q", c.id, state.WhyPaused())
		case state.Losses.Unaccounted > 0:
			return fmt.Sprintf("needs an operator: shard %d has objects that are unaccounted for", c.id)
		}
	}
	return ""
}

// keepOneCluster ends the faults, turns off all other sites, and recovers the shards that need it. They
// must then know of everything that any client was told, whichever history has told it.
func (w *world) keepOneCluster() {
	w.endFaults()
	w.punctual = false
	for _, c := range w.histories {
		if !slices.Contains(w.shards, c) {
			w.turnOff(c)
		}
	}
	w.sites = nil
	w.sleep(maxSlow) // until their last writes have landed
	w.eventually(func() string {
		w.recoverAll()
		return w.stillInDoubt()
	})
	w.early.checkHoldsExist()
}

// recoverAndEmpty is the last part of a schedule in which shards have had several histories.
func (w *world) recoverAndEmpty() {
	w.keepOneCluster()
	w.fenceUnknownHolds()
	w.resolveOpenCalls()
	w.empty()
}

// fenceUnknownHolds fences the holders of the tokens that may have made a second hold. No client knows of that, so nothing else ends it.
func (w *world) fenceUnknownHolds() {
	var fences []clientCall
	for _, h := range w.oracle.holders {
		if slices.ContainsFunc(w.oracle.requests, func(r *request) bool { return r.holder == h && w.early.forgotten[r.token] }) {
			fences = append(fences, w.fence(h))
		}
	}
	w.retryUntilAnswered(fences...)
}
