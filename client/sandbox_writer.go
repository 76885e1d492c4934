package client

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// A SandboxWriter is a holder's place as the writer of a sandbox. It is plain data, which a caller may store.
type SandboxWriter struct {
	ID         string `json:"id"`
	Name       string `json:"name"`
	Holder     string `json:"holder"`
	Generation uint64 `json:"generation"`
	// Sequence is that of the head. After a checkpoint, set it to the new snapshot's.
	Sequence uint64 `json:"sequence"`
	// Provisional says that the open was a repeat, and its place had ended by then. See Host.ConfirmSandbox.
	Provisional bool `json:"provisional,omitempty"`
}

// Is reports whether two values are from the same open.
func (w SandboxWriter) Is(other SandboxWriter) bool {
	return w.ID == other.ID && w.Generation == other.Generation
}

// NextCheckpoint returns the value for PublishOptions.Checkpoint.
func (w SandboxWriter) NextCheckpoint() *api.SandboxCheckpoint {
	return &api.SandboxCheckpoint{Sandbox: w.ID, Generation: w.Generation, ExpectedSequence: w.Sequence}
}

// OpenSandbox makes the holder the writer of a sandbox, given by its name or its ID, and pins the head. If
// the sandbox has a writer, it fails with api.SandboxTaken, unless takeOver is that writer's generation.
// Under a grant, both arguments may be left empty, and are then the grant's.
//
// Releasing the Hold does not free the place. CloseSandbox does. After an error there is nothing to close.
func (h *Host) OpenSandbox(ctx context.Context, sandbox string, takeOver uint64) (*Hold, error) {
	if h.grant != "" {
		return h.openGranted(ctx, sandbox, takeOver)
	}
	id, err := h.c.SandboxID(ctx, sandbox)
	if err != nil {
		return nil, err
	}
	return h.pin(ctx, &api.PinRequest{Target: &api.PinRequest_Sandbox{Sandbox: id}, TakeOver: takeOver})
}

// GrantedSandbox returns the ID of the sandbox that the Host's grant names, or "".
func (h *Host) GrantedSandbox() string {
	g, _ := ParseGrant(h.grant) // an invalid grant is reported when it is used
	return g.Sandbox
}

func (h *Host) openGranted(ctx context.Context, sandbox string, takeOver uint64) (*Hold, error) {
	g, err := ParseGrant(h.grant)
	if err != nil {
		return nil, err
	}
	req := &api.PinRequest{Target: &api.PinRequest_Sandbox{Sandbox: g.Sandbox}, TakeOver: g.TakeOver}
	// A node would refuse these too, but that would use up the grant.
	switch {
	case g.Sandbox == "":
		return nil, fmt.Errorf("%w: the grant names no sandbox", api.InvalidArgument)
	case takeOver != 0 && takeOver != g.TakeOver:
		return nil, fmt.Errorf("%w: the grant does not allow taking over generation %d", api.InvalidArgument, takeOver)
	case ids.IsSandboxName(sandbox):
		req.SandboxName = sandbox
	case sandbox != "" && sandbox != g.Sandbox:
		return nil, fmt.Errorf("%w: the grant is for the sandbox %q, and not for %q", api.InvalidArgument, g.Sandbox, sandbox)
	}
	return h.pin(ctx, req)
}

// Writer returns the place that OpenSandbox took with this hold, or nil for any other hold.
func (h *Hold) Writer() *SandboxWriter { return h.writer }

func writerIn(opened *api.OpenedSandbox, holder string) *SandboxWriter {
	if opened == nil {
		return nil
	}
	return &SandboxWriter{
		ID: opened.Id, Name: opened.Name, Holder: holder, Generation: opened.Generation, Sequence: opened.Sequence,
		Provisional: opened.Provisional,
	}
}

// Beside returns a Host for the same holder that adds its layers on the shard
// of a sandbox, given by its ID. Only such layers can become its checkpoints.
func (h *Host) Beside(sandbox string) *Host {
	beside := *h
	beside.beside = sandbox
	return &beside
}

// ConfirmSandbox fails with api.SandboxTaken if a writer no longer has its place.
func (h *Host) ConfirmSandbox(ctx context.Context, w SandboxWriter) error {
	w = h.underPresentID(w)
	_, err := h.c.rpc.ConfirmSandbox(ctx, &api.ConfirmSandboxRequest{Sandbox: w.ID, Generation: w.Generation, Holder: w.Holder})
	return err
}

// underPresentID gives a place its holder's new ID, if that has registered again after a salvage.
func (h *Host) underPresentID(w SandboxWriter) SandboxWriter {
	if holderNumber(w.Holder) == holderNumber(h.id) {
		w.Holder = h.id
	}
	return w
}

// CloseSandbox frees a writer's place. It does nothing if the writer has lost it already.
func (h *Host) CloseSandbox(ctx context.Context, w SandboxWriter) error {
	return h.c.closeSandbox(ctx, h.underPresentID(w))
}

func (c *Client) closeSandbox(ctx context.Context, w SandboxWriter) error {
	_, err := c.rpc.CloseSandbox(ctx, &api.CloseSandboxRequest{Sandbox: w.ID, Generation: w.Generation, Holder: w.Holder})
	return err
}

// closeUnwanted frees the place of an open, if it was one, whose caller has given up or died.
func (l *ledger) closeUnwanted(ctx context.Context, w *SandboxWriter) error {
	if w == nil {
		return nil
	}
	return l.c.closeSandbox(ctx, *w)
}

// closeOrphanedSandbox is closeUnwanted for a hold that Recover does not keep. A writer
// that has released the hold of its open by itself has gone on with other holds.
func (n *note) closeOrphanedSandbox(ctx context.Context, k *Kept) error {
	wentOn := n.entry.Granted && n.entry.Unwanted
	if k.Foreign || wentOn {
		return nil
	}
	w, err := k.place(ctx)
	if err != nil {
		return err
	}
	if w != nil && n.j.isWriting != nil && n.j.isWriting(*w) {
		return nil
	}
	return n.j.ledger.closeUnwanted(ctx, w)
}

// place returns the place that has come with a hold, by its open or by its checkpoint, or nil.
func (k *Kept) place(ctx context.Context) (*SandboxWriter, error) {
	if k.Draft != nil {
		return k.Draft.AwaitWriter(ctx)
	}
	return k.Hold.writer, nil
}

// KeepWriters names the places that are still in use. Recover otherwise closes each sandbox whose open has
// an owner that no longer runs. It is for a caller that gives each hold an owner of its own. Call it before Recover.
func (j *Journal) KeepWriters(isWriting func(SandboxWriter) bool) { j.isWriting = isWriting }

// Writer returns the place that a checkpoint with StayOpen has taken, or nil if the Draft has published none.
func (d *Draft) Writer() *SandboxWriter {
	d = d.latest()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.writer
}

// AwaitWriter is Writer for a caller that has given up on its Publish. If that had StayOpen, it repeats the request
// until the answer is final, so the snapshot may appear. The caller must close the place, if there is one.
func (d *Draft) AwaitWriter(ctx context.Context) (*SandboxWriter, error) {
	req := d.PublishRequest()
	if w := d.Writer(); w != nil || !req.GetCheckpoint().GetStayOpen() {
		return w, nil
	}
	resp, err := d.c.rpc.Publish(ctx, proto.CloneOf(req))
	if grantedNothing(err) || api.MissingLayer.In(err) {
		return nil, nil
	}
	return writerIn(resp.GetOpened(), req.Holder), err
}
