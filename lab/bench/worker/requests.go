package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/score"
)

type sharedProgress struct{ value atomic.Int32 }

func (s *sharedProgress) load() progress   { return progress(s.value.Load()) }
func (s *sharedProgress) store(p progress) { s.value.Store(int32(p)) }

// A pin is a running VM.
type pin struct {
	host     *host
	hold     hold
	whole    bool // every layer of its chain has bytes
	snapshot *snapshot
	depth    int
	slot     int            // in worker.running
	builders sync.WaitGroup // publishes on top of it
	release  sharedProgress
}

// restore is an arrival that pins a snapshot.
func (w *worker) restore(ctx context.Context, intended time.Time) {
	if used := w.useSandbox(w.sandboxes.closed, func(s *sandbox) bool { return w.startSandbox(ctx, intended, s) }); used {
		return
	}
	if chance(w.Workload.HotShare) {
		w.pin(ctx, intended, w.snapshots.templates[0], hot)
		return
	}
	s, why := w.snapshots.pick()
	if why == lastPin && chance(racingShare) {
		go w.delete(s)
	} else if why == lastPin {
		defer func() { go w.delete(s) }()
	}
	w.pin(ctx, intended, s, why)
}

func (w *worker) pin(ctx context.Context, intended time.Time, s *snapshot, why choice) {
	host := w.hosts[rand.IntN(len(w.hosts))]
	w.log.count(intended, score.Requests)
	target := s.id
	if why == hot && w.Workload.HotByName {
		target = HotName
	}
	hold, err := w.sendPin(ctx, host, target)
	if shard, ok := ids.ShardOf(s.id); ok {
		w.log.pinned(intended, shard, time.Since(intended))
	}
	if errors.Is(err, api.SnapshotDeleted) && w.snapshots.deletion(s) != unsent {
		w.log.time(intended, score.Pin, time.Since(intended))
		w.log.count(intended, score.Raced)
	} else {
		w.answered(intended, score.Pin, "pin of "+s.id, err)
	}
	if err != nil {
		w.watch(w.snapshots.unpin(s), time.Now())
		return
	}
	w.log.count(time.Now(), score.References, score.Holds)
	chain := w.snapshots.chain(s)
	if err := hold.Check(chain); err != nil {
		w.violation("pin of "+s.id, err)
		return
	}
	if why == spread {
		w.log.count(intended, score.SpreadPins)
		w.log.add(intended, score.SpreadDepth, int64(len(chain)))
	}
	p := &pin{host: host, hold: hold, whole: hasAllObjects(chain), depth: len(chain), snapshot: s}
	w.mu.Lock()
	p.slot = len(w.running)
	w.running = append(w.running, p)
	w.readsOwed += w.Workload.ReadShare
	w.mu.Unlock()
	w.sometimes("a pin", w.replayPin(p))
	w.after(w.Workload.HoldFor.draw(), func() { w.shutDown(p) })
}

// shutDown ends a VM. It may first read its chain.
func (w *worker) shutDown(p *pin) {
	// A hold that outlived its snapshot is the one most worth checking.
	orphan := w.snapshots.deletion(p.snapshot) != unsent
	w.mu.Lock()
	last := w.running[len(w.running)-1]
	w.running[p.slot] = last
	last.slot = p.slot
	w.running = w.running[:len(w.running)-1]
	read := orphan || p.whole && w.readsOwed > 0
	if read && p.whole {
		w.readsOwed--
	}
	w.mu.Unlock()

	p.builders.Wait()
	if read {
		w.read(p.hold, w.snapshots.chain(p.snapshot))
	}
	dropped := time.Now()
	w.release(p.host, p.hold.ID(), p.hold.Release, &p.release)
	w.watch(w.snapshots.unpin(p.snapshot), dropped)
}

func hasAllObjects(chain []forest.Layer) bool {
	return !slices.ContainsFunc(chain, func(l forest.Layer) bool { return l.Filler })
}

// read fetches and verifies every layer of a hold's chain that has bytes.
func (w *worker) read(hold hold, chain []forest.Layer) {
	now := time.Now()
	ctx, cancel := context.WithTimeout(w.ctx, 4*Timeout)
	defer cancel()
	if err := hold.Read(ctx, chain); err != nil {
		w.failed(now, "read under "+hold.ID(), err)
		return
	}
	if hasAllObjects(chain) {
		w.log.count(now, score.ChainsRead)
	}
}

func (w *worker) release(host *host, id string, release func(context.Context) error, state *sharedProgress) {
	state.store(sent)
	unhurried := func(ctx context.Context) error { return release(client.Unhurried(ctx, nil)) }
	if w.insist("release of "+id, unhurried) {
		state.store(acknowledged)
		w.sometimes("a release", func(ctx context.Context) (wrong, err error) {
			_, err = w.actingFor(host).Raw().Release(ctx, &api.ReleaseRequest{Hold: id})
			return nil, err
		})
	}
}

// checkpoint is an arrival that publishes new layers on top of a running VM.
func (w *worker) checkpoint(ctx context.Context, intended time.Time) {
	if used := w.useSandbox(w.sandboxes.open, func(s *sandbox) bool { return w.saveSandbox(ctx, intended, s) }); used {
		return
	}
	sources := LayersFor(w.Forest, 1+rand.IntN(2))
	s := &snapshot{old: -1}
	host := w.hosts[rand.IntN(len(w.hosts))]
	parent := ""
	var on held
	if p := w.buildOn(len(sources)); p != nil {
		defer p.builders.Done()
		host = p.host
		parent = p.hold.Head()
		s.parent = p.snapshot
		on = p.hold
	}
	w.log.count(intended, score.Requests)
	draft, err := w.sendAdd(ctx, host, on, sources)
	s.layers = w.added(intended, parent, draft, err)
	if s.layers == nil {
		return
	}
	var release sharedProgress
	w.sometimes("an add", w.replayAdd(host, draft, s.layers, &release))

	published, err := draft.Publish(ctx, Namespace, nil)
	w.answered(intended, score.Publish, "publish of "+draft.Head(), err)
	if err == nil {
		w.log.count(time.Now(), score.References)
	} else if draft.PublishRequest() != nil && api.ReasonOf(err).Retryable() {
		// It may have happened, and then somebody has to delete it.
		published, err = draft.Publish(w.ctx, Namespace, nil)
	}
	if err == nil {
		w.adopt(host, s, draft, published)
	}
	w.crew.do(func() { w.release(host, draft.ID(), draft.Release, &release) })
}

// added records and checks the outcome of an AddLayers. It returns nil if there is nothing to publish.
func (w *worker) added(intended time.Time, parent string, draft Draft, err error) []forest.Layer {
	w.answered(intended, score.Add, "add on "+parent, err)
	if err != nil {
		w.log.time(intended, score.Publish, Timeout)
		return nil
	}
	w.log.count(intended, score.Holds, score.Requests)
	w.mu.Lock()
	w.readsOwed += w.Workload.ReadShare
	w.mu.Unlock()
	layers, err := CheckDraft(draft)
	if err != nil {
		w.violation("add on "+parent, err)
		return nil
	}
	return layers
}

// buildOn returns a running VM, which stays until the caller is done. It
// returns nil if there is none, or if that one's chain has no room.
func (w *worker) buildOn(layers int) *pin {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.running) == 0 {
		return nil
	}
	p := w.running[rand.IntN(len(w.running))]
	if p.depth+layers > forest.MaxDepth {
		return nil
	}
	p.builders.Add(1)
	return p
}

// adopt makes a new snapshot one of those that are pinned, and has one deleted for it.
func (w *worker) adopt(host *host, s *snapshot, draft Draft, published *api.Snapshot) {
	if published.GetId() == "" || published.Head != draft.Head() || published.Namespace != Namespace {
		w.violation("publish of "+draft.Head(), fmt.Errorf("the answer is {%v}", published))
		return
	}
	s.id = published.Id
	s.born = time.Now()
	// The first layer is the last to go.
	s.watched = w.sample(draft.Layers()[0].Key, s.layers[0], doomedShare)
	token, _ := ids.ParseToken(draft.PublishRequest().Token) // a node has accepted it
	w.sometimesSince(time.UnixMilli(token.UnixMilli()), "a publish", w.replayPublish(host, draft.PublishRequest(), s))
	if old := w.snapshots.add(s, chance(doomedShare)); old != nil {
		w.crew.do(func() { w.sendDelete(old.id) })
		return
	}
	w.after(w.Workload.LiveFor.draw(), func() {
		if w.snapshots.claim(s) {
			w.delete(s)
		}
	})
	// Deleting at most two snapshots for each publish lets the deletions catch up without a burst.
	for i := 0; i < 2 && w.pace.Load().KeepPace; i++ {
		early := w.snapshots.overdue(w.Workload.LiveFor.Min)
		if early == nil {
			continue
		}
		claimed := w.snapshots.claim(early)
		if claimed {
			w.crew.do(func() { w.delete(early) })
		}
	}
}

// delete deletes a new snapshot.
func (w *worker) delete(s *snapshot) {
	if s.watched != nil {
		w.expectPresent(s.watched)
	}
	now := time.Now()
	if w.snapshots.beginDelete(s) {
		w.log.count(now, score.DeletedWhileHeld)
	}
	w.log.count(now, score.Doomed)
	w.log.add(now, score.DoomedLifeMillis, now.Sub(s.born).Milliseconds())
	if w.sendDelete(s.id) {
		w.watch(w.snapshots.endDelete(s), now)
	}
}

func (w *worker) sendDelete(id string) bool {
	w.log.count(time.Now(), score.Deletes)
	send := func(ctx context.Context) error { return w.deleteSnapshot(ctx, id) }
	done := w.insist("delete of "+id, send)
	w.sometimes("a delete", func(ctx context.Context) (wrong, err error) { return nil, send(ctx) })
	return done
}

// insist sends a request that must get through in the end. It is a miss if it
// takes too long.
func (w *worker) insist(what string, send func(context.Context) error) bool {
	now := time.Now()
	w.log.count(now, score.Requests)
	slow := time.AfterFunc(Timeout, func() { w.miss(now, what, context.DeadlineExceeded) })
	err := send(w.ctx)
	inTime := slow.Stop()
	if inTime && err != nil {
		w.failed(now, what, err)
	}
	return err == nil
}

// answered records the latency of a call.
func (w *worker) answered(intended time.Time, timer score.Timer, what string, err error) {
	w.log.time(intended, timer, tookSince(intended, err == nil))
	if err != nil {
		w.failed(intended, what, err)
	}
}

// tookSince counts a call that failed as slow as a timeout, so that a quick refusal cannot flatter a percentile.
func tookSince(due time.Time, succeeded bool) time.Duration {
	if succeeded {
		return time.Since(due)
	}
	return max(time.Since(due), Timeout)
}

// failed records a request that should have succeeded. Some errors also say
// that a promise is broken.
func (w *worker) failed(at time.Time, what string, err error) {
	w.miss(at, what, err)
	for _, loss := range []error{
		api.NotFound, api.SnapshotDeleted, api.LayerCondemned, api.SandboxTaken, api.SandboxMoved,
		client.ErrMissing, client.ErrCorrupt, client.ErrReleased, client.ErrDeleted,
	} {
		if errors.Is(err, loss) {
			w.violation(what, err)
			return
		}
	}
}
