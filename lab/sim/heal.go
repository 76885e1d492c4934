package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// maxRounds is how long a healthy system may take for anything. In one round each background
	// task runs about once, or more often while it has work.
	maxRounds = 100

	// lastingTables are the first bytes of the keys of rows that are kept for ever: the state, the
	// holders and their boots, the fences, the epochs that have written an ownership record, the ranges of IDs
	// that were issued or skipped, and the roll calls. Usage rows stay too, for holders and abandoned
	// uploads, and a recount must explain all of them.
	lastingTables = "$&*=moifOIuv"
)

// eventually waits until problemNow returns "", and reports its last answer as a violation if that
// takes too many rounds. The rounds get longer, so that an hour passes in a few of them.
func (w *world) eventually(problemNow func() string) {
	for round := 0; ; round++ {
		problem := problemNow()
		if problem == "" {
			return
		}
		if round == maxRounds {
			w.logHolds()
			w.breach("%s, after %d rounds with no faults", problem, round)
		}
		w.sleep(w.pace)
		w.pace = min(2*w.pace, max(w.mix.Window, 5*time.Minute))
	}
}

// retryUntilAnswered sends client calls concurrently, and repeats each until it has a final answer.
func (w *world) retryUntilAnswered(clientCalls ...clientCall) {
	w.eventually(func() string {
		var left []clientCall
		if len(clientCalls) > 0 {
			waiting := len(clientCalls)
			await(&w.scheduler, func(done func(bool)) {
				for _, e := range clientCalls {
					w.spawn("client", 0, func() {
						reason := w.once(e)
						if reason.Retryable() {
							left = append(left, e)
						}
						waiting--
						if waiting == 0 {
							done(true)
						}
					})
				}
			})
		}
		clientCalls = left
		if len(left) > 0 {
			return "no progress: " + left[0].what() + " gets no answer"
		}
		return ""
	})
}

func (w *world) onEachShard(f func(ids.Shard) clientCall) {
	var clientCalls []clientCall
	for _, c := range w.shards {
		clientCalls = append(clientCalls, f(c.id))
	}
	w.retryUntilAnswered(clientCalls...)
}

// endFaults turns the faults off, and waits until everything that they delayed has arrived.
func (w *world) endFaults() {
	w.logf("the faults end")
	w.faults = faults{}
	w.trap = trap{}
	w.pace = max(w.pace, maxSlow)
	w.eventually(func() string {
		if w.busy > 0 || w.now < w.lastDue {
			return "no progress: a call has not returned"
		}
		return ""
	})
	w.freshLoads = false
	w.setClocks()
}

func (w *world) setClocks() {
	for _, c := range w.histories {
		c.skew = 0
	}
}

// settingSlowClocks adds an operator who sets a node's clock once the node has refused the call's token as from the future.
// A history that starts after the faults have ended can still have a slow clock. A call that keeps its token
// outwaits that, but one with a new token for each try is rightly refused for ever.
func settingSlowClocks(call clientCall) clientCall {
	serve := call.serve
	call.serve = func(n *node, asked moment) error {
		err := serve(n, asked)
		if errors.Is(err, schema.ErrFutureToken) {
			n.shardHistory.skew = 0
		}
		return err
	}
	return call
}

// heal ends the faults, except that the keys whose DELETEs keep failing stay that way. Once every
// call has a known outcome, exactly the reachable layers must be left (P4).
func (w *world) heal() {
	w.endFaults()
	w.onEachShard(w.resumeCollector)
	w.resolveOpenCalls()
}

// resolveOpenCalls repeats each call whose outcome no client has learned, and some of the others
// too. It then requires that all garbage goes, that fsck passes, and that the listings are right.
func (w *world) resolveOpenCalls() {
	w.removeNames()

	var unresolved []clientCall
	for _, r := range w.oracle.requests {
		if r.outcome == "" || w.chance(0.3) {
			unresolved = append(unresolved, r.clientCall(w))
		}
	}
	for _, r := range w.oracle.refs {
		if r.endAsked && r.ended == 0 && (r.holder == nil || !r.holder.fenceAsked) {
			unresolved = append(unresolved, w.end(r))
		}
	}
	for _, h := range w.oracle.holders {
		if h.fenceAsked && h.fenced == 0 {
			unresolved = append(unresolved, w.fenceUnlessRecorded(h))
		}
	}
	w.retryUntilAnswered(unresolved...)
	w.eventually(w.garbage)
	w.checkFences()
	w.onEachShard(w.check)
	w.onEachShard(w.listSnapshots)
}

// fenceUnlessRecorded repeats a fence only if shard 0 has not recorded it. The shards must finish a
// recorded fence with no help from the caller.
func (w *world) fenceUnlessRecorded(h *holder) clientCall {
	fence := w.fence(h)
	return clientCall{0, fence.what, func(n *node, asked moment) error {
		reply, err := n.ListHolders(context.Background(), &api.ListHoldersRequest{Host: h.host})
		if err != nil {
			return err
		}
		if reply.Holders[0].Fenced {
			w.reach(fenceFinishedAlone)
			return nil
		}
		return fence.serve(n, asked)
	}}
}

// checkFences requires that each shard which has joined refuses every holder whose fence was acknowledged.
func (w *world) checkFences() {
	for _, c := range w.shards {
		fenced := c.ledger.view(c.id).Fenced(0, maxSteps)
		for _, h := range w.oracle.holders {
			id, _ := ids.ParseHolder(h.name)
			mustRefuse := h.fenced != 0 && c.state().Ready
			if mustRefuse && !slices.Contains(fenced, id.Number) {
				w.breach("fence lost: shard %d does not refuse %s", c.id, h.name)
			}
		}
	}
}

// garbage describes an object that should have been deleted by now, or returns "". A layer whose
// DELETE keeps failing excuses only itself and its ancestors.
func (w *world) garbage() string {
	excused := map[*layer]bool{}
	for _, id := range w.bucket.stuck {
		for l := w.oracle.byID[id]; l != nil; l = l.parent {
			excused[l] = true
		}
	}
	for _, l := range w.oracle.layers {
		if l.guards == 0 && !excused[l] && (w.bucket.has(l.id) || !l.deleteConfirmed) {
			return fmt.Sprintf("leak: nothing keeps %s, and it is not deleted", l.name)
		}
		if l.guards > 0 && l.sealed != 0 && !w.bucket.intact(l.id) {
			w.breach("protected bytes missing: %s", l.name)
		}
	}
	return ""
}

// listSnapshots requires a shard to list exactly the snapshots that nobody has deleted.
func (w *world) listSnapshots(shard ids.Shard) clientCall {
	return clientCall{shard, saying("ListSnapshots"), func(n *node, _ moment) error {
		reply, err := n.ListShardSnapshots(context.Background(), &api.ListShardSnapshotsRequest{Request: &api.ListSnapshotsRequest{PageSize: 1000}})
		var got, want []string
		for _, s := range reply.GetSnapshots() {
			got = append(got, s.Id)
		}
		for _, r := range w.oracle.refs {
			if r.holder == nil && !r.endAsked && r.layer.id.Shard == shard {
				want = append(want, r.name)
			}
		}
		slices.Sort(want)
		if err == nil && !slices.Equal(got, want) {
			w.breach("wrong listing: shard %d has the snapshots %v, and should have %v", shard, got, want)
		}
		return err
	}}
}

// finish chooses the last part of a schedule.
func (w *world) finish() {
	switch l := pickRecent(w, w.oracle.layers); {
	case w.chance(0.1) && l != nil && l.guards > 0 && l.sealed != 0:
		w.removeProtectedObject(l)
	case w.chance(0.06) && w.mix.Window >= 10*time.Second: // with a shorter window, the delays would hide the result
		w.catchUp()
	default:
		w.empty()
	}
}

// removeProtectedObject removes a protected object, which its shard must notice by itself.
func (w *world) removeProtectedObject(l *layer) {
	w.logf("an intruder removes %s", l.name)
	w.oracle.removed = l
	w.bucket.objects.Delete(objectOf(l.id))
	w.eventually(func() string {
		if !w.oracle.alarmed {
			return "no alarm: " + l.name + " has lost its object"
		}
		return ""
	})
}

// empty ends every reference. Once the horizon has passed them, no rows may be left, and no token
// may be executed again.
func (w *world) empty() {
	w.logf("everything is dropped")
	w.bucket.stuck = nil
	var clientCalls []clientCall
	for _, r := range w.oracle.refs {
		if !r.endAsked {
			clientCalls = append(clientCalls, w.end(r))
		}
	}
	w.retryUntilAnswered(clientCalls...)
	w.eventually(w.garbage)
	w.eventually(w.leftovers)
	w.onEachShard(w.countsAreZero)
	clientCalls = nil
	for range min(len(w.oracle.requests), 4) {
		clientCalls = append(clientCalls, oneOf(w, w.oracle.requests...).clientCall(w))
	}
	w.retryUntilAnswered(clientCalls...)
}

// leftovers describes a row that should be gone, or returns "". Unlike the oracle's checks, it
// reads the rows and does not use the API.
func (w *world) leftovers() string {
	for _, c := range w.shards {
		for _, key := range c.ledger.rows.Keys() {
			countsAnchors := key == string(schema.Table(schema.TableAnchor))
			isFloor := key == string(schema.Table(schema.TableNameCopy))
			if !strings.Contains(lastingTables, key[:1]) && !countsAnchors && !isFloor {
				return fmt.Sprintf("leak: shard %d still has the row %c %x", c.id, key[0], key[1:])
			}
		}
		if problems := inspect.RecountUsage(c.ledger.view(c.id)); len(problems) > 0 {
			return fmt.Sprintf("wrong counts: on shard %d, %s", c.id, problems[0])
		}
	}
	return ""
}

func (w *world) countsAreZero(shard ids.Shard) clientCall {
	return clientCall{shard, saying("GetCollector"), func(n *node, _ moment) error {
		s, err := n.collector.Status(context.Background())
		if err == nil && s.Layers|s.Bytes|s.Snapshots|s.Holds|s.Links != 0 {
			w.breach("wrong counts: empty shard %d reports %v", shard, s)
		}
		return err
	}}
}
