package shard_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestADeletionOutlastsTheLeasesOfItsOwnLeaderAndOfTheLast(t *testing.T) {
	for _, failsOver := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, ctx := newPair(t), t.Context()
			p.leases = true
			for id, rows := range p.rows {
				p.start(id, rows)
			}
			time.Sleep(time.Second)
			hot, cold := p.template(p.parent()), p.template(p.parent())
			pin := func() error {
				token := must(ids.ParseToken(p.token())).For(1).String()
				_, err := p.shards[1].Pin(ctx, &api.PinRequest{Token: token, Holder: p.holder, Target: &api.PinRequest_Snapshot{Snapshot: hot}})
				return err
			}
			remove := func(id string) (took time.Duration) {
				began := time.Now()
				must(p.shards[0].Run(ctx, p.shards[0].NewCall(&api.DeleteSnapshotRequest{Snapshot: id})))
				return time.Since(began)
			}
			for range 10 {
				must(0, pin())
			}
			if failsOver {
				p.start(0, p.rows[0])
			}
			if took := remove(cold); took > 100*time.Millisecond || p.shards[1].Borrower.Find(hot) == nil {
				t.Fatalf("a snapshot that was never lent took %v to delete, or the other has no lease", took)
			}
			remove(hot)
			if err := pin(); !errors.Is(err, schema.SnapshotDeleted) {
				t.Errorf("a pin after the deletion got %v", err)
			}
		})
	}
}
