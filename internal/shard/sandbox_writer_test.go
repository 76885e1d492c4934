package shard_test

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/shard"
)

func (p *pair) LookUpSource(ctx context.Context, req *api.LookUpSourceRequest) (*api.SandboxSource, error) {
	return p.shards[0].Sandboxes().LookUpSource(ctx, req)
}

func (p *pair) PinBase(ctx context.Context, req *api.PinBaseRequest) (*api.PinResponse, error) {
	reply, err := p.shards[0].Sandboxes().PinBase(ctx, req)
	return reply, shard.Explain(err)
}

var ring = keyring.NewRing(keyring.Key{})

// sandbox creates one on shard 1, with an encrypted base on shard 0.
func (p *pair) sandbox() *api.Sandbox {
	ctx := p.t.Context()
	base, own := p.shards[0], p.shards[1]
	base.Keys, own.Keys = ring, ring
	add := p.request("")
	add.EncryptionKey = make([]byte, ids.EncryptionKeySize)
	add.Layers[0].Kind += string(ids.CheckOfKey(add.EncryptionKey))
	head := must(base.AddForwarded(ctx, &api.AddForwardedRequest{Request: add})).Hold.Layer
	template := must(base.Publish(ctx, &api.PublishRequest{Token: p.token(), Holder: p.holder, Head: head, EncryptionKey: add.EncryptionKey}))
	name := ids.SandboxName{Namespace: "default", Own: "box"}
	for name.Anchor(2) != own.ID {
		name.Own += "x"
	}
	creation := &api.CreateSandboxRequest{Token: p.token(), Name: name.String(), Source: template.Snapshot.Id}
	return must(own.Sandboxes().PlaceSandbox(ctx, &api.PlaceSandboxRequest{Request: creation, Anchors: 2})).Sandbox
}

func (p *pair) opening(box *api.Sandbox, holder string) *api.PinRequest {
	return &api.PinRequest{Token: p.token(), Holder: holder, Target: &api.PinRequest_Sandbox{Sandbox: box.Id}}
}

// forwardedOpening returns an open that the sandbox's shard has recorded as format 12 did, and has not yet sent on.
func (p *pair) forwardedOpening(box *api.Sandbox) *api.PinRequest {
	open := p.opening(box, p.holder)
	hold := must(ids.ParseHold(must(p.shards[1].Pin(p.t.Context(), open)).Hold.Id))
	p.do(1, func(tx *catalog.Tx) {
		tx.Release(hold)
		id := schema.FirstRecord(must(ids.ParseToken(open.Token)))
		rec, _ := tx.Token(id)
		tx.PutToken(id, schema.TokenRecord{
			Fingerprint: rec.Fingerprint, Holder: rec.Holder, Outcome: schema.OutcomeForwarded, Opening: rec.Opening, AwaitsHold: true,
		})
	})
	return open
}

func TestAnOpenNeedsOnlyItsOwnShard(t *testing.T) {
	p, ctx := newPair(t), t.Context()
	box, own := p.sandbox(), p.shards[1]
	own.Peers = baseIsDown{p}
	open := p.opening(box, p.holder)
	opened := must(own.Pin(ctx, open))
	hold := must(ids.ParseHold(opened.Hold.Id))
	if hold.Shard != own.ID || opened.Hold.Layer != box.BaseLayer || opened.Chain[0].Id != box.BaseLayer || len(opened.EncryptionKey) == 0 {
		t.Fatalf("the open of %v got %v", box, opened)
	}

	base := must(ids.ParseLayer(box.BaseLayer))
	linkIsKept := func() bool {
		view := own.Arbiter.Committed()
		link, found := view.LinkTo(base)
		return found && view.Referenced(link.ID.Serial)
	}
	p.do(1, func(tx *catalog.Tx) {
		row, _ := tx.Sandbox(must(ids.ParseSandbox(box.Id)).Serial)
		tx.DropBase(&row)
		tx.PutRow(schema.SandboxKey(row.ID.Serial), &row)
	})
	renewed := must(own.GetHold(ctx, &api.GetHoldRequest{Hold: opened.Hold.Id}))
	if !linkIsKept() || renewed.Hold.Layer != box.BaseLayer || len(renewed.EncryptionKey) == 0 {
		t.Errorf("once the sandbox has let its base go, the hold is %v", renewed)
	}

	must(own.Release(ctx, &api.ReleaseRequest{Hold: opened.Hold.Id}))
	if again := must(own.Pin(ctx, open)).Hold; linkIsKept() || !again.Released || again.Layer != box.BaseLayer {
		t.Errorf("after its release, the hold is %v", again)
	}
}

func TestAnEarlyHoldComesBeforeThePlaceAndOutlastsItsLoss(t *testing.T) {
	p, ctx := newPair(t), t.Context()
	box, own := p.sandbox(), p.shards[1]
	loseOpen := p.remember(1)
	open := p.opening(box, p.holder)
	open.Ticket = p.ticket()
	asked := proto.CloneOf(open)
	asked.EarlyHold = true
	own.Owner.Await = func(context.Context, <-chan struct{}) error { return errNoRecord }
	early := must(own.Pin(ctx, asked))
	if early.Chain[0].Id != box.BaseLayer || len(early.EncryptionKey) == 0 || !early.Opened.Provisional {
		t.Errorf("the early answer is %v", early)
	}
	place := &api.ConfirmSandboxRequest{Sandbox: box.Id, Generation: early.Opened.Generation, Holder: p.holder}
	if _, err := own.Sandboxes().ConfirmSandbox(ctx, place); !errors.Is(err, errNoRecord) {
		t.Errorf("the bucket lacks the place, and confirming it gave %v", err)
	}
	asked.Ticket = nil
	if got, err := own.Pin(ctx, asked); err == nil {
		t.Errorf("a caller with no ticket got %v", got)
	}

	loseOpen()
	own = p.shards[1]
	own.Keys = ring
	restored := must(own.GetHold(ctx, &api.GetHoldRequest{Hold: early.Hold.Id, Receipt: early.Hold.Settlement.Receipt, Durable: true}))
	if restored.Hold.Released || restored.Hold.Layer != box.BaseLayer {
		t.Errorf("the receipt gave %v", restored)
	}
	if _, err := own.Sandboxes().ConfirmSandbox(ctx, place); !errors.Is(err, schema.SandboxTaken) {
		t.Errorf("confirming the lost place gave %v", err)
	}
	if again := must(own.Pin(ctx, open)); again.Hold.Id == early.Hold.Id || again.Opened.Provisional {
		t.Errorf("the repeat of the lost open got %v", again)
	}
}

func TestAnAcceptedLossEndsTheHoldsOnItsLinks(t *testing.T) {
	p, ctx := newPair(t), t.Context()
	box, own := p.sandbox(), p.shards[1]
	hold := must(own.Pin(ctx, p.opening(box, p.holder))).Hold
	p.lose(box.BaseLayer)
	for _, id := range []int{0, 1, 0} {
		p.drop(id)
	}
	if own.Arbiter.Committed().HasHold(must(ids.ParseHold(hold.Id))) {
		t.Errorf("the shard has dropped %+v, and keeps the hold", p.state(1).Drop)
	}
	// Until deletion resumes, its VM can be saved.
	if _, err := own.GetHold(ctx, &api.GetHoldRequest{Hold: hold.Id, ProvenLayer: hold.Layer}); !errors.Is(err, catalog.ErrHoldInDoubt) {
		t.Errorf("renewing the hold gave %v", err)
	}
}

// The base's shard loses the open's hold, and the agent restarts. Its checkpoint has dropped the base's key by then.
func TestARepeatedOpenThatIsRefusedItsBaseFreesNoPlaceInUse(t *testing.T) {
	p, ctx := newPair(t), t.Context()
	box, own := p.sandbox(), p.shards[1]
	loseHold := p.remember(0)
	open := p.forwardedOpening(box)
	generation := must(own.Pin(ctx, open)).Opened.Generation
	checkpoint := func(sequence uint64) error {
		_, err := own.Publish(ctx, &api.PublishRequest{
			Token: p.token(), Holder: p.holder, Head: must(p.child("")),
			Checkpoint: &api.SandboxCheckpoint{Sandbox: box.Id, Generation: generation, ExpectedSequence: sequence},
		})
		return err
	}
	must(0, checkpoint(0))
	loseHold()
	p.shards[0].Keys = ring

	if _, err := own.Pin(ctx, open); api.ReasonOf(err) != api.SandboxTaken {
		t.Fatalf("the repeat should have been refused its base: %v", err)
	}
	if err := checkpoint(1); err != nil {
		t.Errorf("the writer has lost its place: %v", err)
	}
}

func TestALostOpenThatWasNeverAnsweredLeavesNoHold(t *testing.T) {
	p, ctx := newPair(t), t.Context()
	box := p.sandbox()
	open := p.opening(box, p.register("opener"))
	open.Ticket = must(p.shards[0].Jobs().TakeTicket(ctx, &api.TakeTicketRequest{Token: p.token(), Holder: open.Holder})).Ticket
	loseOpen := p.oldDisks(1)
	p.shards[1].Owner.Await = func(context.Context, <-chan struct{}) error { return errNoRecord }
	_, _ = p.shards[1].Pin(ctx, open) // Its caller hears no answer.
	loseOpen()
	p.shards[1].Keys = ring
	must(p.shards[1].Pin(ctx, p.opening(box, p.register("rival"))))
	if _, err := p.shards[1].Pin(ctx, open); api.ReasonOf(shard.Explain(err)) != api.SandboxTaken {
		t.Fatalf("the retry should have been refused: %v", err)
	}
	listing := &api.ListShardHoldsRequest{Request: &api.ListHoldsRequest{Holder: open.Holder}}
	for _, s := range p.shards {
		if holds := must(s.ListShardHolds(ctx, listing)).Holds; len(holds) > 0 {
			t.Errorf("an open that was refused has the holds %v", holds)
		}
	}
}

// The SDK retries the one, and gives up at once on the other.
func TestAnOpenAtTheLimitOfHoldsIsOverloadedAndNotInDoubt(t *testing.T) {
	p := newPair(t)
	open := p.opening(p.sandbox(), p.holder)
	open.Caller = &api.Caller{Role: string(certs.Host), Name: "h"}
	base := p.parent()
	p.oldDisks(0)()
	p.shards[0].AllowNoHolds()
	if _, err := p.PinBase(t.Context(), &api.PinBaseRequest{Request: open, Layer: base}); api.ReasonOf(err) != api.Overloaded {
		t.Errorf("the base's shard answers %v", err)
	}
}
