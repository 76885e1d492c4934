package shard

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Each page costs two commits, so a listing of millions needs longer pages than maxPage. Such a page still ends at about longPageBytes.
const longPage, longPageBytes = 5000, 1 << 20

// SnapshotPageSize is PageSize for a listing of snapshots. A caller that shares the shards with others gets no long pages.
func SnapshotPageSize(req *api.ListSnapshotsRequest, share string) (int, error) {
	mayBeLong := share == "" && !req.GetTrashed()
	if mayBeLong && req.GetPageSize() > maxPage {
		return min(int(req.PageSize), longPage), nil
	}
	return PageSize(req.GetPageSize())
}

// shorten cuts a long page that has too many bytes.
func shorten(page *api.ListSnapshotsResponse) {
	if len(page.Snapshots) <= maxPage {
		return
	}
	bytes := 0
	for i, listed := range page.Snapshots {
		bytes += proto.Size(listed)
		if i >= maxPage && bytes > longPageBytes {
			page.Snapshots = page.Snapshots[:i]
			page.NextPageToken = page.Snapshots[i-1].Id
			return
		}
	}
}

// A pageFinder returns a page of snapshots, and the token of the next.
type pageFinder func(*schema.View, names.Query) (page []schema.Snapshot, token string)

func (s Listings) findPage(v *schema.View, query names.Query) (page []schema.Snapshot, token string) {
	page, next := names.FindSnapshots(v, query)
	if next == 0 {
		return page, ""
	}
	return page, ids.Snapshot{Shard: s.ID, Serial: next}.String()
}

// ListShardSnapshots lists a namespace's snapshots on this shard. A page is
// too many reads for a decision, so it is read after an empty commit.
func (s Listings) ListShardSnapshots(ctx context.Context, shardReq *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	f := newForm("list")
	req := shardReq.Request
	query := names.Query{
		Namespace: f.namespace(req.GetNamespace()),
		Labels:    f.labels(req.GetLabels()),
		Limit:     f.pageSize(req.GetPageSize()),
	}
	find := s.findPage
	if shardReq.Among != nil {
		find = f.choice(s.ID, shardReq.Among, req.GetPageToken()).page
	} else {
		query.After = optional(f, "page_token", req.GetPageToken(), ids.ParseSnapshot).Serial
		query.Limit, _ = SnapshotPageSize(req, shardReq.Share) // The form has any error.
	}
	f.needsNoWriters(req)
	if f.err != nil {
		return nil, f.err
	}
	s.replacements.beforeShowing(ids.Snapshot{}, query.Namespace, s.admission.readersWait)
	read := func(view catalog.Committed) (*api.ListSnapshotsResponse, error) {
		var page *api.ListSnapshotsResponse
		var readErr error
		waitErr := s.admission.listInTurn(ctx, shardReq.Share, func() { page, readErr = s.snapshotsReply(view, find, query, shardReq) })
		return page, cmp.Or(waitErr, readErr)
	}
	var grace catalog.Grace // Only a decision knows it.
	page, err := lookAnd(ctx, s, read, func(tx *catalog.Tx) { grace = tx.Grace() })
	if err != nil {
		return nil, err
	}
	for _, listed := range page.Snapshots {
		listed.Spared = catalog.ShownLifespan(listed).Spared(grace)
	}
	return page, nil
}

func (s Listings) snapshotsReply(view catalog.Committed, find pageFinder, query names.Query, shardReq *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	req := shardReq.Request
	if req.GetTrashed() {
		return s.deletions.trashReply(view, query, req.Sizes)
	}
	snapshots, token := find(view.View, query)
	reply := &api.ListSnapshotsResponse{NextPageToken: token}
	if shardReq.WithoutCheckpoints {
		snapshots = leaveOutCheckpoints(snapshots, reply)
	}
	state := view.State()
	if req.GetOnlyIfIntact() {
		if err := s.checkIntact(state); err != nil {
			return nil, err
		}
	}
	var sizer schema.Sizer
	sizing := s.Arbiter.Committed() // It has its own error, since a chain may go while it is read.
	for _, snapshot := range snapshots {
		// A caller that keeps the newest of a listing must not count one that cannot be restored.
		_, missing := s.losses.findingIn(view.View, &state, snapshot.Head)
		isUnusable := !view.Whole(&state, snapshot.Head) || missing && req.GetOnlyIfIntact()
		if isUnusable && !req.GetWithMissing() {
			continue
		}
		if req.GetOnlyIfIntact() {
			if err := s.snapshotKeys.checkUnwraps(snapshot); err != nil {
				return nil, err
			}
		}
		var size int64
		var depth int
		if req.GetSizes() {
			size, depth = sizer.Measure(sizing.View, snapshot.Head)
			if sizing.Err() != nil {
				if _, gone := view.Snapshot(snapshot.ID); gone == nil {
					return nil, sizing.Err()
				}
				sizing = s.Arbiter.Committed()
				continue // it was deleted just now
			}
		}
		listed := snapshotReply(snapshot)
		catalog.LifespanOf(view.View, snapshot).Show(listed)
		listed.SandboxHead = view.IsSandboxHead(snapshot)
		if req.GetFindPushes() {
			showFinishedPush(listed, view.View, snapshot)
		}
		listed.Missing = missing
		listed.Size = size
		listed.Depth = int32(depth)
		reply.Snapshots = append(reply.Snapshots, listed)
	}
	shorten(reply)
	return reply, nil
}

// leaveOutCheckpoints returns the other snapshots, and tells a reply what it has left out.
func leaveOutCheckpoints(snapshots []schema.Snapshot, reply *api.ListSnapshotsResponse) (others []schema.Snapshot) {
	var last ids.Snapshot
	for _, s := range snapshots {
		if s.Checkpoint.Sandbox == 0 {
			others = append(others, s)
		} else {
			last = s.ID
			reply.LeftOut++
		}
	}
	if reply.LeftOut > 0 {
		reply.LastLeftOut = last.String()
	}
	return others
}

// checkIntact fails if a layer of this shard may be lost although its snapshots are listed.
// Those may be on any shard, so it does not matter whether this one lists any.
func (s Listings) checkIntact(state schema.State) error {
	if state.Losses.Alarms > 0 {
		return api.Errorf(api.LayerCondemned, "shard %d has missing or damaged layers, so the newest snapshots may not be restorable; run tidemark fsck", s.ID)
	}
	if state.Drop.UnderWay {
		return schema.ErrDropping
	}
	return nil
}
