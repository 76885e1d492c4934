package server

import (
	"context"

	"github.com/tidemark/tidemark/api"
)

// These calls are about which history owns the bucket, and what it has lost.

func (c calls) GetOwnership(ctx context.Context, req *api.GetOwnershipRequest) (*api.Ownership, error) {
	return via(func(l *Local, ctx context.Context, req *api.GetOwnershipRequest) (*api.Ownership, error) {
		return l.Owner.GetOwnership(ctx, req)
	}, (*peer).GetOwnership).on(ctx, c, req.Shard, req)
}

func (c calls) WriteFinalRecord(ctx context.Context, req *api.WriteFinalRecordRequest) (*api.WriteFinalRecordResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.WriteFinalRecordRequest) (*api.WriteFinalRecordResponse, error) {
		return l.Owner.WriteFinalRecord(ctx, req)
	}, (*peer).WriteFinalRecord).on(ctx, c, req.Shard, req)
}

func (c calls) AcceptLoss(ctx context.Context, req *api.AcceptLossRequest) (*api.AcceptLossResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.AcceptLossRequest) (*api.AcceptLossResponse, error) {
		reply, err := l.Collector.AcceptLoss(ctx, req)
		if err != nil {
			return nil, err
		}
		return reply, l.AwaitRecord(ctx)
	}, (*peer).AcceptLoss).on(ctx, c, req.Shard, req)
}
