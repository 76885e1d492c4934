package grants

import (
	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// MayWrite reports whether a caller's scope lets it write to a namespace. Only users have scopes.
func MayWrite(caller *api.Caller, namespace string) bool {
	return certs.Role(caller.GetRole()) != certs.User || apikey.Scope(caller.Write).Has(namespace)
}

// MayRead is MayWrite for reading.
func MayRead(caller *api.Caller, namespace string) bool {
	return MayWrite(caller, namespace) || apikey.Scope(caller.Read).Has(namespace)
}

// OpenSandbox decides whether the caller may try to open a sandbox. The decision then checks that
// the sandbox is in the namespace of the terms, or, if there are none, in the caller's scope.
func (c *Checker) OpenSandbox(req *api.PinRequest) (Permit, error) {
	if req.Grant == "" {
		return Permit{}, c.WithoutGrant(req.Caller)
	}
	terms, _, err := c.verifyGrant(req.Caller, req.Grant, req.Token)
	if err != nil {
		return Permit{}, err
	}
	if terms.Sandbox != req.GetSandbox() || terms.TakeOver != req.TakeOver {
		return Permit{}, notGranted("an open needs a grant that names its sandbox, and the generation that it takes over")
	}
	return Permit{Terms: terms}, c.CheckWriting(terms)
}

// OpenNewSandbox decides whether the caller may create a sandbox in a namespace, and open it.
// If so, it also says which namespaces the source may be in.
func (c *Checker) OpenNewSandbox(req *api.PinRequest, namespace string) (_ Permit, mayRead func(namespace string) bool, _ error) {
	if req.Grant == "" {
		if !MayWrite(req.Caller, namespace) {
			return Permit{}, nil, notGranted("%s may write only to the namespaces %q", req.Caller.Credential, req.Caller.Write)
		}
		return Permit{}, func(namespace string) bool { return MayRead(req.Caller, namespace) }, c.WithoutGrant(req.Caller)
	}
	terms, grant, err := c.verifyGrant(req.Caller, req.Grant, req.Token)
	if err != nil {
		return Permit{}, nil, err
	}
	asked := req.GetNewSandbox()
	if grant.NewSandbox != asked.Name || grant.Source != asked.Source || grant.TTLMs != asked.TtlMs {
		return Permit{}, nil, notGranted("creating a sandbox needs a grant that names it, its source and its lifetime")
	}
	return Permit{Terms: terms}, grant.key.MayRead, c.CheckWriting(terms)
}

// WithoutGrant returns an error if the caller is a host that reaches sandboxes only by grants.
func (c *Checker) WithoutGrant(caller *api.Caller) error {
	if c != nil && c.Required && certs.Role(caller.GetRole()) == certs.Host {
		return notGranted("a host reaches a sandbox only by a grant that names it; see docs/how-to/sandboxes.md")
	}
	return nil
}

// mayCheckpoint checks the checkpoint of a publish, which may be nil. One that has a generation
// needs no grant that names its sandbox, since only that generation's holder can use it.
func (a authority) mayCheckpoint(checkpoint *api.SandboxCheckpoint) error {
	if checkpoint == nil || a.kind != byTerms {
		return nil
	}
	if checkpoint.Generation == 0 && checkpoint.Sandbox != a.terms.GetSandbox() {
		return notGranted("a checkpoint with no generation needs a grant that names its sandbox")
	}
	if checkpoint.RollsBack && !a.terms.AllowsRollback(checkpoint.Sandbox) {
		return notGranted("the checkpoint rolls its sandbox back; extend the volume with a grant that has may_roll_back, and names that sandbox or none")
	}
	return nil
}
