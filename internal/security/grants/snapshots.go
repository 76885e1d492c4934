package grants

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/apikey"
)

// IDs are serial numbers, so a caller could try them all. To keep it from counting other tenants'
// snapshots, it gets the same error for one of those as for an ID that names nothing.
//
// A user is told that there is none, because that is the usual case: a snapshot of their own that
// has been forgotten. A host is denied, because which snapshots it may see depends on the holds
// that it cites, and it must not take the want of a hold for a deletion.
var (
	errNotForUser  = api.UnknownSnapshot.Errorf(api.NotFound, "no such snapshot in the namespaces that this credential may read; it never existed there, or was deleted long ago")
	errNotForHost  = notGranted("the grant neither names that snapshot nor has its namespace, or there is no such snapshot")
	errNotForGrant = notGranted("the key that signed the grant may not read that snapshot, or there is no such snapshot")
)

// ErrNothingToDelete says that a deletion must change nothing, and be answered like that of a forgotten snapshot.
var ErrNothingToDelete = errors.New("no such snapshot is in the namespaces that this credential may read")

// FindForUser returns a snapshot, even a deleted one, if it is in a namespace that a user may read.
// Otherwise the error is api.NotFound.
func FindForUser(ctx context.Context, catalog Catalog, readable apikey.Scope, id string) (*api.Snapshot, error) {
	return find(ctx, catalog, id, errNotForUser, readable.Has)
}

// find returns a snapshot whose namespace is visible, and fails with absent for any other ID. So an
// unknown ID is never let through, for it could be given to anybody's snapshot before the call is decided.
func find(ctx context.Context, catalog Catalog, id string, absent error, visible func(namespace string) bool) (*api.Snapshot, error) {
	if _, err := ids.ParseSnapshot(id); err != nil {
		return nil, api.Errorf(api.InvalidArgument, "snapshot: %v", err)
	}
	snapshot, err := catalog.LookUpAge(ctx, &api.LookUpAgeRequest{Id: id})
	if api.ReasonOf(err) == api.NotFound || err == nil && !visible(snapshot.Namespace) {
		return nil, absent
	}
	return snapshot, err
}
