package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Names live on shard 0, so an undeleted snapshot gets them back in three steps, which its own shard drives:
//
//  1. The undeletion records each name with a token. Retention spares the snapshot while that record lasts.
//  2. Shard 0 sets each name that is free. The token keeps a duplicate from setting one that has been removed since (I8).
//  3. The record ends.

// finalForAName are the outcomes after which a name is no longer owed.
var finalForAName = []api.Reason{"", api.NameMoved, api.QuotaExceeded, api.SnapshotDeleted, api.NotFound}

// GiveNameBack takes step 2. It runs on shard 0.
func (s *Shard) GiveNameBack(ctx context.Context, req *api.SetNameRequest) (*api.SetNameResponse, error) {
	if _, err := s.BeginChange(ctx, &api.BeginChangeRequest{Token: req.Token, IgnoreDate: true}); err != nil {
		return nil, err
	}
	return s.SetName(ctx, req)
}

// finishRenaming takes the steps after the first. It may run several times at once.
func (s *Shard) finishRenaming(ctx context.Context, id ids.Snapshot) error {
	owed, err := decide(ctx, s, func(tx *catalog.Tx) ([]schema.OwedName, error) { // The record must be safe before it has an effect (I15).
		return tx.OwedNames(id.Serial), nil
	})
	if err != nil || len(owed) == 0 {
		return err
	}
	var needNewTokens []string
	var refusal error
	for _, n := range owed {
		_, err := s.Peers.GiveNameBack(ctx, &api.SetNameRequest{Token: n.Token.String(), Name: n.Name, Snapshot: id.String(), Expected: new("")})
		if slices.Contains(finalForAName, api.ReasonOf(err)) || api.Overtaken.In(err) {
			continue
		}
		refusal = fmt.Errorf("the snapshot is back, and will be called %s once shard 0 agrees: %v", n.Name, err)
		if api.ReasonOf(err).Retryable() {
			return refusal
		}
		needNewTokens = append(needNewTokens, n.Name)
	}
	err = s.do(ctx, func(tx *catalog.Tx) {
		if slices.Equal(tx.OwedNames(id.Serial), owed) {
			tx.OweNames(id.Serial, needNewTokens)
		}
	})
	return cmp.Or(err, refusal)
}

// DriveRenamings is the step of a task that finishes the undeletions whose requests have stopped half way.
func (s *Shard) DriveRenamings(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	for _, serial := range catalog.AwaitingNames(view.View, maxPage) {
		asking, cancel := context.WithTimeout(ctx, 2*verifyTimeout)
		err := s.finishRenaming(asking, ids.Snapshot{Shard: s.ID, Serial: serial})
		cancel()
		if err != nil {
			return time.Second, err
		}
	}
	return task.Idle(ctx, time.Second), view.Err()
}
