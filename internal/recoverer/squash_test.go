package recoverer

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// If a forced start loses the copies to which squashes have moved a name, the name goes back to the original, and keeps it.
func TestANameGoesBackFromALostCopy(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	original := p.publish(must(p.child("")))
	force := p.remember(1)
	p.name(original)
	for range 2 {
		token := p.token()
		must(p.shards[0].BeginChange(ctx, &api.BeginChangeRequest{Token: token, ToCopy: true}))
		must(p.shards[0].SetName(ctx, &api.SetNameRequest{Token: token, Name: "a:b", Snapshot: p.publish(must(p.child("")))}))
	}
	force()
	p.recoverShards()
	if got := must(p.shards[0].GetName(ctx, &api.GetNameRequest{Name: "a:b"})).Snapshot; got != original {
		t.Fatalf("the name points to %s, and not to %s", got, original)
	}
	_, err := p.shards[1].DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: original})
	if api.ReasonOf(shard.Explain(err)) != api.SnapshotNamed {
		t.Fatalf("deleting the named snapshot gave %v", err)
	}
}

// Shard 0 may ask about a named snapshot before its own shard's pass has revived it. It must not hear that it is gone.
func TestASnapshotThatWillBeRevivedKeepsItsName(t *testing.T) {
	p := newPair(t)
	original := must(ids.ParseSnapshot(p.publish(must(p.child("")))))
	p.do(1, func(tx *catalog.Tx) {
		tx.ReplaceSnapshot(original, ids.Snapshot{Serial: 1}, 0)
		r, _ := tx.Reserve(original.Serial)
		r.CopyLost = true
		tx.PutRow(schema.ReserveKey(original.Serial), &r)
	})
	reply := must(p.recoverers[1].Resync(t.Context(), &api.ResyncRequest{Named: []uint64{original.Serial}, Intent: 1}))
	if len(reply.Gone) > 0 {
		t.Fatal("the snapshot is reported as gone")
	}
}
