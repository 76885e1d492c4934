package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// maxTrash is the longest that a snapshot may be asked to stay in the trash.
const maxTrash = 366 * 24 * time.Hour

func (f *form) trashFor(name string, millis int64) int64 {
	f.see(fmt.Sprint(millis))
	if millis < 0 || millis > maxTrash.Milliseconds() {
		f.reject(name, "use 0 to %d milliseconds, which is 366 days", maxTrash.Milliseconds())
	}
	return millis
}

// stay validates what a deletion says about the trash.
func (f *form) stay(req *api.DeleteSnapshotRequest) catalog.Stay {
	if _, known := api.TrashMode_name[int32(req.TrashMode)]; !known {
		f.reject("trash_mode", "this node knows no mode %d", req.TrashMode)
	}
	if req.TrashMode == api.TrashMode_TRASH_MODE_PURGE && req.TrashForMs != 0 {
		f.reject("trash_for_ms", "leave it out of a purge")
	}
	stay := catalog.Stay{
		For:   f.trashFor("trash_for_ms", req.TrashForMs),
		Names: f.removedNames(req.Names),
	}
	copyMayDiffer := req.ReplacedBy != "" && !req.SameFiles
	if copyMayDiffer && req.TrashMode != api.TrashMode_TRASH_MODE_PURGE {
		stay.For = cmp.Or(stay.For, catalog.DefaultStay.For)
	}
	return stay
}

// UndeleteSnapshot brings a snapshot back from the trash.
func (ds Deletions) UndeleteSnapshot(ctx context.Context, req *api.UndeleteSnapshotRequest) (*api.UndeleteSnapshotResponse, error) {
	f := newForm("undelete")
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	formerNames := f.removedNames(req.Names)
	if f.err != nil {
		return nil, f.err
	}
	snapshot, err := decide(ctx, ds.s, func(tx *catalog.Tx) (schema.Snapshot, error) {
		return tx.Undelete(id, req.Undeletions, formerNames)
	})
	if errors.Is(err, schema.SnapshotDeleted) {
		return nil, errNotInTrash
	}
	if err != nil {
		return nil, err
	}
	if len(formerNames) > 0 {
		if err := ds.s.Names().finishRenaming(ctx, id); err != nil {
			return nil, err
		}
	}
	return &api.UndeleteSnapshotResponse{Snapshot: snapshotReply(snapshot)}, nil
}

var errNotInTrash = fmt.Errorf("%w for good, and is not in the trash", schema.SnapshotDeleted)

// getEvenIfTrashed is GetSnapshot for a snapshot that may be in the trash. It first finishes an interrupted undeletion,
// because an SDK that finds the snapshot back reports that undeletion as done.
func (ds Deletions) getEvenIfTrashed(ctx context.Context, id ids.Snapshot) (*api.GetSnapshotResponse, error) {
	ds.s.replacements.beforeShowing(id, "", ds.s.Admission.readersWait)
	owesNames := false
	reply, err := decide(ctx, ds.s, func(tx *catalog.Tx) (*api.GetSnapshotResponse, error) {
		snapshot, err := tx.Snapshot(id)
		found := snapshotReply(snapshot)
		if t, trashed := tx.Trashed(id.Serial); trashed {
			found = trashedReply(t)
		} else if errors.Is(err, schema.SnapshotDeleted) {
			return nil, errNotInTrash
		} else if err != nil {
			return nil, err
		}
		_, found.Missing = lossesOf(ds.s).findingIn(&tx.View, tx.State, snapshot.Head)
		reply := &api.GetSnapshotResponse{Snapshot: found, Chain: ds.s.layersReply(sealedLayers(tx.Chain(snapshot.Head)))}
		found.UndeletedUnixMs = catalog.LifespanOf(&tx.View, snapshot).Undeleted
		if snapshot.Undeletions > 0 {
			owesNames = len(tx.OwedNames(id.Serial)) > 0
		}
		return reply, nil
	})
	if err == nil && owesNames {
		err = ds.s.Names().finishRenaming(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// trashReply is a page of a listing of the trash.
func (ds Deletions) trashReply(view catalog.Committed, query names.Query, sizes bool) (*api.ListSnapshotsResponse, error) {
	reply := &api.ListSnapshotsResponse{}
	found, next := names.FindTrashed(view.View, query)
	if next != 0 {
		reply.NextPageToken = ids.Snapshot{Shard: ds.s.ID, Serial: next}.String()
	}
	for _, t := range found {
		listed := trashedReply(t)
		sizing := ds.s.Arbiter.Committed()
		if sizes {
			for _, e := range sizing.Chain(t.Snapshot.Head) {
				listed.Size += e.Spec.Size
				listed.Depth++
			}
		}
		if sizing.Err() == nil {
			reply.Snapshots = append(reply.Snapshots, listed)
		} else if view.Has(schema.TrashKey(t.Snapshot.ID.Serial)) { // or else its layers have gone just now
			return nil, sizing.Err()
		}
	}
	return reply, nil
}

func trashedReply(t schema.Trashed) *api.Snapshot {
	reply := snapshotReply(t.Snapshot)
	reply.Deleted = true
	reply.TrashedUntilUnixMs = t.Until
	reply.FormerNames = t.Names
	reply.DeletedUnixMs = t.Since
	return reply
}

// SetTrash records a namespace's least time in the trash. It runs on shard 0, and the other shards hear of it with their next report.
func (ds Deletions) SetTrash(ctx context.Context, req *api.SetTrashRequest) (*api.SetTrashResponse, error) {
	f := newForm("trash")
	namespace := f.settingsNamespace(req.Namespace, req.LeastTrashMs != 0)
	least := f.trashFor("least_trash_ms", req.LeastTrashMs)
	request := f.fingerprint(req.Token)
	if f.err != nil {
		return nil, f.err
	}
	byUser := certs.Role(req.Caller.GetRole()) == certs.User
	return decide(ctx, ds.s, func(tx *catalog.Tx) (*api.SetTrashResponse, error) {
		return &api.SetTrashResponse{}, tx.ChangeOnce(request, catalog.Setting("trash "+namespace), func() error {
			if present := tx.Usage().Namespace(namespace).LeastTrashMs; byUser && least < present {
				return api.Errorf(api.PermissionDenied, "the namespace keeps its trash for %v, and only an admin may shorten that", time.Duration(present)*time.Millisecond)
			}
			tx.Tenants().SetLeastTrash(namespace, least)
			tx.NotePolicyChanged()
			return nil
		})
	})
}
