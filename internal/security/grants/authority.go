package grants

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// maxCited is enough for a hold with new terms, the hold on a parent, and one more.
const maxCited = 3

// ErrCitedHoldInDoubt is no refusal. That would be final, although the holder gets its hold back at the next roll call.
var ErrCitedHoldInDoubt = api.Errorf(api.Unavailable, "a cited hold may have been lost in a crash; renew it with its proof or its receipt, and retry")

// A kind says what limits a caller.
type kind int

const (
	unlimited kind = iota // an admin, or a host that needs no grant and cites none
	byTerms               // a host
	byScope               // a user
)

// An authority is the rights that one request has.
type authority struct {
	checker *Checker
	catalog Catalog
	kind    kind
	caller  *api.Caller
	cited   []string
	// terms are those of the first hold cited. They are nil for a user's hold, and
	// for one that a host made while it needed no grant.
	terms *api.Terms
}

// authority works out the rights of a caller. If layer is not empty, it also checks that the caller
// may reach that layer.
func (c *Checker) authority(ctx context.Context, catalog Catalog, caller *api.Caller, cited []string, layer string) (authority, error) {
	a := authority{checker: c, catalog: catalog, caller: caller, cited: cited}
	role := certs.Role(caller.GetRole())
	switch {
	case c == nil || role != certs.Host && role != certs.User:
		return a, nil
	case len(cited) > maxCited:
		return a, api.Errorf(api.InvalidArgument, "cited_holds: give at most %d", maxCited)
	case role == certs.User:
		a.kind = byScope
		return a, a.reachesLayer(ctx, cited, layer)
	case len(cited) == 0 && c.Required:
		return a, notGranted("a host needs a grant from its scheduler, or must cite a live hold that one made; see docs/how-to/grants.md")
	case len(cited) == 0:
		return a, nil
	}
	first, err := a.lookUp(ctx, cited[0], layer)
	if err != nil || first.Terms == nil && !c.Required {
		return a, err
	}
	if !first.Live {
		return a, notGranted("the cited hold %s has ended", cited[0])
	}
	a.kind = byTerms
	a.terms = first.Terms
	if first.HasLayer {
		return a, nil
	}
	return a, a.reachesLayer(ctx, cited[1:], layer)
}

func (a authority) lookUp(ctx context.Context, hold, layer string) (*api.LookUpHoldResponse, error) {
	found, err := a.catalog.LookUpHold(ctx, &api.LookUpHoldRequest{Hold: hold, Layer: layer})
	if api.ReasonOf(err) == api.NotFound { // the ID names a shard that does not exist
		return &api.LookUpHoldResponse{}, nil
	}
	if found.GetRestorable() {
		return nil, ErrCitedHoldInDoubt
	}
	return found, err
}

// renewedTerms returns the terms for a publish. If the first hold's have lapsed during its upload, those of another
// cited hold for the same namespace take their place. The caller could as well have cited that one first.
func (a authority) renewedTerms(ctx context.Context) (*api.Terms, error) {
	if len(a.cited) < 2 || api.ReasonOf(a.checker.CheckWriting(a.terms)) != api.GrantLapsed {
		return a.terms, nil
	}
	for _, hold := range a.cited[1:] {
		found, err := a.lookUp(ctx, hold, "")
		if err != nil {
			return nil, err
		}
		if found.Terms.GetNamespace() == a.terms.Namespace && api.ReasonOf(a.checker.CheckWriting(found.Terms)) != api.GrantLapsed {
			return found.Terms, nil
		}
	}
	return a.terms, nil
}

// reachesLayer returns nil if one of these holds has the layer in its chain, or there is no layer.
// A hold with another namespace does not count, or a host could keep one tenant's chain under another's grant.
func (a authority) reachesLayer(ctx context.Context, holds []string, layer string) error {
	if a.kind == unlimited || layer == "" {
		return nil
	}
	var unanswered error
	for _, hold := range holds {
		found, err := a.lookUp(ctx, hold, layer)
		unanswered = cmp.Or(unanswered, err)
		if found.GetHasLayer() && (found.Terms == nil || found.Terms.Namespace == a.terms.GetNamespace()) {
			return nil
		}
	}
	if unanswered != nil {
		return unanswered
	}
	return notGranted("the request cites no live hold that has layer %.64s in its chain, and is for the same namespace", layer)
}

// reachesSnapshot returns nil if the caller may reach a snapshot. It is safe to check this before
// the call, because a snapshot's head and namespace never change.
func (a authority) reachesSnapshot(ctx context.Context, id string) error {
	if a.kind == unlimited {
		return nil
	}
	if a.kind == byScope {
		_, err := FindForUser(ctx, a.catalog, slices.Concat(a.caller.Read, a.caller.Write), id)
		return err
	}
	// Holding the head is not enough. Anybody who may read a template can publish its head again,
	// with labels that this host must not see.
	snapshot, err := find(ctx, a.catalog, id, errNotForHost, func(namespace string) bool {
		return id == a.terms.GetSnapshot() || namespace == a.terms.GetNamespace()
	})
	if err != nil {
		return err
	}
	err = a.reachesLayer(ctx, a.cited, snapshot.Head)
	if api.ReasonOf(err) == api.NotGranted { // replace the error, whose message would reveal the head
		return notGranted("the request cites no live hold that has the snapshot in its chain")
	}
	return err
}

// follows checks the snapshot or layer that a publish asks to follow, and returns it. It returns ""
// if that has been forgotten or its shard is down, because a checkpoint must not fail for those
// reasons. Another tenant's snapshot counts as forgotten.
func (a authority) follows(ctx context.Context, id string) (string, error) {
	var err error
	if _, notSnapshot := ids.ParseSnapshot(id); notSnapshot == nil {
		err = a.reachesSnapshot(ctx, id)
	} else {
		err = a.reachesLayer(ctx, a.cited, id)
	}
	if reason := api.ReasonOf(err); reason == api.NotFound || reason.Retryable() || errors.Is(err, errNotForHost) {
		return "", nil
	}
	return id, err
}

// writesTo returns the namespace that a request writes to, or an error if the caller may not write
// there. The request need not name a namespace.
func (a authority) writesTo(asked string) (string, error) {
	switch {
	case a.kind == unlimited:
		return asked, nil
	case a.kind == byScope:
		namespace := cmp.Or(asked, apikey.Scope(a.caller.Write).Usual())
		if !apikey.Scope(a.caller.Write).Has(namespace) {
			return "", notGranted("%s may write only to the namespaces %q", a.caller.Credential, a.caller.Write)
		}
		return namespace, nil
	case a.terms == nil:
		return "", notGranted("the first hold cited does not come from a grant")
	}
	if err := a.checker.CheckWriting(a.terms); err != nil {
		return "", err
	}
	if asked != "" && asked != a.terms.Namespace {
		return "", notGranted("the grant is for the namespace %q", a.terms.Namespace)
	}
	return a.terms.Namespace, nil
}

// labels returns the labels that a snapshot gets, given those that its request asks for.
func (a authority) labels(asked map[string]string) (map[string]string, error) {
	if a.kind != byTerms {
		return asked, nil
	}
	if len(asked) == 0 {
		return a.terms.Labels, nil
	}
	for name, value := range asked {
		granted, fixed := a.terms.Labels[name]
		if fixed && value != granted || !fixed && !slices.Contains(a.terms.HostLabels, name) {
			return nil, notGranted("the grant does not allow the label %.64q=%.64q", name, value)
		}
	}
	all := maps.Clone(asked)
	maps.Copy(all, a.terms.Labels)
	return all, nil
}
