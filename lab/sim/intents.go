package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/intent"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// LostCheckpoints have shards lose what they have not shipped, just as the checkpoints of a sandbox are answered.
var LostCheckpoints = Family{(*world).lostCheckpoints, []path{answeredOnIntent, intentFinished, unsentLayerSealed}}

func (w *world) lostCheckpoints() {
	w.chooseEngine(1)
	w.expectLosses()
	w.early.noOperator = true
	w.sandboxChecker = newSandboxChecker(w)
	m := &w.mix
	m.Template = false
	m.Shards = oneOf(w, 1, 2)
	m.Window = time.Hour
	m.Actions = w.rand.IntN(3)
	m.Weights = map[string]int{"failover": 1, "check": 1}
	m.Faults = oneOf(w, m.Faults, faults{Repeat: m.Faults.Repeat}, faults{})
	w.bootstrap()
	w.createContestedSandbox()

	for range 3 {
		for range 1 + w.rand.IntN(2) {
			w.client(w.upTo(maxSlow), onSandboxAtOnce(w, w.checkpointAndLose))
		}
		if w.chance(0.4) {
			w.client(w.upTo(maxSlow), onSandboxAtOnce(w, w.deleteAndRegret))
		}
		w.work()
	}
	w.keepOneCluster()
	w.removeSandboxes()
	w.fenceUnknownHolds()
	w.resolveOpenCalls()
	w.empty()
}

func onSandboxAtOnce(w *world, act func(*api.Sandbox)) func() {
	return func() {
		if seen := w.readAnySandbox(); seen != nil {
			act(seen)
		}
	}
}

// checkpointAndLose sends some publishes for one sequence, one of which may lie about its upload. The shard's disks
// are lost while those are under way, or at the first answer.
func (w *world) checkpointAndLose(seen *api.Sandbox) {
	o := &opening{box: w.sandboxChecker.box(seen.Id), holder: w.anyHolder()}
	if seen.Writer != "" || w.chance(0.5) {
		o.takeOver = seen.Generation
		if !w.try(w.open(o)) || o.hold == nil {
			return
		}
		w.endLater(o.hold)
	} else {
		o.sequence = seen.Sequence
	}
	hasLost := false
	lose := func() {
		if c := w.shards[shardOf(seen.Id)]; !hasLost {
			hasLost = true
			w.regroup(c, nil)
		}
	}
	for range 1 + w.rand.IntN(2) {
		w.client(0, func() {
			added := w.grant(request{verb: add, holder: o.holder, beside: o.box.id, specs: w.specs(1)})
			if added == nil {
				return
			}
			defer w.endLater(added.made)
			if w.chance(0.85) {
				w.upload(added.layers...)
			}
			if w.chance(0.3) {
				w.client(w.upTo(4*w.delay()+w.stall()), lose)
			}
			w.once(w.publishCheckpoint(o, o.sequence, added.made.layer))
			if w.chance(0.8) {
				lose()
			}
		})
	}
}

// checkAnsweredCheckpoint requires that its layer was uploaded, and that the bucket has the snapshot or an intent for it.
func (w *world) checkAnsweredCheckpoint(told *api.Snapshot, head *layer) {
	id, _ := ids.ParseSnapshot(told.Id)
	if told.Deleted || w.sandboxChecker.snapshots[told.Id] != nil || w.sandboxChecker.box(told.Sandbox).mayBeDeleted {
		return
	}
	if !w.bucket.intact(head.id) {
		w.breach("lost write: %s is confirmed, and the bucket lacks %s", told.Id, head.name)
	}
	shipped, recoverable := w.logOf(id.Shard).checkWhole()
	if !recoverable {
		return
	}
	view := shipped.view(id.Shard)
	if view.Has(schema.SnapshotKey(id.Serial)) {
		return
	}
	w.reach(answeredOnIntent)
	if !slices.ContainsFunc(intent.All(view), func(p schema.PublishIntent) bool { return p.Snapshot.ID == id }) {
		w.breach("acknowledged decision lost: the log has neither %s nor its intent", told.Id)
	}
}

// intentsWritten issues the IDs of a commit's new intents, and returns the snapshots of those that it may have carried out.
func (r *ownershipChecker) intentsWritten(c *shardHistory, was, is *schema.View) (earlier []ids.Snapshot) {
	for _, p := range intent.All(was) {
		earlier = append(earlier, p.Snapshot.ID)
		_, gone := is.Snapshot(p.Snapshot.ID)
		isFinished := gone == nil && was.State().Mode.Starting()
		r.w.reachIf(isFinished, intentFinished)
		if isFinished {
			r.intentFinished(is, p.Snapshot.Head)
		}
	}
	for _, p := range intent.All(is) {
		if !slices.Contains(earlier, p.Snapshot.ID) {
			r.issue(c, was, p.Snapshot.ID.String())
		}
	}
	return earlier
}

// intentFinished requires that the layer is recorded as missing if it is not there, and otherwise only if the store fails.
func (r *ownershipChecker) intentFinished(is *schema.View, id ids.Layer) {
	w := r.w
	_, isMissing := recovery.FindingOf(is, id)
	switch isThere := w.bucket.intact(id); {
	case !isThere && !isMissing:
		w.breach("lost write: %v was sealed for an intent, and nothing says that the bucket lacks it", id)
	case !isThere, isMissing && w.mix.Faults != faults{}:
		w.reachIf(!isThere, unsentLayerSealed)
		r.neverFound = append(r.neverFound, id)
		w.client(w.upTo(4*maxLate), func() { w.putRight(id) })
	}
}

// putRight stores the bytes that a publish has claimed, without which its retries would never be answered.
func (w *world) putRight(id ids.Layer) {
	if !w.bucket.intact(id) {
		w.bucket.objects.Delete(objectOf(id))
		w.bucket.put(w.oracle.byID[id], true)
	}
}

// countNeverFound counts the problems that are rightly about such layers.
func (w *world) countNeverFound(problems []string) (count int) {
	if w.ownershipChecker == nil {
		return 0
	}
	for _, problem := range problems {
		if slices.ContainsFunc(w.ownershipChecker.neverFound, func(id ids.Layer) bool { return strings.Contains(problem, id.String()) }) {
			count++
		}
	}
	return count
}
