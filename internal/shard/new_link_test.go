package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func (p *pair) template(head string) string {
	return must(p.shards[0].Publish(p.t.Context(), &api.PublishRequest{Token: p.token(), Holder: p.holder, Head: head})).Snapshot.Id
}

// forking returns the creation and open of a sandbox on shard 1.
func (p *pair) forking(template string) *api.OpenNewSandboxRequest {
	token := p.token()
	name := ids.SandboxName{Namespace: "default", Own: fmt.Sprint("fork", p.tokens)}
	for name.Anchor(2) != 1 {
		name.Own += "x"
	}
	target := &api.PinRequest_NewSandbox{NewSandbox: &api.NewSandbox{Name: name.String(), Source: template}}
	return &api.OpenNewSandboxRequest{Request: &api.PinRequest{Token: token, Holder: p.holder, Target: target}, Anchors: 2}
}

func TestAnInterimHoldIsSettledWithItsLinkAndEndsWithItsOpen(t *testing.T) {
	p, ctx := newPair(t), t.Context()
	head := p.parent()
	open := p.forking(p.template(head))
	p.record(0)
	loseLinksHold := p.remember(0)
	open.Request.Ticket = p.ticket()
	open.Request.EarlyHold = true
	interim := must(p.shards[1].Sandboxes().OpenNewSandbox(ctx, open))
	progress := interim.Hold.GetSettlement().GetProgress()
	if interim.Opened != nil || interim.Hold.Layer != head || len(progress) != 2 || progress[1].Awaits == 0 {
		t.Fatalf("the early answer is %v", interim)
	}

	loseLinksHold()
	must(p.shards[1].GetHold(ctx, &api.GetHoldRequest{Hold: interim.Hold.Id, Durable: true}))
	if holds := p.state(0).Counts.Holds; holds != 1 {
		t.Errorf("the hold is settled, and the template's shard has %d holds", holds)
	}

	open.Request.EarlyHold = false
	opened := must(p.shards[1].Sandboxes().OpenNewSandbox(ctx, open))
	if holds := p.state(1).Counts.Holds; holds != 1 || opened.Hold.Id == interim.Hold.Id {
		t.Errorf("the open has %v, and its shard %d holds", opened.Hold, holds)
	}
}

func TestOnlyAPopularTemplatesLinkLingers(t *testing.T) {
	p, ctx := newPair(t), t.Context()
	head := p.parent()
	template, own := p.template(head), p.shards[1]
	linkOutlastsCollection := func() bool {
		view := own.Arbiter.Committed()
		due, _ := view.IdleLinksDue(0, 10, p.Wall().UnixMilli())
		p.do(1, func(tx *catalog.Tx) { tx.EndLingering(due) })
		proposals := view.Proposals(schema.From(0), 1000)
		p.do(1, func(tx *catalog.Tx) { tx.Condemn(proposals) })
		leaves := view.Mark(0, 1000).Leaves
		p.do(1, func(tx *catalog.Tx) { tx.Propose(leaves) })
		proposals = view.Proposals(schema.From(0), 1000)
		p.do(1, func(tx *catalog.Tx) { tx.Condemn(proposals) })
		_, found := view.LinkTo(must(ids.ParseLayer(head)))
		return found
	}
	live := func() {
		opened := must(own.Sandboxes().OpenNewSandbox(ctx, p.forking(template)))
		p.do(1, func(tx *catalog.Tx) {
			box, _ := tx.Sandbox(must(ids.ParseSandbox(opened.Opened.Id)).Serial)
			tx.DropBase(&box)
			tx.PutRow(schema.SandboxKey(box.ID.Serial), &box)
		})
		must(own.Release(ctx, &api.ReleaseRequest{Hold: opened.Hold.Id}))
	}
	live()
	if linkOutlastsCollection() {
		t.Error("the link of a single fork lingers")
	}
	for range 8 {
		live()
	}
	if !linkOutlastsCollection() {
		t.Error("the link of a popular template has gone at once")
	}
	isUsed := func() bool {
		return slices.Contains(must(p.shards[0].Links().ListUsedTemplates(ctx, nil)).Heads, must(ids.ParseLayer(head)).Serial)
	}
	p.elapsed += 25 * time.Second
	link, _ := own.Arbiter.Committed().LinkTo(must(ids.ParseLayer(head)))
	p.do(1, func(tx *catalog.Tx) { tx.LingerOn(link.ID.Serial, tx.Env.Now) })
	if !isUsed() || !linkOutlastsCollection() {
		t.Error("the link of a template that is in use does not linger on")
	}
	p.elapsed += time.Minute
	if isUsed() || linkOutlastsCollection() || own.Arbiter.Committed().HasIdleLinks() {
		t.Error("the link lingers for ever")
	}
}
