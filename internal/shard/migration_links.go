package shard

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/migrate"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A linkCheck is the migration's pass over the holds of other shards' links. See migrate/links.go.
type linkCheck struct {
	core
	after     uint64 // the serial of the last hold that it has looked at
	unsettled bool   // some hold needs another pass
}

func (c *linkCheck) step(ctx context.Context) (time.Duration, error) {
	const restBetweenPasses = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	view := c.Arbiter.Committed()
	holds := view.Holds(schema.LinkHolder, c.after, 1)
	switch {
	case view.Err() != nil:
		return 0, view.Err()
	case len(holds) == 0 && c.unsettled:
		c.after, c.unsettled = 0, false
		return restBetweenPasses, nil
	case len(holds) == 0:
		return 0, c.Arbiter.Do(ctx, arbiter.Background, migrate.NoteLinksChecked)
	}
	settled, err := c.settle(ctx, holds[0])
	if err != nil {
		return 0, err
	}
	c.after = holds[0].ID.Serial
	c.unsettled = c.unsettled || !settled
	return 0, nil
}

func (c *linkCheck) settle(ctx context.Context, hold schema.Hold) (settled bool, _ error) {
	reply, err := c.Peers.FindLink(ctx, &api.FindLinkRequest{Shard: uint32(hold.Token.Shard()), Parent: hold.Layer.String(), Token: hold.Token.String()})
	if !reply.GetSure() {
		return false, err
	}
	var present ids.Token
	if reply.Token != "" {
		present, err = ids.ParseLinkToken(reply.Token)
		if err != nil {
			return false, err
		}
	}
	return decideInBackground(ctx, c.core, func(tx *catalog.Tx) (bool, error) { return migrate.EndLeftoverHold(tx, hold, present), nil })
}

// FindLink says what has become of one of this shard's links. The answer can end a hold, so like any it waits for the bucket (I15).
func (s Migrations) FindLink(ctx context.Context, req *api.FindLinkRequest) (*api.FindLinkResponse, error) {
	parent, err := ids.ParseLayer(req.Parent)
	if err != nil {
		return nil, api.Errorf(api.InvalidArgument, "parent: %v", err)
	}
	token, err := ids.ParseLinkToken(req.Token)
	if err != nil {
		return nil, api.Errorf(api.InvalidArgument, "token: %v", err)
	}
	return decideInBackground(ctx, s, func(tx *catalog.Tx) (*api.FindLinkResponse, error) {
		present, sure := migrate.PresentToken(tx, catalog.LinkPin{Parent: parent, Token: token})
		reply := &api.FindLinkResponse{Sure: sure}
		if present != (ids.Token{}) {
			reply.Token = present.String()
		}
		if sure && present != token {
			tx.RestsOnItself() // No copy of the shard can then give this answer.
		}
		return reply, nil
	})
}
