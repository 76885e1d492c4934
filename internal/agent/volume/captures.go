package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/backlog"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// A checkpoint is captured once its generation is complete, and the volume's backlog has it. It then takes the
// steps of publish.go like any other, with no caller and no deadline, and the next Manager goes on with them.

// mostWaiting bounds a volume's captures that are not durable yet. That is over an hour of one each second.
const mostWaiting = 4096

// ErrUnknownCapture is the answer about a token that has no snapshot, and is not about to get one.
var ErrUnknownCapture = fmt.Errorf("%w: the agent knows no snapshot of that capture; a reboot or a close has ended it, "+
	"or it was never taken, or is over a day old", api.NotFound)

// Captures has those of a volume's checkpoints that nobody waits for, until they are durable.
type Captures struct {
	v       *Volume
	backlog *backlog.Backlog
}

func (m *Manager) newBacklog(id uint64) *backlog.Backlog {
	return backlog.New(filepath.Join(m.disk.path(volumesDir, id), capturesDir), m.options.BootID, m.options.fault)
}

// Prepare is called before the Freeze of a checkpoint for PublishLater, and asks neither the catalog nor the store.
// It reports whether o's token has its capture already. It fails if the host knows that no snapshot could be
// made, and once after each failure that Await has not reported. It waits while too much is waiting.
func (cs *Captures) Prepare(ctx context.Context, o PublishOptions) (isRepeat bool, _ error) {
	v := cs.v
	if err := v.Broken(); err != nil {
		return false, err
	}
	for _, w := range v.lineage() {
		if isRepeat, err := w.Captures.find(o); isRepeat || err != nil {
			return isRepeat, err
		}
	}
	if err := cs.awaitRoom(ctx); err != nil {
		return false, err
	}
	if err := cs.takeUnheardFailure(); err != nil {
		return false, err
	}
	return false, cmp.Or(v.Grant.checkTerms(), v.checkDestination(o))
}

// find looks at the backlog before the receipts, because a capture leaves that only once it has its receipt.
func (cs *Captures) find(o PublishOptions) (found bool, err error) {
	var difference string
	if c := cs.backlog.Find(o.Token); c != nil {
		difference = c.Wanted.Difference(o.Wanted())
		if difference == "" && isClosed(c.Ended()) && c.Failure != nil {
			return true, cs.reportFailure(c)
		}
	} else {
		r, err := receiptOf(cs.v.Receipts.dir(), cs.v.Receipts.lastRecorded(), o.Token)
		if r == nil {
			return false, err
		}
		difference = r.Difference(o.Wanted())
	}
	if difference != "" {
		return true, fmt.Errorf("%w: the token has made a capture with %s; repeat that request as it was, or use a new token", api.TokenMismatch, difference)
	}
	return true, nil
}

// awaitRoom waits for the volume's oldest capture while its backlog is full. The host's backlogs together may take
// as much of the disk as they leave free. A volume with none may always capture, as it could take a checkpoint.
func (cs *Captures) awaitRoom(ctx context.Context) error {
	v := cs.v
	defer waits.Begin("earlier captures to become durable").End()
	ctx, cancel := within(ctx, v.ctx)
	defer cancel()
	for {
		waiting := waitingIn(v.lineage())
		if len(waiting) == 0 {
			return nil
		}
		hasRoom := !v.overlay.IsShort() && v.m.waitingBytes() <= v.Room().Available()
		if hasRoom && len(waiting) < cmp.Or(v.m.options.mostWaiting, mostWaiting) {
			return nil
		}
		if err := await(ctx, waiting[0].Ended()); err != nil {
			return fmt.Errorf("volume %s has %d captures that are not durable yet, and no room for another: %w", v.name, len(waiting), err)
		}
	}
}

func (m *Manager) waitingBytes() (bytes int64) {
	for _, v := range m.allVolumes() {
		bytes += v.Captures.backlog.Bytes()
	}
	return bytes
}

// takeUnheardFailure is for a caller who never waits for its captures. A later checkpoint has made a failure harmless.
func (cs *Captures) takeUnheardFailure() error {
	failed := cs.backlog.Unheard()
	cs.v.mu.Lock()
	saved := cs.v.record.Base.Generation
	cs.v.mu.Unlock()
	if failed == nil || failed.Generation <= saved {
		return nil
	}
	return fmt.Errorf("this call has done nothing, because an earlier capture has failed: %w", cs.reportFailure(failed))
}

func (cs *Captures) reportFailure(c *backlog.Capture) error {
	cs.backlog.NoteHeard(c)
	return fmt.Errorf("%w\nThat capture is not saved. The volume keeps its writes, and its next checkpoint has them", c.Failure)
}

// checkDestination refuses a checkpoint that the catalog is known to refuse.
func (v *Volume) checkDestination(o PublishOptions) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.Place.standing() == Deposed {
		return adviseDeposed(fmt.Errorf("%w: volume %s is no longer the writer of %s", api.SandboxTaken, v.name, v.record.Sandbox.Name))
	}
	_, err := v.namespaceOf(o)
	return cmp.Or(err, v.Grant.checkLabels(o.Labels))
}

// PublishLater is Publish in the background, and returns once the next Manager would do that too. The checkpoint waits
// through faults for as long as they last. Options other than those of a backlog.Capture hold only within this
// process, and o must have a token. If set, whenDurable is called once this process has made the snapshot.
func (c *Checkpoint) PublishLater(o PublishOptions, whenDurable func(context.Context)) error {
	if err := c.end(); err != nil {
		return err
	}
	v := c.v
	capture := &backlog.Capture{Token: o.Token, Generation: c.generation, Wanted: o.Wanted(), Omit: o.Omit, Bytes: v.overlay.WrittenIn(c.generation)}
	if err := c.record(capture); err != nil {
		c.letNextGo()
		return fmt.Errorf("capture of volume %s: %w", v.name, err)
	}
	c.noteWanted(o)
	c.coverEarlier()
	v.m.tasks.start(func() { c.publishCaptured(capture, o, whenDurable) })
	return nil
}

// coverEarlier keeps the volume's waiting captures from using up the host's descriptors and memory.
func (c *Checkpoint) coverEarlier() {
	v := c.v
	if !v.overlay.WantsCover(c.generation) || v.incomplete.Load() > 0 {
		return
	}
	v.m.tasks.start(func() {
		if err := v.overlay.Cover(v.ctx, c.generation); err != nil && v.ctx.Err() == nil {
			v.m.log.Warn("the files of a volume's waiting captures stay open", "volume", v.name, "error", err)
		}
	})
}

func (c *Checkpoint) record(capture *backlog.Capture) error {
	if c.failure != nil {
		return c.failure
	}
	if err := c.v.m.tasks.begin(); err != nil {
		return err
	}
	defer c.v.m.tasks.end()
	c.v.outcomes.expect(c.generation)
	err := c.v.Captures.backlog.Add(capture)
	if err != nil {
		c.v.outcomes.announce(c.generation, nil, "")
	}
	return err
}

// resume goes on with those that the last Manager has left.
func (cs *Captures) resume() {
	v := cs.v
	v.mu.Lock()
	defer v.mu.Unlock()
	if failed := cs.backlog.Unheard(); failed != nil {
		v.failure = failure{failed.Failure, failed.Generation}
	}
	for _, capture := range cs.backlog.Waiting() {
		c := v.checkpointOf(capture.Generation)
		c.ended = true
		w := capture.Wanted
		v.wanted = &w
		o := PublishOptions{Token: capture.Token, Namespace: w.Namespace, Labels: w.Labels, TTL: w.TTL, Mode: w.Mode, Omit: capture.Omit}
		v.m.tasks.start(func() { c.publishCaptured(capture, o, nil) })
	}
}

// publishCaptured leaves the capture as it is if the volume or its Manager is closed.
func (c *Checkpoint) publishCaptured(capture *backlog.Capture, o PublishOptions, whenDurable func(context.Context)) {
	v := c.v
	wait := waits.For("a capture to become durable")
	defer wait.End()
	var pause backoff.Backoff
	_, outcome := c.publishAndNote(v.ctx, o)
	for mayPass(outcome) && pause.Wait(v.ctx) == nil {
		wait.Failed(outcome)
		_, outcome = c.publishAndNote(v.ctx, o)
	}
	for v.ctx.Err() == nil {
		err := v.Captures.backlog.End(capture, outcome)
		if err != nil {
			wait.Failed(err)
			_ = pause.Wait(v.ctx)
			continue
		}
		v.outcomes.announce(c.generation, nil, "") // It does nothing if the volume has gone on from the capture.
		c.letNextGo()
		if outcome != nil {
			v.m.log.Warn("a capture has not become a snapshot, and the volume keeps its writes", "volume", v.name, "error", outcome)
		} else if whenDurable != nil {
			whenDurable(v.ctx)
		}
		return
	}
}

// mayPass reports whether a checkpoint has failed only because the catalog or the store is away.
func mayPass(err error) bool {
	isAway := errors.Is(err, api.Unavailable) || errors.Is(err, api.Overloaded) || errors.Is(err, context.DeadlineExceeded)
	return isAway && !errors.Is(err, client.ErrMissing)
}

// Await returns the snapshot of a token's capture once that is durable, or the reason why there is none. It never takes a checkpoint.
// It also knows the captures from before a rollback.
func (cs *Captures) Await(ctx context.Context, token string) (snapshot *api.Snapshot, err error) {
	for _, w := range cs.v.lineage() {
		snapshot, err = awaitOwnCapture(ctx, w, token)
		if !errors.Is(err, ErrUnknownCapture) && !errors.Is(err, ErrClosed) {
			break
		}
	}
	return snapshot, err
}

func awaitOwnCapture(ctx context.Context, v *Volume, token string) (*api.Snapshot, error) {
	c := v.Captures.backlog.Find(token)
	if c != nil {
		if err := v.Captures.awaitEnd(ctx, c); err != nil {
			return nil, err
		}
	}
	// A capture that has failed during its last request may have made its snapshot all the same.
	if err := v.Receipts.AwaitOutcome(ctx, token); err != nil {
		return nil, v.Captures.explainStop(err)
	}
	r, err := receiptOf(v.Receipts.dir(), v.Receipts.lastRecorded(), token)
	switch {
	case r != nil:
		return v.Receipts.Confirm(ctx, r)
	case err != nil:
		return nil, err
	case c != nil && c.Failure != nil:
		return nil, v.Captures.reportFailure(c)
	}
	return nil, ErrUnknownCapture
}

// CapturedBeforeClose is Captures.Await for a volume that has been closed. An ID of 0 stands for the last volume that had the name.
func (m *Manager) CapturedBeforeClose(ctx context.Context, name string, id uint64, token string) (*api.Snapshot, error) {
	r, err := receipt.Dir(m.closedPath(name, id)).OfToken(token)
	if r == nil {
		return nil, cmp.Or(err, ErrUnknownCapture)
	}
	return m.confirm(ctx, r)
}

// AwaitAll returns once each capture so far is durable, or has failed.
func (cs *Captures) AwaitAll(ctx context.Context) error {
	waiting := cs.backlog.Waiting()
	if len(waiting) == 0 {
		return nil
	}
	return cs.awaitEnd(ctx, waiting[len(waiting)-1])
}

func (cs *Captures) awaitEnd(ctx context.Context, c *backlog.Capture) error {
	ctx, cancel := within(ctx, cs.v.ctx)
	defer cancel()
	if err := await(ctx, c.Ended()); err != nil {
		return cs.explainStop(fmt.Errorf("a capture of volume %s is not durable yet: %w", cs.v.name, err))
	}
	return nil
}

// explainStop replaces an error if the Manager is closed. The next one goes on with the captures, so ErrClosed would be a wrong answer.
func (cs *Captures) explainStop(err error) error {
	if cs.v.m.tasks.ctx.Err() != nil {
		return fmt.Errorf("%w: the agent is stopping", api.Unavailable)
	}
	return err
}
