package shard

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A shard commits each move of a writer with the decision that causes it, and keeps it until
// the shards that need to know have been told. See catalog/policy/abroad.go.

// ReportMoves records what another shard says about writers.
func (s *Shard) ReportMoves(ctx context.Context, req *api.ReportMovesRequest) (*api.ReportMovesResponse, error) {
	var moves []schema.Move
	for _, m := range req.Moves {
		moves = append(moves, schema.Move{Writer: parseWriter(m.Writer), From: layerOrZero(m.From), To: layerOrZero(m.To), Closed: m.ClosedUnixMs})
	}
	slices.SortFunc(moves, func(a, b schema.Move) int { return cmp.Compare(b.To.Serial, a.To.Serial) }) // endings come last
	view := s.Arbiter.Committed()
	for _, move := range moves {
		view.Writer(move.Writer) // prefetch the row, so that the arbiter does not wait for it
	}
	return &api.ReportMovesResponse{}, s.do(ctx, func(tx *catalog.Tx) {
		for _, move := range moves {
			policy.NoteMove(&tx.Tx, move)
		}
	})
}

// concerns reports whether a shard needs to know of a move. An ending concerns even its own shard, which may have got a copy since.
func concerns(move schema.Move, shard ids.Shard) bool {
	return move.To.Serial == 0 || move.From.Shard == shard
}

// sendMoves reports moves, with a time limit for each shard, and returns the shards that have not confirmed them.
func (s *Shard) sendMoves(ctx context.Context, limit time.Duration, moves []schema.Move) (missed []ids.Shard) {
	for other := range ids.Shard(s.Arbiter.Committed().State().Shards) {
		req := &api.ReportMovesRequest{Shard: uint32(other)}
		for _, move := range moves {
			if concerns(move, other) {
				req.Moves = append(req.Moves, formatMove(move))
			}
		}
		if len(req.Moves) == 0 {
			continue
		}
		if _, err := lookUp(ctx, limit, s.Peers.ReportMoves, req); err != nil {
			missed = append(missed, other)
		}
	}
	return missed
}

func formatMove(move schema.Move) *api.WriterMove {
	return &api.WriterMove{Writer: formatWriter(move.Writer), From: formatLayer(move.From), To: formatLayer(move.To), ClosedUnixMs: move.Closed}
}

// reportMoveOf tries to report the move that a publish has made, before its writer can release its hold on the shard that it has left.
func (s *Shard) reportMoveOf(ctx context.Context, published ids.Snapshot) {
	var move schema.Move
	if s.Arbiter.Committed().Get(schema.MoveKey(published.Serial), &move) {
		s.sendMoves(ctx, lossPatience, []schema.Move{move})
	}
}

// reportHiddenMoves must succeed before a listing counts as complete. It reports the writers that have moved here and have
// no snapshot here any more, since the listing does not show them, and the shards that they have left take them for closed.
func (s *Shard) reportHiddenMoves(ctx context.Context) error {
	view := s.Arbiter.Committed()
	var hidden []schema.Move
	for _, move := range view.UnreportedMoves(maxPage) {
		if writer, _ := view.Writer(move.Writer); move.To.Serial != 0 && writer.Snapshots == 0 {
			hidden = append(hidden, move)
		}
	}
	if missed := s.sendMoves(ctx, lookUpTimeout, hidden); len(missed) > 0 {
		return api.Errorf(api.Unavailable, "shard %d must first tell shard %d where a volume has gone, and cannot reach it", s.ID, missed[0])
	}
	return view.Err()
}

// MoveReports returns the task that reports moves, and then forgets them.
func (s *Shard) MoveReports() task.Task {
	return task.Task{Name: "report writers' moves", Step: func(ctx context.Context) (time.Duration, error) {
		view := s.Arbiter.Committed()
		moves := view.UnreportedMoves(maxPage)
		missed := s.sendMoves(ctx, lookUpTimeout, slices.Collect(maps.Values(moves)))
		maps.DeleteFunc(moves, func(_ uint64, move schema.Move) bool {
			return slices.ContainsFunc(missed, func(shard ids.Shard) bool { return concerns(move, shard) })
		})
		if len(moves) == 0 {
			return time.Second, view.Err()
		}
		err := s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
			for _, serial := range slices.Sorted(maps.Keys(moves)) {
				policy.ForgetMove(&tx.Tx, serial)
			}
		})
		if len(moves) == maxPage {
			return 0, cmp.Or(view.Err(), err)
		}
		return time.Second, cmp.Or(view.Err(), err)
	}}
}
