// Package grants decides which layers and snapshots a host or a user may reach.
// A host's right comes from a grant or from the live holds that it cites, and a
// user's from the scope of its key and the holds that it cites. docs/how-to/grants.md
// has the rules in words.
//
// It runs outside the arbiter's order, and only reads. Package auth has already
// checked who the caller is, and that the holder and the cited holds are its own.
package grants

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// Catalog is what a Checker needs to look up.
type Catalog interface {
	LookUpHold(context.Context, *api.LookUpHoldRequest) (*api.LookUpHoldResponse, error)
	// LookUpAge returns a snapshot, even a deleted one.
	LookUpAge(context.Context, *api.LookUpAgeRequest) (*api.Snapshot, error)
}

// A Checker applies the rules. It is safe for concurrent use. A node with no credential has a nil
// Checker, which allows everything.
type Checker struct {
	// Required says that hosts need grants. Even if it is false, a hold that was made with a grant
	// is bound by that grant's terms.
	Required bool
	Keys     *apikey.Verifier
	Revoked  func(id string) bool
	// SomeRootRevoked reports whether any root key is revoked. It may be nil.
	SomeRootRevoked func() bool
	Clocks          Clocks
}

// A Permit is what an allowed request goes ahead with.
type Permit struct {
	// Terms are for the hold that the request makes. Only a grant gives any.
	Terms *api.Terms
	// Namespace and Labels take the place of the request's own.
	Namespace string
	Labels    map[string]string
	// Follows replaces the request's own too. It is empty if a shard that was needed to check it is
	// down.
	Follows string
	// Confined says that the caller may write only to some namespaces.
	Confined bool
}

func notGranted(format string, args ...any) error { return api.Errorf(api.NotGranted, format, args...) }

var errNoKeys = api.Errorf(api.InvalidArgument, "grant: this cluster has no credentials, so it cannot check grants and needs none")

// Pin decides whether the caller may make a hold on a snapshot or a layer.
func (c *Checker) Pin(ctx context.Context, catalog Catalog, req *api.PinRequest) (Permit, error) {
	if req.Grant != "" {
		return c.pinOnGrant(ctx, catalog, req)
	}
	a, err := c.authority(ctx, catalog, req.Caller, req.CitedHolds, req.GetLayer())
	if err == nil && req.GetSnapshot() != "" {
		err = a.reachesSnapshot(ctx, req.GetSnapshot())
	}
	return Permit{Terms: a.terms}, err
}

// ForLostHold returns the permit of a pin that is allowed only because it replaces a lost hold. The terms were
// lost with that hold, so a host gets ones that allow only reading. Nil terms would fit any namespace.
func ForLostHold(req *api.PinRequest) Permit {
	if certs.Role(req.Caller.GetRole()) != certs.Host {
		return Permit{}
	}
	return Permit{Terms: &api.Terms{Token: req.Token}}
}

func (c *Checker) pinOnGrant(ctx context.Context, catalog Catalog, req *api.PinRequest) (Permit, error) {
	terms, grant, err := c.verifyGrant(req.Caller, req.Grant, req.Token)
	if err != nil {
		return Permit{}, err
	}
	if terms.Snapshot == "" || terms.Snapshot != req.GetSnapshot() {
		return Permit{}, notGranted("a pin needs a grant that names its snapshot")
	}
	absent := errNotForGrant
	if grant.key.MayRead("*") { // nothing is hidden from such a key
		absent = api.UnknownSnapshot.Errorf(api.NotFound, "no such snapshot; it never existed here, or was deleted long ago")
	}
	if _, err := find(ctx, catalog, terms.Snapshot, absent, grant.key.MayRead); err != nil {
		return Permit{}, err
	}
	return Permit{Terms: terms}, nil
}

// AddLayers decides whether the caller may add layers, and which namespace pays for them.
func (c *Checker) AddLayers(ctx context.Context, catalog Catalog, req *api.AddLayersRequest) (Permit, error) {
	a, err := c.authorityToAdd(ctx, catalog, req)
	if err != nil {
		return Permit{}, err
	}
	namespace, err := a.writesTo(req.Namespace)
	return Permit{Terms: a.terms, Namespace: namespace}, err
}

func (c *Checker) authorityToAdd(ctx context.Context, catalog Catalog, req *api.AddLayersRequest) (authority, error) {
	if req.Grant == "" {
		return c.authority(ctx, catalog, req.Caller, req.CitedHolds, req.Parent)
	}
	terms, grant, err := c.verifyGrant(req.Caller, req.Grant, req.Token)
	if err != nil {
		return authority{}, err
	}
	// Each shard decides a token only once, but two shards could each decide it. These
	// conditions ensure that every use of a grant goes to the same shard.
	if terms.Snapshot != "" || req.Parent != "" {
		return authority{}, notGranted("a grant adds layers only if it names no snapshot, and they have no parent; otherwise cite a hold")
	}
	if grant.NewSandbox != "" {
		return authority{}, notGranted("a grant for a new sandbox allows only its open; cite the hold of that")
	}
	if req.Beside != terms.Sandbox {
		return authority{}, notGranted("a grant adds layers beside the sandbox that it names, and beside nothing else")
	}
	return authority{checker: c, kind: byTerms, terms: terms}, nil
}

// Publish decides whether the caller may publish a head, and what the snapshot's namespace and labels are.
func (c *Checker) Publish(ctx context.Context, catalog Catalog, req *api.PublishRequest) (Permit, error) {
	a, err := c.authority(ctx, catalog, req.Caller, req.CitedHolds, req.Head)
	if err != nil {
		return Permit{}, err
	}
	a.terms, err = a.renewedTerms(ctx)
	if err != nil {
		return Permit{}, err
	}
	permit := Permit{Terms: a.terms, Confined: a.kind != unlimited}
	permit.Namespace, err = a.writesTo(req.Namespace)
	if err != nil {
		return Permit{}, err
	}
	permit.Labels, err = a.labels(req.Labels)
	if err != nil {
		return Permit{}, err
	}
	if err := a.mayCheckpoint(req.Checkpoint); err != nil {
		return Permit{}, err
	}
	if req.CopyOf != "" {
		return permit, a.reachesSnapshot(ctx, req.CopyOf)
	}
	permit.Follows, err = a.follows(ctx, req.Follows)
	return permit, err
}

// DeleteSnapshot decides whether a user may delete a snapshot.
func (c *Checker) DeleteSnapshot(ctx context.Context, catalog Catalog, req *api.DeleteSnapshotRequest) error {
	if c == nil || certs.Role(req.Caller.GetRole()) != certs.User || slices.Contains(req.Caller.Write, "*") {
		return nil
	}
	readable := slices.Concat(req.Caller.Read, req.Caller.Write)
	snapshot, err := FindForUser(ctx, catalog, readable, req.Snapshot)
	if errors.Is(err, errNotForUser) {
		return ErrNothingToDelete
	}
	if err != nil {
		return err
	}
	if !apikey.Scope(req.Caller.Write).Has(snapshot.Namespace) {
		return api.Errorf(api.PermissionDenied, "the user %q may delete only in the namespaces %q", req.Caller.Name, req.Caller.Write)
	}
	emptiesTrash := req.TrashMode == api.TrashMode_TRASH_MODE_PURGE && snapshot.TrashedUntilUnixMs != 0
	isRepeat := snapshot.Deleted && !emptiesTrash
	if req.ReplacedBy == "" || isRepeat { // the repeat of a deletion does not depend on the replacement
		return nil
	}
	// The user must be able to read the replacement too. The shard compares the two snapshots, so
	// its answer could reveal something about another tenant's.
	_, err = FindForUser(ctx, catalog, readable, req.ReplacedBy)
	if errors.Is(err, errNotForUser) {
		return api.Errorf(api.NotFound, "replaced_by: %s stays, since there is no snapshot %s in the namespaces that this credential may read", req.Snapshot, req.ReplacedBy)
	}
	return err
}

// Seal decides whether the caller may seal a layer.
func (c *Checker) Seal(ctx context.Context, catalog Catalog, req *api.SealRequest) error {
	a, err := c.authority(ctx, catalog, req.Caller, req.CitedHolds, req.Layer)
	if err != nil {
		return err
	}
	if a.kind == byScope && len(a.caller.Write) > 0 {
		return nil // a seal names no namespace, and the cited hold shows that the user reaches the layer
	}
	_, err = a.writesTo("")
	return err
}

// ReadLayer decides whether the caller may be told about a layer.
func (c *Checker) ReadLayer(ctx context.Context, catalog Catalog, caller *api.Caller, cited []string, layer string) error {
	_, err := c.authority(ctx, catalog, caller, cited, layer)
	return err
}

// ReadSnapshot decides whether the caller may be told about a snapshot.
func (c *Checker) ReadSnapshot(ctx context.Context, catalog Catalog, caller *api.Caller, cited []string, snapshot string) error {
	a, err := c.authority(ctx, catalog, caller, cited, "")
	if err != nil {
		return err
	}
	return a.reachesSnapshot(ctx, snapshot)
}

type signedGrant struct {
	*apikey.Grant
	key *apikey.Claims
}

// verifyGrant checks that a grant is genuine, and is for this caller and this token. It returns the
// grant's terms, and the grant itself.
func (c *Checker) verifyGrant(caller *api.Caller, text, token string) (*api.Terms, *signedGrant, error) {
	if c == nil {
		return nil, nil, errNoKeys
	}
	grant, key, err := c.Keys.Grant(text)
	switch {
	case errors.Is(err, apikey.ErrNoRoot):
		return nil, nil, api.Errorf(api.Unavailable, "grant: %v", err)
	case err != nil:
		return nil, nil, notGranted("grant: %v", err)
	case certs.Role(caller.GetRole()) != certs.Host || caller.Name != grant.Host:
		return nil, nil, notGranted("the grant is for the host %.64q", grant.Host)
	case token != grant.Token:
		return nil, nil, notGranted("the request must have the grant's token")
	}
	expired, err := c.Clocks.Passed(time.UnixMilli(key.ExpiresMs))
	if err != nil {
		return nil, nil, err
	}
	if expired {
		return nil, nil, api.Errorf(api.GrantLapsed, "the key %s, which signed the grant, has expired", key.ID)
	}
	terms := &api.Terms{
		Key: key.ID, RootVersion: key.Version, Token: grant.Token, Snapshot: grant.Snapshot,
		Namespace: grant.Namespace, Labels: grant.Labels, HostLabels: grant.HostLabels,
		Sandbox: grant.Sandbox, TakeOver: grant.TakeOver, MayRollBack: grant.MayRollBack,
		DeadlineUnixMs: min(grant.DeadlineMs, key.ExpiresMs),
	}
	return terms, &signedGrant{grant, key}, c.checkRevocation(terms)
}

func (c *Checker) checkRevocation(terms *api.Terms) error {
	if terms.RootVersion != 0 && c.Revoked(apikey.RootID(terms.RootVersion)) {
		return api.Errorf(api.GrantLapsed, "the key %s, which signed the grant, is revoked with its root key", terms.Key)
	}
	if terms.RootVersion == 0 && c.SomeRootRevoked != nil && c.SomeRootRevoked() {
		return api.Errorf(api.GrantLapsed, "the hold is from before an upgrade, so its grant may be of a root key that is revoked; a new grant extends it")
	}
	if c.Revoked(terms.Key) {
		return api.Errorf(api.GrantLapsed, "the key %s, which signed the grant, is revoked", terms.Key)
	}
	if id := apikey.GrantID(terms.Token); c.Revoked(id) {
		return api.Errorf(api.GrantLapsed, "%s is revoked", id)
	}
	return nil
}

// CheckWriting returns an error unless these terms allow writing now. Nil terms always do.
func (c *Checker) CheckWriting(terms *api.Terms) error {
	if c == nil || terms == nil {
		return nil
	}
	if terms.Namespace == "" {
		return notGranted("the grant is only for reading")
	}
	if err := apikey.CheckNamespace(terms.Namespace); err != nil { // the terms of a hold of format 8 may have any name
		return notGranted("grant: %v", err)
	}
	if err := c.checkRevocation(terms); err != nil {
		return err
	}
	deadline := time.UnixMilli(terms.DeadlineUnixMs)
	lapsed, err := c.Clocks.Passed(deadline)
	if lapsed {
		return api.Errorf(api.GrantLapsed, "the grant's deadline was %s; a new grant extends it", deadline.UTC().Format(time.RFC3339))
	}
	return err
}
