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
	moves := parseMoves(req.Moves)
	slices.SortStableFunc(moves, func(a, b schema.Move) int { return cmp.Compare(b.To.Serial, a.To.Serial) }) // endings come last
	view := s.Arbiter.Committed()
	overtaken := false // an ending has come before a third shard's report that its writer has left this one
	for _, move := range moves {
		writer, _ := view.Writer(move.Writer) // that also prefetches the row, so that the arbiter does not wait for it
		overtaken = overtaken || move.To.Serial == 0 && writer.Closing
	}
	if overtaken {
		_ = s.finishClosings(ctx) // if that fails, a later listing takes the writer to have closed just then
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
	view := s.Arbiter.Committed()
	for i, move := range moves {
		moves[i] = policy.WithEndedSuccessors(view.View, move)
	}
	for other := range ids.Shard(view.State().Shards) {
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

// inOrder sorts moves by the serials in their keys.
func inOrder(bySerial map[uint64]schema.Move) (moves []schema.Move) {
	for _, serial := range slices.Sorted(maps.Keys(bySerial)) {
		moves = append(moves, bySerial[serial])
	}
	return moves
}

func formatMove(move schema.Move) *api.WriterMove {
	return &api.WriterMove{
		Writer: formatWriter(move.Writer), From: formatLayer(move.From), To: formatLayer(move.To), Holder: move.Holder,
		ClosedUnixMs: move.Closed, Successors: formatWriters(move.Successors),
	}
}

func parseMoves(all []*api.WriterMove) (moves []schema.Move) {
	for _, m := range all {
		moves = append(moves, schema.Move{
			Writer: parseWriter(m.Writer), From: layerOrZero(m.From), To: layerOrZero(m.To), Holder: m.Holder,
			Closed: m.ClosedUnixMs, Successors: parseWriters(m.Successors),
		})
	}
	return moves
}

// reportMoveOf tries to report the move that a publish has made, before its writer can release its hold on the shard that it has left.
func (s *Shard) reportMoveOf(ctx context.Context, published ids.Snapshot) {
	var move schema.Move
	if s.Arbiter.Committed().Get(schema.MoveKey(published.Serial), &move) {
		s.sendMoves(ctx, lossPatience, []schema.Move{move})
	}
}

// ListMoves returns the moves to this shard of which another may not have been told.
func (s *Shard) ListMoves(ctx context.Context, req *api.ListMovesRequest) (*api.ListMovesResponse, error) {
	return look(ctx, s, func(view catalog.Committed) (*api.ListMovesResponse, error) {
		unreported := view.UnreportedMoves(maxPage)
		if len(unreported) == maxPage {
			return nil, api.Errorf(api.Unavailable, "shard %d has many moves of writers to report first", s.ID)
		}
		reply := &api.ListMovesResponse{NotResumed: view.State().Recovery.NotResumed()}
		reply.ResumedUnixMs = policy.LastResume(view.View) // second, since the resume may come between the reads
		for _, move := range inOrder(unreported) {
			if move.To.Serial != 0 && move.From.Shard == ids.Shard(req.From) {
				reply.Moves = append(reply.Moves, formatMove(move))
			}
		}
		// A publish that follows nothing, and has no ancestor there, does not show where its writer has come from.
		for _, move := range parseMoves(req.Released) {
			if writer, _ := view.Writer(move.Writer); view.WasLastHere(writer) && view.IsOpen(writer) {
				move.To = writer.Head
				reply.Moves = append(reply.Moves, formatMove(move))
			}
		}
		return reply, view.State().Recovery.Answering()
	})
}

// finishClosings asks all other shards whether the writers that have released their holds here have gone on.
// While any shard has yet to be resumed, it only notes the moves.
func (s *Shard) finishClosings(ctx context.Context) error {
	for {
		view := s.Arbiter.Committed()
		closings := view.Closings(maxPage)
		if len(closings) == 0 {
			return view.Err()
		}
		others, err := s.collectMoves(ctx, closings)
		if err != nil {
			return err
		}
		if others.NotResumed || view.State().Recovery.NotResumed() {
			closings = nil
		}
		moves := parseMoves(others.Moves)
		if len(moves) == 0 && len(closings) == 0 {
			return view.Err()
		}
		err = s.do(ctx, func(tx *catalog.Tx) {
			for _, move := range moves {
				policy.NoteMove(&tx.Tx, move)
			}
			for _, closing := range closings {
				policy.FinishClosing(&tx.Tx, closing, others.ResumedUnixMs)
			}
		})
		if err != nil || len(closings) < maxPage {
			return err
		}
	}
}

// collectMoves returns the answers of all other shards as one.
func (s *Shard) collectMoves(ctx context.Context, closings []schema.Closing) (*api.ListMovesResponse, error) {
	all := &api.ListMovesResponse{}
	view := s.Arbiter.Committed()
	var released []*api.WriterMove
	for _, closing := range closings {
		view.Writer(closing.Writer) // prefetch the row, so that the arbiter does not wait for it
		released = append(released, formatMove(schema.Move{Writer: closing.Writer, From: closing.Head}))
	}
	for other := range ids.Shard(view.State().Shards) {
		if other == s.ID {
			continue
		}
		reply, err := lookUp(ctx, lookUpTimeout, s.Peers.ListMoves, &api.ListMovesRequest{Shard: uint32(other), From: uint32(s.ID), Released: released})
		if err != nil {
			return nil, err
		}
		all.Moves = append(all.Moves, reply.Moves...)
		all.NotResumed = all.NotResumed || reply.NotResumed
		all.ResumedUnixMs = max(all.ResumedUnixMs, reply.ResumedUnixMs)
	}
	return all, nil
}

// MoveReports returns the task that finishes closings, reports moves, and then forgets them.
func (s *Shard) MoveReports() task.Task {
	return task.Task{Name: "report writers' moves", Step: func(ctx context.Context) (time.Duration, error) {
		_ = s.finishClosings(ctx) // it fails while any shard is down, and the next step tries again
		for {
			if more, err := s.reportSomeMoves(ctx); err != nil || !more {
				return time.Second, err
			}
		}
	}}
}

// reportSomeMoves reports a page of moves. There may be more if that was full, or if successors have lost their predecessor.
func (s *Shard) reportSomeMoves(ctx context.Context) (more bool, _ error) {
	view := s.Arbiter.Committed()
	moves := view.UnreportedMoves(maxPage)
	missed := s.sendMoves(ctx, lookUpTimeout, inOrder(moves))
	maps.DeleteFunc(moves, func(_ uint64, move schema.Move) bool {
		return slices.ContainsFunc(missed, func(shard ids.Shard) bool { return concerns(move, shard) })
	})
	if len(moves) == 0 {
		return false, view.Err()
	}
	err := s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
		for _, serial := range slices.Sorted(maps.Keys(moves)) {
			policy.ForgetMove(&tx.Tx, serial)
		}
	})
	hasSuccessors := func(move schema.Move) bool { return len(move.Successors) > 0 }
	return len(moves) == maxPage || slices.ContainsFunc(inOrder(moves), hasSuccessors), cmp.Or(view.Err(), err)
}
