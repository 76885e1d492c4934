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
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	tidyEvery = time.Second
	tidyPage  = 200
	// A pointer that outlives its sandbox costs only a row, so the anchors are in no hurry.
	pointerPage, pointerPagesEvery = 500, 5 * time.Second
)

// SandboxTasks returns the background work for sandboxes. The function now returns a time that several nodes' clocks have reached.
func (sb Sandboxes) SandboxTasks(now func(context.Context) (int64, error), tokenWindow time.Duration) []task.Task {
	var due sandbox.Due
	var pointer string
	return []task.Task{
		{Name: "expire and purge sandboxes", Step: func(ctx context.Context) (_ time.Duration, err error) {
			due, err = sb.tidySandboxes(ctx, due, now, tokenWindow)
			if due == (sandbox.Due{}) {
				return task.Idle(ctx, tidyEvery), err
			}
			return 0, err
		}},
		{Name: "drop abandoned intents of checkpoints", Step: joiningOf(sb.s).dropAbandonedIntents},
		{Name: "drop the pointers to deleted sandboxes", Step: func(ctx context.Context) (_ time.Duration, err error) {
			pointer, err = sb.dropPointers(ctx, pointer)
			if pointer == "" {
				return task.Idle(ctx, pointerPagesEvery), err
			}
			return pointerPagesEvery, err
		}},
	}
}

// tidySandboxes deals with a page of the sandboxes that are due. It returns where to go on, which is zero at the end.
func (sb Sandboxes) tidySandboxes(ctx context.Context, after sandbox.Due, clocks func(context.Context) (int64, error), tokenWindow time.Duration) (sandbox.Due, error) {
	view := sb.s.Arbiter.Committed()
	state := view.State()
	page := sandbox.ListDue(view.View, after, state.Reached(tokenWindow.Milliseconds()), tidyPage)
	if len(page) == 0 || expiry.MayRetain(&state) != nil {
		return sandbox.Due{}, view.Err()
	}
	// This only saves decisions, which would check it too.
	due := slices.DeleteFunc(slices.Clone(page), func(due sandbox.Due) bool {
		box, _ := view.Sandbox(due.Serial)
		return sandbox.HasWriter(view.View, box)
	})
	if len(due) == 0 {
		return page[len(page)-1], nil
	}
	now, err := clocks(ctx)
	for err == nil && len(due) > 0 {
		var done int
		done, err = arbiter.Decide(ctx, sb.s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (int, error) { return sandbox.TidyAll(tx, due, now) })
		if err == nil {
			due = due[done:]
		}
	}
	if err != nil {
		return due[0], err // The next pass comes back to it.
	}
	return page[len(page)-1], nil
}

// dropPointers asks about a page of this anchor's pointers, and drops those that lead to no sandbox. It returns where to go on.
func (sb Sandboxes) dropPointers(ctx context.Context, after string) (next string, failure error) {
	view := sb.s.Arbiter.Committed()
	old, next := sandbox.OldPointers(view.View, view.State().Horizon, after, pointerPage)
	for _, shard := range slices.Sorted(maps.Keys(old)) {
		vacant, err := sb.s.Peers.FindVacantNames(ctx, &api.FindVacantNamesRequest{Shard: uint32(shard), Names: old[shard]})
		if len(vacant.GetNames()) > 0 {
			err = sb.s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
				for _, text := range vacant.Names {
					name, _ := ids.ParseSandboxName(text) // it is from a pointer's key
					sandbox.DropPointer(tx, name, shard, vacant.HorizonUnixMs)
				}
			})
		}
		failure = cmp.Or(failure, err)
	}
	return next, cmp.Or(view.Err(), failure)
}

// FindVacantNames tells an anchor which of its pointers lead to no sandbox. It is a decision, so that the horizon is from the same moment.
func (sb Sandboxes) FindVacantNames(ctx context.Context, req *api.FindVacantNamesRequest) (*api.FindVacantNamesResponse, error) {
	f := newForm("vacant")
	if len(req.Names) > pointerPage {
		f.reject("names", "use at most %d", pointerPage)
	}
	var likely []ids.SandboxName
	view := sb.s.Arbiter.Committed()
	for _, text := range req.Names {
		if name := field(f, "names", text, ids.ParseSandboxName); f.err == nil && sandbox.IsVacant(view.View, name) {
			likely = append(likely, name)
		}
	}
	if f.err != nil {
		return nil, f.err
	}
	return decide(ctx, sb.s, func(tx *catalog.Tx) (*api.FindVacantNamesResponse, error) {
		reply := &api.FindVacantNamesResponse{HorizonUnixMs: tx.State.Horizon}
		for _, name := range likely {
			if sandbox.IsVacant(&tx.View, name) {
				tx.RestsOnItself() // The watermark does not cover the horizon, and a deposed group lacks the later sandboxes.
				reply.Names = append(reply.Names, name.String())
			}
		}
		return reply, nil
	})
}
