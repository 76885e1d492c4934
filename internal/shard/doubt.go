package shard

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// doubtInterval is how often a shard in doubt asks whether every ticket has answered.
const doubtInterval = time.Second

// DoubtTasks returns the background tasks that end a doubt and clean up after it. Each step handles up to batch items.
func (s Doubt) DoubtTasks(batch int) []task.Task {
	return []task.Task{
		{Name: "end the doubt", Step: func(ctx context.Context) (time.Duration, error) { return s.endDoubt(ctx, batch) }},
		{Name: "tidy up after doubts", Step: func(ctx context.Context) (time.Duration, error) { return s.tidyAfterDoubt(ctx, batch) }},
	}
}

// endDoubt takes the steps that need other shards.
func (s Doubt) endDoubt(ctx context.Context, batch int) (time.Duration, error) {
	view := s.Arbiter.Committed()
	state := view.State()
	switch {
	case view.Err() != nil, state.Serving() != nil, state.Drop.UnderWay:
	case state.InDoubt(), state.MayLackHolds():
		_, err := s.callRoll(ctx)
		return doubtInterval, err
	case state.Doubt.Unvoided != 0:
		return 0, s.voidLostLinks(ctx, batch)
	default:
		return task.Idle(ctx, doubtInterval), nil
	}
	return doubtInterval, view.Err()
}

// callRoll asks shard 0 who has yet to answer for this shard's group, and ends any doubt if nobody has.
func (s Doubt) callRoll(ctx context.Context) (*api.ReportDoubtResponse, error) {
	report, err := decideInBackground(ctx, s, early(func(tx *catalog.Tx) (*api.ReportDoubtRequest, error) {
		if tx.State.Serials.Inherited { // The rows still name the last group, for which all may have answered.
			return nil, schema.ErrNoBlock
		}
		if tx.State.Drop.UnderWay { // A holder could answer before its hold has ended.
			return nil, schema.ErrDropping
		}
		return &api.ReportDoubtRequest{Shard: uint32(s.ID), Group: tx.State.Doubt.Group, WentBack: tx.State.MayLackHolds(), Drop: tx.State.Drop.Version}, nil
	}))
	if err != nil {
		return nil, err
	}
	verdict, err := s.Peers.ReportDoubt(ctx, report)
	if err != nil {
		return nil, err
	}
	s.rollCall.Store(verdict)
	if !verdict.AllAnswered {
		return verdict, nil
	}
	return verdict, s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) { doubt.End(tx, report.Group) })
}

// allHoldsChecked returns a retryable error until every ticket has answered for a shard that has gone back in time.
func (s Doubt) allHoldsChecked(ctx context.Context) error {
	verdict, err := s.callRoll(ctx)
	if err != nil || verdict.AllAnswered {
		return err
	}
	return api.Errorf(api.Unavailable, "deletion could destroy volumes, and waits at least for %s; save the volumes that tidemark agent status names there, "+
		"bring silent hosts back, fence the holders that can run no VM any more, or give their volumes up with gc resume --abandon-volumes", strings.Join(verdict.Silent, ", "))
}

// voidLostLinks tells every shard of the next gaps. That message waits until the end of the doubt is shipped (L4).
func (s Doubt) voidLostLinks(ctx context.Context, batch int) error {
	gaps, err := decideInBackground(ctx, s, func(tx *catalog.Tx) ([]schema.Gap, error) { return doubt.UnvoidedGaps(tx, batch), nil })
	if len(gaps) == 0 {
		return err
	}
	count, err := s.Peers.CountShards(ctx, &api.CountShardsRequest{})
	if err != nil {
		return err
	}
	var told []*api.Gap
	for _, gap := range gaps {
		told = append(told, &api.Gap{From: gap.From, To: gap.To})
	}
	errs := make([]error, count.Shards)
	var calls []func()
	for shard := range count.Shards {
		if shard != uint32(s.ID) {
			calls = append(calls, func() {
				_, errs[shard] = s.Peers.VoidLinks(ctx, &api.VoidLinksRequest{Shard: shard, OfShard: uint32(s.ID), Gaps: told})
			})
		}
	}
	s.SideBySide.Run(calls)
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) { doubt.NoteVoided(tx, gaps[len(gaps)-1]) })
}

// VoidLinks ends the holds of the links that another shard has lost.
func (s Doubt) VoidLinks(ctx context.Context, req *api.VoidLinksRequest) (*api.VoidLinksResponse, error) {
	if err := checkListable(req.OfShard); err != nil {
		return nil, err
	}
	if len(req.Gaps) > maxPage {
		return nil, api.Errorf(api.InvalidArgument, "gaps: give at most %d", maxPage)
	}
	var gaps []schema.Gap
	for _, gap := range req.Gaps {
		gaps = append(gaps, schema.Gap{From: gap.From, To: gap.To})
	}
	return decideInBackground(ctx, s, func(tx *catalog.Tx) (*api.VoidLinksResponse, error) {
		doubt.Void(tx, ids.Shard(req.OfShard), gaps)
		return &api.VoidLinksResponse{}, nil
	})
}

// tidyAfterDoubt takes the steps that need no other shard.
func (s Doubt) tidyAfterDoubt(ctx context.Context, batch int) (time.Duration, error) {
	view := s.Arbiter.Committed()
	state := view.State()
	var step func(*catalog.Tx)
	switch {
	case doubt.NeedsTidying(view.View, &state):
		step = func(tx *catalog.Tx) { doubt.Tidy(tx, batch) }
	case state.Doubt.VoidFrom != 0:
		step = func(tx *catalog.Tx) { doubt.ReleaseVoid(tx, batch) }
	default:
		return task.Idle(ctx, doubtInterval), view.Err()
	}
	return 0, s.Arbiter.Do(ctx, arbiter.Background, step)
}

// DoubtProblems says what a shard in doubt waits for.
func (s Doubt) DoubtProblems(state *schema.State) (problems []*api.Problem) {
	if !state.InDoubt() {
		return nil
	}
	const what = "it may have lost holds in an unclean stop, and deletes no layer from before that until "
	if verdict := s.rollCall.Load(); verdict == nil {
		problems = append(problems, &api.Problem{Kind: "doubt", What: what + "shard 0 has called the roll", Advice: "if this lasts, bring shard 0 back"})
	} else if !verdict.AllAnswered {
		problems = append(problems, &api.Problem{
			Kind:   "doubt",
			What:   what + "every ticket has answered; it waits at least for " + strings.Join(verdict.Silent, ", "),
			Advice: "bring those hosts back, or fence the holders that can run no VM any more",
		})
	}
	if state.Doubt.NeedsOperator {
		problems = append(problems, &api.Problem{
			Kind:   "doubt_needs_operator",
			What:   what + "an operator vouches for the callers that have no ticket",
			Advice: "if disks were lost or rolled back, let those callers renew their holds first; then run tidemark gc resume --unclean-stop",
		})
	}
	return problems
}
