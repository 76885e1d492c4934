package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// Sandboxes are ordinary schedules in which careless schedulers and hosts also fight over a few sandboxes. They act on
// what they read long ago, and go on after they are deposed. check_sandboxes.go has the checker, and sandbox_calls.go the calls.
var Sandboxes = Family{script: (*world).sandboxes}

const sandboxNamespace = "acme"

var sandboxActions = []action{
	{"create", 4, (*world).createSandbox},
	{"write", 8, (*world).writeSandbox},
	{"create and write", 4, (*world).writeNewSandbox},
	{"push", 2, onSandbox((*world).pushToSandbox)},
	{"roll back", 2, onSandbox(func(w *world, seen *api.Sandbox) { w.try(w.rollBackSandbox(seen)) })},
	{"delete", 2, onSandbox((*world).deleteAndRegret)},
	{"delete a checkpoint", 2, onSandbox((*world).deleteCheckpoint)},
	{"retry", 5, func(w *world) {
		if call := pickRecent(w, w.sandboxChecker.calls); call != nil {
			w.try(call.clientCall)
		}
	}},
}

// sandboxes is the script of the family Sandboxes.
func (w *world) sandboxes() {
	m := &w.mix
	m.Actions = 2 + w.rand.IntN(8)
	m.Template = false
	m.Joins = w.chance(0.5)
	m.Span = oneOf[time.Duration](w, 20, 60) * time.Second
	m.Pace = m.Span / oneOf[time.Duration](w, 8, 16)
	m.Window = oneOf[time.Duration](w, 10, 30, 3600) * time.Second
	m.Weights = map[string]int{"checkpoint": 1, "end": 2, "failover": oneOf(w, 0, 3), "fence": oneOf(w, 0, 1), "check": 1, "clock": 1}
	c := newSandboxChecker(w)
	w.sandboxChecker = c
	w.chooseEngine(0.7)
	w.freshLoads = true // so that the anchors soon hear of a new shard
	w.bootstrap()
	w.saveOn(nil)
	w.retryUntilAnswered(w.countAnchors())
	for range 1 + w.rand.IntN(3) {
		c.names = append(c.names, ids.SandboxName{Namespace: sandboxNamespace, Own: fmt.Sprint("box", w.rand.Uint32())})
	}
	w.createSandbox()

	for _, a := range sandboxActions {
		for range w.rand.IntN(a.weight + 1) {
			w.client(w.upTo(m.Span), func() { a.run(w) })
		}
	}
	w.work()
	w.endFaults()
	w.onEachShard(w.resumeCollector)
	w.removeSandboxes()
	w.resolveOpenCalls()
	w.empty()
}

// onSandbox reads a sandbox by its name, and acts on that a while later.
func onSandbox(act func(*world, *api.Sandbox)) func(*world) {
	return func(w *world) {
		if seen := w.readAnySandbox(); seen != nil {
			w.sleep(oneOf(w, w.hop(), w.upTo(maxSlow)))
			act(w, seen)
		}
	}
}

func (w *world) readAnySandbox() (seen *api.Sandbox) {
	w.try(w.findSandbox(oneOf(w, w.sandboxChecker.names...), func(box *api.Sandbox) { seen = box }))
	return seen
}

func (w *world) createSandbox() { w.try(w.create(w.anyCreation())) }

func (w *world) anyCreation() *api.CreateSandboxRequest {
	req := &api.CreateSandboxRequest{Name: oneOf(w, w.sandboxChecker.names...).String()}
	if w.chance(0.4) {
		req.Source = w.readAnySandbox().GetId()
	}
	if from := w.anySnapshot(); from != nil && req.Source == "" && w.chance(0.9) {
		req.Source = from.name
	}
	if w.chance(0.15) {
		req.TtlMs = 1 + w.upTo(w.mix.Span).Milliseconds()
	}
	return req
}

func (w *world) writeNewSandbox() {
	req := w.anyCreation()
	if req.Source == "" {
		return
	}
	o := &opening{holder: w.anyHolder()}
	if w.try(w.openNew(o, &api.NewSandbox{Name: req.Name, Source: req.Source, TtlMs: req.TtlMs})) && o.hold != nil {
		w.write(o)
	}
}

func (w *world) writeSandbox() {
	seen := w.readAnySandbox()
	if seen == nil {
		return
	}
	o := &opening{box: w.sandboxChecker.box(seen.Id), holder: w.anyHolder(), takeOver: oneOf(w, 0, seen.Generation)}
	if w.try(w.open(o)) && o.hold != nil {
		w.write(o)
	}
}

func (w *world) write(o *opening) {
	head, sequence := o.hold.layer, o.sequence
	w.endLater(o.hold) // That does not free the place.
	for range w.rand.IntN(5) {
		w.sleep(oneOf(w, w.hop(), w.upTo(maxSlow)))
		if saved := w.saveCheckpoint(o, sequence, oneOf(w, head, head, nil)); saved != nil {
			head = saved
			sequence++
		} else if now := w.readAnySandbox(); now.GetId() == o.box.id && w.chance(0.5) {
			sequence = now.Sequence
		}
	}
	if w.chance(0.7) {
		w.try(w.closeSandbox(o))
	}
}

// saveCheckpoint returns the new head, or nil if the checkpoint has failed.
func (w *world) saveCheckpoint(o *opening, sequence uint64, parent *layer) *layer {
	added := w.grant(request{verb: add, holder: o.holder, layer: parent, beside: o.box.id, specs: w.specs(1)})
	if added == nil {
		return nil
	}
	defer w.endLater(added.made)
	w.upload(added.layers...)
	if !w.try(w.publishCheckpoint(o, sequence, added.made.layer)) {
		return nil
	}
	return added.made.layer
}

func (w *world) pushToSandbox(seen *api.Sandbox) {
	w.saveCheckpoint(&opening{box: w.sandboxChecker.box(seen.Id), holder: w.anyHolder()}, seen.Sequence, nil)
}

func (w *world) deleteAndRegret(seen *api.Sandbox) {
	var deleted *api.Sandbox
	req := &api.DeleteSandboxRequest{TrashForMs: oneOf(w, 0, 1+w.upTo(w.mix.Span).Milliseconds())}
	w.try(w.deleteSandbox(seen, req, func(box *api.Sandbox) { deleted = box }))
	if deleted.GetTrashedUntilUnixMs() != 0 && w.chance(0.7) {
		w.sleep(w.upTo(w.mix.Span / 2))
		w.try(w.undeleteSandbox(deleted))
	}
}

func (w *world) deleteCheckpoint(seen *api.Sandbox) {
	box := w.sandboxChecker.box(seen.Id)
	if doomed := box.checkpoints[seen.Sequence-oneOf[uint64](w, 0, 1)]; doomed != nil && doomed.ref != nil {
		w.try(w.removeCheckpoint(box, doomed))
	}
}

// removeSandboxes learns each call's outcome, reads each name a last time, and then deletes every sandbox for good.
func (w *world) removeSandboxes() {
	c := w.sandboxChecker
	var unresolved []clientCall
	for _, call := range c.calls {
		if call.outcome == "" || w.chance(0.3) {
			unresolved = append(unresolved, call.clientCall)
		}
	}
	w.retryUntilAnswered(unresolved...)
	for _, name := range c.names {
		w.retryUntilAnswered(w.findSandbox(name, func(*api.Sandbox) {}))
	}
	w.onEachShard(w.check)
	w.eventually(func() string {
		var left []*api.Sandbox
		w.onEachShard(func(shard ids.Shard) clientCall { return w.listSandboxes(shard, &left) })
		for _, box := range left {
			w.once(w.deleteSandbox(box, &api.DeleteSandboxRequest{TrashMode: api.TrashMode_TRASH_MODE_PURGE}, func(*api.Sandbox) {}))
		}
		if len(left) > 0 {
			return "no progress: " + left[0].Id + " cannot be deleted"
		}
		return ""
	})
}

func (w *world) anchorOf(name ids.SandboxName) ids.Shard {
	return name.Anchor(int(w.sandboxChecker.anchors))
}

// sandboxTasks returns a node's background work for sandboxes, if the schedule has any.
func (n *node) sandboxTasks() []task.Task {
	if n.w.sandboxChecker == nil {
		return nil
	}
	trueTime := func(context.Context) (int64, error) { return startTime.Add(n.w.now).UnixMilli(), nil }
	return n.SandboxTasks(trueTime, n.w.mix.Window)
}

func (p peers) PlaceSandbox(_ context.Context, req *api.PlaceSandboxRequest) (*api.SandboxResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Sandboxes, shard.Sandboxes.PlaceSandbox), req, saying("PlaceSandbox %s", req.Request.Token))
}

func (p peers) OpenNewSandbox(_ context.Context, req *api.OpenNewSandboxRequest) (*api.PinResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Sandboxes, shard.Sandboxes.OpenNewSandbox), req, saying("OpenNewSandbox %s", req.Request.Token))
}

func (p peers) FindSandbox(_ context.Context, req *api.FindSandboxRequest) (*api.SandboxResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Sandboxes, shard.Sandboxes.FindSandbox), req, saying("FindSandbox %s", req.Request.Sandbox))
}

func (p peers) FindVacantNames(_ context.Context, req *api.FindVacantNamesRequest) (*api.FindVacantNamesResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Sandboxes, shard.Sandboxes.FindVacantNames), req, saying("FindVacantNames %v", req.Names))
}

func (p peers) LookUpSource(_ context.Context, req *api.LookUpSourceRequest) (*api.SandboxSource, error) {
	source, err := relay(p, shardOf(req.Source), of((*shard.Shard).Sandboxes, shard.Sandboxes.LookUpSource), req, saying("LookUpSource %s", req.Source))
	if err == nil && p.n.w.chance(0.2) { // No schedule has forks enough.
		source.Popular = true
	}
	return source, err
}

func (p peers) PinBase(_ context.Context, req *api.PinBaseRequest) (*api.PinResponse, error) {
	return relay(p, shardOf(req.Layer), of((*shard.Shard).Sandboxes, shard.Sandboxes.PinBase), req, saying("PinBase %s", req.Request.Token))
}
