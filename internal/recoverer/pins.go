package recoverer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/ids"
)

// repeatPins repeats one page of the pins that this shard's links have made on another shard. That
// shard has started cold, and may have forgotten them (I15). If it has forgotten nothing, then
// nothing changes.
func (s *Shard) repeatPins(ctx context.Context, on ids.Shard, from []byte) (*api.RecoverShardResponse, error) {
	// A link whose token gets no hold is given a new token, and its pin must then be sent again.
	const attempts = 4
	var sent []catalog.LinkPin
	for range attempts {
		var page recovery.RepairPage
		reply, err := decide(ctx, s, func(tx *catalog.Tx) (*api.RecoverShardResponse, error) {
			page = recovery.LiveLinksTo(tx, on, from, s.Batch)
			reply := &api.RecoverShardResponse{Shards: uint32(tx.State.Shards), Next: page.Next}
			for _, pin := range page.Links {
				if recovery.ParentMissing(&tx.View, pin) {
					reply.Broken = append(reply.Broken, linkMessage(pin))
				}
			}
			return reply, nil
		})
		if err != nil {
			return nil, err
		}
		page.Links = slices.DeleteFunc(page.Links, func(pin catalog.LinkPin) bool { return slices.Contains(sent, pin) })
		// Links that were made during this call have only just been pinned. They are left out, so
		// that the loop ends.
		if sent != nil {
			page.Links = slices.DeleteFunc(page.Links, func(pin catalog.LinkPin) bool { return !hasParent(sent, pin.Parent) })
		}
		if len(page.Links) == 0 {
			return reply, nil
		}
		if err := s.resyncOne(ctx, on, page); err != nil {
			return nil, fmt.Errorf("repeating the pins of shard %d: %v", s.ID, err)
		}
		sent = append(sent, page.Links...)
	}
	return nil, errors.New("the links' new tokens get no holds; check the nodes' clocks")
}

// resyncOne is resync for a page whose links all have their parents on one shard. After a power
// cut, every shard asks for its page at the same moment. Those pages have no link in common, so
// they need not take turns.
func (s *Shard) resyncOne(ctx context.Context, on ids.Shard, page recovery.RepairPage) error {
	locked := s.repairing.TryRLock()
	if !locked {
		return errBusy
	}
	defer s.repairing.RUnlock()
	_, busy := s.resyncing.LoadOrStore(on, true)
	if busy {
		return errBusy
	}
	defer s.resyncing.Delete(on)
	return s.resync(ctx, page, 0)
}

func hasParent(pins []catalog.LinkPin, parent ids.Layer) bool {
	return slices.ContainsFunc(pins, func(pin catalog.LinkPin) bool { return pin.Parent == parent })
}
