package volume

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
)

// A Standing says how sure a volume is of its place as a sandbox's writer.
type Standing int

// A place only moves down this list, unless a salvage is undone.
const (
	Provisional Standing = iota // the open was a repeat, and the catalog has yet to be asked
	Promised                    // only a takeover, a rollback, a deletion or a fence can end it
	Deposed                     // the catalog has said that the volume cannot save to this sandbox
)

// A verdict is what the catalog has last said about one place. It is not stored, since the next Manager can ask again.
type verdict struct {
	place    client.SandboxWriter
	standing Standing
}

// A Place follows a volume's place as the writer of a sandbox, which the volume's record has.
type Place struct {
	v       *Volume
	verdict verdict // it needs the lock Volume.mu
}

// standing needs the lock Volume.mu.
func (p *Place) standing() Standing {
	place := p.v.record.Sandbox
	switch {
	case place == nil:
	case p.verdict.place.Is(*place) && p.verdict.place.Sequence == place.Sequence: // A checkpoint outdates it.
		return p.verdict.standing
	case place.Provisional:
		return Provisional
	}
	return Promised
}

// noteStanding ignores a place that the volume has left.
func (p *Place) noteStanding(place client.SandboxWriter, standing Standing) {
	v := p.v
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.record.Sandbox.Is(place) {
		p.verdict = verdict{*v.record.Sandbox, max(standing, p.standing())}
	}
}

// noteRefusal takes the outcome of a checkpoint to the volume's own sandbox. It needs the lock Volume.mu.
func (p *Place) noteRefusal(place client.SandboxWriter, err error) {
	if isDeposed(err) {
		p.verdict = verdict{place, Deposed}
	}
}

// AwaitPromise returns nil once the volume's place is promised, or if it has none.
func (p *Place) AwaitPromise(ctx context.Context) error {
	v := p.v
	v.mu.Lock()
	place := v.record.Sandbox
	standing := p.standing()
	v.mu.Unlock()
	if standing == Promised {
		return nil
	}
	err := v.m.holds.host.Load().ConfirmSandbox(ctx, *place)
	if err == nil {
		p.noteStanding(*place, Promised)
	} else if endsPlace(err) {
		p.noteStanding(*place, Deposed)
	}
	return adviseDeposed(err)
}

// confirm finds out in the background what becomes of a provisional place.
func (p *Place) confirm() {
	v := p.v
	v.mu.Lock()
	defer v.mu.Unlock()
	if p.standing() != Provisional {
		return
	}
	v.m.tasks.start(func() {
		var pause backoff.Backoff
		for {
			switch err := p.AwaitPromise(v.ctx); {
			case err == nil:
				v.m.log.Info("a volume's place as its sandbox's writer is promised", "volume", v.name)
				return
			case endsPlace(err):
				v.m.log.Warn("a volume has lost its place as its sandbox's writer, and keeps its writes", "volume", v.name)
				return
			}
			if pause.Wait(v.ctx) != nil {
				return
			}
		}
	})
}

func endsPlace(err error) bool { return isDeposed(err) || errors.Is(err, api.HolderFenced) }

func isDeposed(err error) bool {
	return errors.Is(err, api.SandboxTaken) || errors.Is(err, api.SandboxMoved) || api.UnknownSandbox.In(err)
}
