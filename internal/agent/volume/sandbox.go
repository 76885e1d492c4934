package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/ids"
)

// A volume may be the writer of a sandbox. It then starts from the head that its open has pinned, and each of its
// checkpoints names its generation and the last sequence. It never gets another generation of that sandbox, because
// its files would take the sandbox back in time. A volume that is deposed can only go on as a new, empty sandbox.

// OpenSandbox makes a volume of a sandbox's head, and makes that volume the writer. See client.Host.OpenSandbox.
func (m *Manager) OpenSandbox(ctx context.Context, name, sandbox string, takeOver uint64, o OpenOptions) (*Volume, error) {
	return m.openPlace(ctx, name, o, func() (client.Kept, error) { return m.holds.openSandbox(ctx, sandbox, takeOver, o.Grant) })
}

// OpenNewSandbox is OpenSandbox for a sandbox that it creates. See client.Host.OpenNewSandbox.
func (m *Manager) OpenNewSandbox(ctx context.Context, name, sandbox string, from client.SandboxOptions, o OpenOptions) (*Volume, error) {
	return m.openPlace(ctx, name, o, func() (client.Kept, error) { return m.holds.openNewSandbox(ctx, sandbox, from, o.Grant) })
}

// openPlace makes a volume of the hold with which take has got a place.
func (m *Manager) openPlace(ctx context.Context, name string, o OpenOptions, take func() (client.Kept, error)) (*Volume, error) {
	var taken []*chain // a salvage can make the open take a place twice
	v, err := m.open(ctx, name, "", o, func() (*chain, error) {
		kept, err := take()
		if err != nil {
			return nil, err
		}
		base := m.holds.pinnedChain(kept.Owner, kept.Hold)
		taken = append(taken, base)
		if err := base.readSizes(ctx, (*chain).admit); err != nil {
			return nil, err
		}
		base.Retain()
		return base, nil
	})
	if err != nil && len(taken) > 0 {
		if place := taken[len(taken)-1].pinned.Writer(); place != nil {
			m.holds.closeSandbox(*place)
		}
	}
	for _, c := range taken {
		c.Release() // The journal forgets the place with the hold, so the close is recorded first.
	}
	if err != nil && len(taken) > 0 {
		ctx, cancel := context.WithTimeout(ctx, releaseWait)
		defer cancel()
		_ = m.holds.awaitReleases(ctx) // so that the caller can try another host at once
	}
	if err == nil {
		v.Place.confirm()
	}
	return v, err
}

// A destination is where a volume's next checkpoint goes.
type destination struct {
	namespace  string
	checkpoint *api.SandboxCheckpoint // nil for a plain snapshot
}

func (d destination) placement() placement {
	return placement{namespace: d.namespace, sandbox: d.checkpoint.GetSandbox()}
}

// destinationOf needs the lock Volume.publishing.
func (p *publisher) destinationOf(ctx context.Context, o PublishOptions) (destination, error) {
	place := p.v.record.Sandbox
	namespace, err := p.v.namespaceOf(o)
	switch {
	case err != nil:
		return destination{}, err
	case o.SaveAs == "" && place == nil:
		return destination{namespace: namespace}, nil
	case o.SaveAs == "":
		return destination{namespace, p.v.record.nextCheckpoint()}, nil
	}
	id, err := p.sandboxToSaveAs(ctx, o.SaveAs)
	if err != nil {
		return destination{}, err
	}
	checkpoint := &api.SandboxCheckpoint{Sandbox: id, StayOpen: true}
	if place != nil && place.ID == id { // This is a repeat.
		checkpoint = p.v.record.nextCheckpoint()
	}
	checkpoint.Name = o.SaveAs
	return destination{namespace, checkpoint}, nil
}

// namespaceOf returns the namespace of a checkpoint. The caller must hold the lock mu or the lock publishing.
func (v *Volume) namespaceOf(o PublishOptions) (string, error) {
	text := v.record.saveAs(o)
	if text == "" {
		if v.record.Sandbox == nil {
			return o.Namespace, nil
		}
		text = v.record.Sandbox.Name
	}
	name, err := ids.ParseSandboxName(text)
	if err != nil {
		return "", fmt.Errorf("%w: %w", api.InvalidArgument, err)
	}
	if o.Namespace != "" && o.Namespace != name.Namespace {
		return "", fmt.Errorf("%w: the checkpoints of %v are in its own namespace, so name no other", api.InvalidArgument, name)
	}
	return name.Namespace, nil
}

// sandboxToSaveAs returns the ID of the sandbox with a name, and creates that if need be. Under a grant, the scheduler does both.
func (p *publisher) sandboxToSaveAs(ctx context.Context, name string) (string, error) {
	v := p.v
	if terms := v.record.Terms; terms != nil {
		isAnother := v.record.Sandbox != nil && v.record.Sandbox.ID == terms.Sandbox && v.record.Sandbox.Name != name
		if terms.Sandbox == "" || isAnother || v.record.Borrowed {
			return "", fmt.Errorf("%w: first create %s with no source, and extend the volume with a grant that names it", api.NotGranted, name)
		}
		return terms.Sandbox, nil
	}
	sdk := v.m.holds.host.Load().Client()
	box, err := sdk.Sandbox(ctx, name)
	if err == nil && v.record.Sandbox != nil && box.Id == v.record.Sandbox.ID {
		return box.Id, nil
	}
	if err == nil || errors.Is(err, api.NotFound) {
		box, err = sdk.CreateSandbox(ctx, name, client.SandboxOptions{})
	}
	return box.GetId(), err
}

// noteSequence records in memory where a published checkpoint has left the sandbox. The disk
// gets that with the record that drops Next. Until then, a restart repeats the publish and comes here again.
func (p *publisher) noteSequence(published *client.Draft) {
	v := p.v
	sent := published.PublishRequest().GetCheckpoint()
	if sent == nil {
		return
	}
	if earlier := v.record.Sandbox; earlier != nil && earlier.ID != sent.Sandbox {
		v.Place.leave()
	}
	record := v.record
	if sent.StayOpen {
		record.Sandbox = published.Writer()
	} else {
		place := *record.Sandbox
		place.Sequence = sent.ExpectedSequence + 1
		place.Provisional = false // The checkpoint has confirmed the place.
		record.Sandbox = &place
	}
	v.setRecord(record)
}

// leave frees the volume's place, if it has one. A place from another boot is left to the
// fence of its holder, because the directory may be a copy of one whose machine still runs.
func (p *Place) leave() {
	v := p.v
	if v.record.Sandbox != nil && v.record.Boot == v.m.options.BootID {
		v.m.holds.closeSandbox(*v.record.Sandbox)
	}
}

// leaveNext frees the place that an unfinished checkpoint with SaveAs may yet take. It keeps that checkpoint's
// hold meanwhile, so that the journal has its request, and the next Manager would do the same.
func (p *Place) leaveNext() {
	if p.v.next == nil {
		return
	}
	h, next := p.v.m.holds, p.v.next.chain
	if isClosed(next.inherited) && (next.draft == nil || !next.draft.PublishRequest().GetCheckpoint().GetStayOpen()) {
		return
	}
	next.Retain()
	h.startReleasing(func(ctx context.Context) {
		if await(ctx, next.inherited) != nil {
			return
		}
		if next.draft == nil || h.closePlaceOf(ctx, next.draft) == nil {
			next.Release()
		}
	})
}

// closePlaceOf fails only if ctx ends.
func (h *holds) closePlaceOf(ctx context.Context, draft *client.Draft) error {
	var pause backoff.Backoff
	for {
		place, err := draft.AwaitWriter(ctx)
		if place != nil {
			h.closeSandbox(*place)
		}
		if err == nil || pause.Wait(ctx) != nil { // The credential may be renewed meanwhile.
			return err
		}
	}
}

// isWriting reports whether one of the volumes has a place.
func (m *Manager) isWriting(place client.SandboxWriter) bool {
	for _, v := range m.allVolumes() {
		v.mu.Lock()
		own := v.record.Sandbox
		v.mu.Unlock()
		if own != nil && own.Is(place) {
			return true
		}
	}
	return false
}

// adviseDeposed says what to do about a checkpoint that its sandbox has refused.
func adviseDeposed(err error) error {
	if isDeposed(err) {
		return fmt.Errorf("%w\nThe volume keeps its writes. Save them as a new sandbox with --save-as, or close it with --discard", err)
	}
	return err
}
