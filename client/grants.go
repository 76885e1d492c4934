package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/route"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/apikey"
)

// ErrGrantUsed is returned when a grant is used a second time. A node would treat the second use as
// a retry and return the same hold, and then either user could release it while the other still
// needed it.
var ErrGrantUsed = route.Refusal(api.NotGranted, "the grant has been used, and makes only one hold; ask the scheduler for another")

// A Grant lets one host make one hold. docs/how-to/grants.md has the rules.
type Grant struct {
	// Host is the name in the host's certificate.
	Host string
	// Snapshot is the ID of the snapshot to pin. Without it, the grant starts a new chain.
	Snapshot string

	// Namespace is where the host may publish until Deadline. Without it, the host may only read.
	Namespace string
	Deadline  time.Time
	// Labels go on every snapshot. HostLabels names further ones, whose values the host may choose.
	Labels     map[string]string
	HostLabels []string
	// MayRollBack lets the host's agent take the sandbox that it writes back to an earlier checkpoint.
	MayRollBack bool

	// Sandbox is the ID of a sandbox to open, in place of a snapshot. It must be in Namespace.
	Sandbox string
	// TakeOver is the generation of the writer that the open may depose.
	TakeOver uint64

	// NewSandbox is the name of a sandbox to create and open, in place of those. Source is the ID of the snapshot
	// or sandbox that it starts from, and TTL is as in SandboxOptions. Namespace may be left out.
	NewSandbox, Source string
	TTL                time.Duration

	// Token is made by Sign, unless it is given.
	Token string
}

// ID returns the ID under which the grant can be revoked.
func (g Grant) ID() string { return apikey.GrantID(g.Token) }

// A Signer signs grants with a scheduler's API key. It needs no cluster.
type Signer struct{ key *apikey.Key }

// NewSigner reads the secret of an API key.
func NewSigner(apiKey string) (*Signer, error) {
	key, err := apikey.ParseKey(apiKey)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", api.InvalidArgument, err)
	}
	return &Signer{key}, nil
}

// Sign returns a grant as the text to give to its host. The host must use it within
// the cluster's token window.
func (s *Signer) Sign(g Grant) (string, error) {
	claims := apikey.Grant{
		Host: g.Host, Token: g.Token, Snapshot: g.Snapshot, Sandbox: g.Sandbox, TakeOver: g.TakeOver,
		Namespace: g.Namespace, Labels: g.Labels, HostLabels: g.HostLabels, MayRollBack: g.MayRollBack,
		NewSandbox: g.NewSandbox, Source: g.Source, TTLMs: milliseconds(g.TTL),
	}
	if name, none := ids.ParseSandboxName(g.NewSandbox); none == nil && g.Namespace == "" {
		claims.Namespace = name.Namespace
	}
	if claims.Token == "" {
		claims.Token = ids.NewToken().String()
	}
	if !g.Deadline.IsZero() {
		claims.DeadlineMs = g.Deadline.UnixMilli()
	}
	text, err := s.key.Sign(claims)
	if err != nil {
		return "", fmt.Errorf("%w: %w", api.InvalidArgument, err)
	}
	return text, nil
}

// TokenToGrant returns the Token for a Grant that names a snapshot. While that is hot, its tokens spread
// the pins over the shards. It then asks a node, twice a second, which shards are well.
func (c *Client) TokenToGrant(ctx context.Context, snapshot string) string {
	return c.rpc.TokenToGrant(ctx, snapshot).String()
}

// ParseGrant reads what a grant says. Only a node can tell whether it is genuine.
func ParseGrant(text string) (Grant, error) {
	claims, err := apikey.ParseGrant(text)
	if err != nil {
		return Grant{}, fmt.Errorf("%w: %w", api.InvalidArgument, err)
	}
	g := Grant{
		Host: claims.Host, Token: claims.Token, Snapshot: claims.Snapshot, Sandbox: claims.Sandbox, TakeOver: claims.TakeOver,
		Namespace: claims.Namespace, Labels: claims.Labels, HostLabels: claims.HostLabels, MayRollBack: claims.MayRollBack,
		NewSandbox: claims.NewSandbox, Source: claims.Source, TTL: time.Duration(claims.TTLMs) * time.Millisecond,
	}
	if claims.DeadlineMs != 0 {
		g.Deadline = time.UnixMilli(claims.DeadlineMs)
	}
	return g, nil
}

// WithGrant returns a Host for the same holder that sends the grant with its Pin, AddLayers or
// Begin call. An empty string means no grant.
//
// Use a grant only once. A journalled Host refuses a grant whose hold is still in its journal.
func (h *Host) WithGrant(grant string) *Host {
	granted := *h
	granted.grant = grant
	return &granted
}

// Citing returns a Host for the same holder whose calls cite some of its live holds, instead of a
// grant, to show that they are allowed. Every layer that a call names must be in the chain of one
// of those holds, and a new hold inherits the terms of the first. Users, and hosts that need
// grants, must cite holds to pin a layer or to build on one. For other callers, citing does no
// harm.
func (h *Host) Citing(holds ...string) *Host {
	citing := *h
	citing.grant = ""
	citing.cited = holds
	return &citing
}

// Merging returns a Host for the same holder whose new layers replace larger ones, which the caller will then release.
// They may take the namespace to twice its quota of bytes, so a chain can shrink although the quota is full.
func (h *Host) Merging() *Host {
	merging := *h
	merging.merge = true
	return &merging
}

// Begin makes a hold with a grant that names no snapshot, for later calls to cite. A grant
// has to be used soon, and this keeps its terms until there is something to upload. The hold
// is on an empty layer, which is never uploaded. Release it once another hold has the terms.
func (h *Host) Begin(ctx context.Context) (*Draft, error) {
	return h.Beside(h.GrantedSandbox()).addLayers(ctx, &api.AddLayersRequest{}, []Source{Bytes("grant", nil)})
}

// Snapshot is Client.Snapshot for a host that cites a hold on the snapshot's chain.
func (h *Host) Snapshot(ctx context.Context, snapshot string) (*api.Snapshot, []*api.Layer, error) {
	return h.c.snapshot(ctx, snapshot, h.cited)
}

// Grant returns what the Host's grant says, if it has one.
func (h *Host) Grant() (g Grant, has bool) {
	g, _ = ParseGrant(h.grant) // an invalid grant is reported when it is used
	return g, h.grant != ""
}

// GrantedSnapshot returns the ID of the snapshot that the Host's grant names, or "".
func (h *Host) GrantedSnapshot() string {
	g, _ := ParseGrant(h.grant) // an invalid grant is reported when it is used
	return g.Snapshot
}

func (h *Host) pinGranted(ctx context.Context, snapshot string) (*Hold, error) {
	g, err := ParseGrant(h.grant)
	if err != nil {
		return nil, err
	}
	// A node would refuse this too, but that would use up the grant.
	if g.Snapshot == "" || snapshot != "" && snapshot != g.Snapshot {
		return nil, fmt.Errorf("%w: the grant is for the snapshot %q, and not for %q", api.InvalidArgument, g.Snapshot, snapshot)
	}
	return h.pin(ctx, &api.PinRequest{Target: &api.PinRequest_Snapshot{Snapshot: g.Snapshot}})
}

// newToken returns the token for a request that makes a hold. Under a grant, that is the grant's
// token. Call done once the request has been answered.
func (h *Host) newToken() (token string, done func(), err error) {
	if h.grant == "" {
		return ids.NewToken().String(), func() {}, nil
	}
	g, err := ParseGrant(h.grant)
	if err != nil {
		return "", nil, err
	}
	_, underWay := h.c.grantsInUse.LoadOrStore(g.Token, true)
	if underWay {
		return "", nil, ErrGrantUsed
	}
	done = func() { h.c.grantsInUse.Delete(g.Token) }
	_, abandoned := h.c.grantsAbandoned.Load(g.Token)
	if abandoned || h.journal != nil && h.journal.file.Has(g.Token) {
		done()
		return "", nil, ErrGrantUsed
	}
	return g.Token, done, nil
}

// Terms returns what the hold allows a host to write, or nil if it does not come from a grant.
func (h *held) Terms() *api.Terms {
	hold, _ := h.current()
	return hold.GetTerms()
}
