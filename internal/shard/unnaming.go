package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file takes the steps that names/unnaming.go describes.

// maxRemovedNames is how many names one deletion may remove.
const maxRemovedNames = 1000

func (f *form) removedNames(texts []string) (parsed []string) {
	if len(texts) > maxRemovedNames {
		f.reject("names", "use at most %d, and remove any others first", maxRemovedNames)
	}
	for _, text := range texts {
		parsed = append(parsed, field(f, "names", text, ids.ParseName))
	}
	return parsed
}

// DeleteNamedSnapshot removes a snapshot's names and has it deleted. It runs on shard 0.
func (ds Deletions) DeleteNamedSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	f := newForm("delete")
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	allowed := f.removedNames(req.Names)
	encoded, err := proto.Marshal(req)
	if err := cmp.Or(f.err, err); err != nil {
		return nil, err
	}
	begun, err := changeNames(ctx, ds.s, func(tx *catalog.Tx) (schema.Unnaming, error) {
		return names.BeginUnnaming(tx, id, allowed, string(encoded))
	})
	if err != nil {
		return nil, err
	}
	return ds.finishUnnaming(ctx, begun)
}

// DeleteUnnamedSnapshot is the deletion that shard 0 sends once it has removed the names.
func (ds Deletions) DeleteUnnamedSnapshot(ctx context.Context, req *api.DeleteUnnamedSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	if req.Request == nil || req.Unnaming == 0 {
		return nil, api.Errorf(api.InvalidArgument, "request: give the deletion, and the serial of its record")
	}
	return ds.deleteSnapshot(ctx, req.Request, req.Unnaming)
}

// finishUnnaming takes the steps after the first, and returns the deletion's outcome. It may run several times at once.
func (ds Deletions) finishUnnaming(ctx context.Context, u schema.Unnaming) (*api.DeleteSnapshotResponse, error) {
	end := func(stays bool) error {
		_, err := decide(ctx, ds.s, func(tx *catalog.Tx) (struct{}, error) { return struct{}{}, names.EndUnnaming(tx, u, stays) })
		return err
	}
	deletion := &api.DeleteUnnamedSnapshotRequest{Request: stored[api.DeleteSnapshotRequest](u.Request), Unnaming: u.Serial}
	deletion.Request.Names = u.Names
	reply, refusal := ds.s.Peers.DeleteUnnamedSnapshot(ctx, deletion)
	if api.ReasonOf(refusal).Retryable() {
		return nil, fmt.Errorf("asking the snapshot's shard: %v", refusal)
	}
	if deleted := refusal == nil && !reply.Spared && reply.UncitedRefusal == nil; deleted {
		return reply, end(false)
	}
	if api.ReasonOf(refusal) == api.SnapshotNamed { // Another attempt has given up, and only it knows why.
		refusal = errFinishedElsewhere
	}
	intent, err := decide(ctx, ds.s, func(tx *catalog.Tx) (uint64, error) { return names.GiveUpUnnaming(tx, u), nil })
	if intent == 0 || err != nil {
		return nil, cmp.Or(err, errFinishedElsewhere)
	}
	_, err = ds.s.Peers.PrepareSnapshot(ctx, &api.Intent{Snapshot: u.Snapshot.String(), Intent: intent})
	switch api.ReasonOf(err) {
	case "":
		return reply, cmp.Or(end(true), refusal)
	case api.SnapshotDeleted, api.NotFound:
		return nil, cmp.Or(end(false), errFinishedElsewhere)
	}
	return nil, fmt.Errorf("asking the snapshot's shard: %v", err)
}

// UnchargeGoneNames finishes the deletions that have removed names of a namespace together with their snapshots.
// Those names stay charged until the record ends, and a retry may have confirmed the deletion before that. It runs on shard 0.
func (ds Deletions) UnchargeGoneNames(ctx context.Context, namespace string) error {
	owner := tenants.Namespace(cmp.Or(namespace, defaultNamespace))
	records, err := decide(ctx, ds.s, func(tx *catalog.Tx) ([]schema.Unnaming, error) { return names.ChargedTo(&tx.View, owner), nil })
	if err != nil {
		return err
	}
	for _, u := range records {
		standing, err := ds.s.Names().standingNames(ctx, []schema.Name{{Name: u.Names[0], Snapshot: u.Snapshot}})
		if err == nil && len(standing) == 0 {
			_, err = ds.finishUnnaming(ctx, u)
		}
		if api.ReasonOf(err).Retryable() { // Any other outcome has ended the record.
			return err
		}
	}
	return nil
}

var errFinishedElsewhere = errors.New("another attempt has finished this deletion; ask again for its outcome")

// driveUnnamings returns the step of a task that finishes the deletions whose requests have stopped half way.
func (ds Deletions) driveUnnamings() func(context.Context) (time.Duration, error) {
	var seenBelow uint64 // A newer record is left to its own request for one more step.
	// A step tries a shard only until it fails. The records that have failed least come first, in case the fault is with one of them.
	failures := map[uint64]int{}
	return func(ctx context.Context) (time.Duration, error) {
		view := ds.s.Arbiter.Committed()
		var failure error
		failed := map[ids.Shard]bool{}
		records := view.Unnamings(maxPage)
		maps.DeleteFunc(failures, func(serial uint64, _ int) bool {
			return !slices.ContainsFunc(records, func(u schema.Unnaming) bool { return u.Serial == serial })
		})
		slices.SortStableFunc(records, func(a, b schema.Unnaming) int { return failures[a.Serial] - failures[b.Serial] })
		for _, u := range records {
			if u.Serial >= seenBelow || failed[u.Snapshot.Shard] {
				continue
			}
			if err := ds.s.do(ctx, func(*catalog.Tx) {}); err != nil { // The record must be safe before it has an effect (I15).
				return 0, err
			}
			asking, cancel := context.WithTimeout(ctx, 2*verifyTimeout)
			_, err := ds.finishUnnaming(asking, u)
			cancel()
			if api.ReasonOf(err).Retryable() && !errors.Is(err, errFinishedElsewhere) {
				failed[u.Snapshot.Shard] = true
				failures[u.Serial]++
				failure = err
			}
		}
		state := view.State()
		seenBelow = state.NextSerial()
		return time.Second, cmp.Or(view.Err(), failure)
	}
}
