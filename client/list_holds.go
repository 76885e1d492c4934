package client

import (
	"context"
	"iter"

	"github.com/tidemark/tidemark/api"
)

// Holds lists the holder's active holds, on all shards. HoldPages also says whether the listing is certain.
func (h *Host) Holds(ctx context.Context) iter.Seq2[*api.Hold, error] {
	return pages(func(token string) ([]*api.Hold, string, error) {
		page, err := h.pageOfHolds(ctx, token)
		return page.GetHolds(), page.GetNextPageToken(), err
	})
}

// HoldPages is Holds a page at a time. A page names the shards on which a holder with a ticket may have holds to restore.
func (h *Host) HoldPages(ctx context.Context) iter.Seq2[*api.ListHoldsResponse, error] {
	return pages(func(token string) ([]*api.ListHoldsResponse, string, error) {
		page, err := h.pageOfHolds(ctx, token)
		if err != nil {
			return nil, "", err
		}
		return []*api.ListHoldsResponse{page}, page.NextPageToken, nil
	})
}

func (h *Host) pageOfHolds(ctx context.Context, token string) (*api.ListHoldsResponse, error) {
	return h.c.rpc.ListHolds(ctx, &api.ListHoldsRequest{Holder: h.id, PageSize: pageSize, PageToken: token})
}
