package shard_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

func (p *pair) RepeatRequests(ctx context.Context, req *api.RepeatRequestsRequest) (*api.RepeatRequestsResponse, error) {
	return p.shards[req.Shard].Jobs().RepeatRequests(ctx, req)
}

func (p *pair) RefuseHolder(ctx context.Context, req *api.RefuseHolderRequest) (*api.RefuseHolderResponse, error) {
	return p.shards[req.Shard].Fences().RefuseHolder(ctx, req)
}

func (p *pair) ReadHolders(ctx context.Context, req *api.ReadHoldersRequest) (*api.ReadHoldersResponse, error) {
	return p.shards[0].Jobs().ReadHolders(ctx, req)
}

// rememberBeforeUpgrade is remember for an earlier version, whose records did not name its last commits.
func (p *pair) rememberBeforeUpgrade(id int) (rollBackAndUpgrade func()) {
	rollBack := p.remember(id)
	return func() {
		rollBack()
		p.do(id, func(tx *catalog.Tx) { tx.NoteStop(schema.PausedByEarlierVersion) })
	}
}

func (p *pair) resumeWith(id int, req *api.ResumeCollectorRequest) error {
	req.PauseVersion = p.state(id).Pauses.Version
	_, err := p.shards[id].Jobs().ResumeCollector(p.t.Context(), req)
	return err
}

func (p *pair) wantSentToSalvage(id int) {
	p.t.Helper()
	for _, vouches := range []bool{true, false} {
		err := p.resumeWith(id, &api.ResumeCollectorRequest{UncleanStop: vouches})
		if api.ReasonOf(err) != api.InvalidArgument || !strings.Contains(err.Error(), "salvage --disk") {
			p.t.Errorf("the resume ended with %v", err)
		}
	}
}

func TestAMistakenResumeAfterAnUpgradeLosesNothingThatOtherShardsRelyOn(t *testing.T) {
	vouch := func(p *pair, id int) { must(0, p.resumeWith(id, &api.ResumeCollectorRequest{UncleanStop: true})) }
	loseLinks := func(p *pair, count int) {
		var parents []string
		for range count {
			parents = append(parents, p.parent())
		}
		upgrade := p.rememberBeforeUpgrade(0)
		for _, parent := range parents {
			p.publish(must(p.child(parent)))
		}
		upgrade()
	}
	loseFence := func(p *pair, id int) ids.Holder {
		holder := must(ids.ParseHolder(p.holder))
		upgrade := p.rememberBeforeUpgrade(id)
		p.do(0, func(tx *catalog.Tx) { tx.RecordFence(holder, "it is off") })
		p.do(1, func(tx *catalog.Tx) { tx.Refuse(holder.Number) })
		upgrade()
		return holder
	}
	t.Run("Link", func(t *testing.T) {
		p := newPair(t)
		loseLinks(p, 3)
		vouch(p, 0)
		if doomed := p.collect(); doomed != 0 {
			t.Errorf("%d parents of snapshots are doomed", doomed)
		}
	})
	t.Run("ExpiredLink", func(t *testing.T) {
		p := newPair(t)
		loseLinks(p, 1)
		p.elapsed += 5 * time.Hour
		p.do(0, (*catalog.Tx).AdvanceHorizon)
		p.wantSentToSalvage(0)
	})
	t.Run("Name", func(t *testing.T) {
		p := newPair(t)
		snapshot := p.publish(must(p.child("")))
		upgrade := p.rememberBeforeUpgrade(1)
		p.name(snapshot)
		upgrade()
		vouch(p, 1)
		_, err := p.shards[1].Deletions().DeleteSnapshot(t.Context(), &api.DeleteSnapshotRequest{Snapshot: snapshot})
		if api.ReasonOf(shard.Explain(err)) != api.SnapshotNamed {
			t.Errorf("deleting a named snapshot ended with %v", err)
		}
	})
	t.Run("NamedSnapshot", func(t *testing.T) {
		p := newPair(t)
		upgrade := p.rememberBeforeUpgrade(1)
		p.name(p.publish(must(p.child(""))))
		upgrade()
		p.wantSentToSalvage(1)
	})
	t.Run("PagesOfFences", func(t *testing.T) {
		const more = 600
		p := newPair(t)
		holder := loseFence(p, 1)
		p.do(0, func(tx *catalog.Tx) {
			for i := range uint32(more) {
				tx.Refuse(holder.Number + 1 + i)
			}
		})
		vouch(p, 1)
		if fences := p.shards[1].Arbiter.Committed().Count(schema.Table(schema.TableFenced), 2*more); fences != more+1 {
			t.Errorf("the shard has %d of %d fences", fences, more+1)
		}
	})
	t.Run("FenceOnShard0", func(t *testing.T) {
		p := newPair(t)
		loseFence(p, 0)
		p.wantSentToSalvage(0)
	})
}
