package auth

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const usualKeyLife = 365 * 24 * time.Hour

// rootKey returns the key under which API keys of a version are signed.
func (g *Guard) rootKey(version uint32) ([]byte, error) {
	key, err := g.ring.Subkey(keyring.APIKeys, keyring.Version(version))
	return key[:], err
}

// isFormerRoot reports whether id names a root key that signs no new API keys.
func (g *Guard) isFormerRoot(id string) bool {
	for version := uint32(1); version < uint32(g.ring.Current()); version++ {
		if id == apikey.RootID(version) {
			return true
		}
	}
	return false
}

func (g *Guard) mayRevokeRoot(ctx context.Context, id string) error {
	if !isRootID(id) || g.isFormerRoot(id) {
		return nil
	}
	if err := g.ring.AwaitNewest(ctx); err != nil {
		return api.Errorf(api.Unavailable, "%v", err)
	}
	if !g.isFormerRoot(id) {
		return api.Errorf(api.InvalidArgument, "credential: there is no later root key, so no API key would work; run tidemark keys add-root first")
	}
	return nil
}

// checkIssued reports the ID of an API key that has no record, which is probably mistyped. It comes
// after the revocation, because a key whose record was lost still works.
func (g *Guard) checkIssued(ctx context.Context, id string) error {
	if !strings.HasPrefix(id, "key-") {
		return nil
	}
	switch _, err := g.bucket.ReadAPIKey(ctx, id); {
	case errors.Is(err, s3.ErrMissing):
		return api.Errorf(api.NotFound, "no key %s was issued, so the one that you mean may still work; find its ID with `tidemark api-key list`", id)
	case err != nil:
		return api.Errorf(api.Unavailable, "%s is revoked, but whether a key has that ID is unknown: %v", id, err)
	}
	return nil
}

// identify returns who has sent a request, or nil if it has no credential. An API key takes
// precedence over a certificate, which a browser may present without being asked to.
func (g *Guard) identify(req *http.Request) (*certs.Identity, error) {
	scheme, secret, _ := strings.Cut(req.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") {
		return g.identifyKey(secret)
	}
	if req.TLS != nil && len(req.TLS.PeerCertificates) > 0 { // the handshake has verified it; see Credential.ServerTLS
		return certs.IdentityOf(req.TLS.PeerCertificates[0]), nil
	}
	return nil, nil
}

func (g *Guard) identifyKey(secret string) (*certs.Identity, error) {
	who, err := g.Grants.Keys.Bearer(secret)
	if errors.Is(err, apikey.ErrNoRoot) {
		return nil, api.Errorf(api.Unavailable, "the API key: %v", err)
	}
	if err != nil {
		return nil, api.Errorf(api.Unauthenticated, "the API key: %v", err)
	}
	return who, nil
}

// CreateApiKey implements api.AccessServiceHandler.
func (g *Guard) CreateApiKey(ctx context.Context, req *api.CreateApiKeyRequest) (*api.CreateApiKeyResponse, error) {
	if err := g.checkPatterns(ctx, req); err != nil {
		return nil, err
	}
	if err := g.ring.AwaitNewest(ctx); err != nil { // The one before it may have leaked.
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	asked := req.GetKey()
	claims := apikey.Claims{
		ID: apikey.NewID(), Name: asked.GetName(), Version: uint32(g.ring.Current()),
		Read: asked.GetRead(), Write: asked.GetWrite(), SignsGrants: asked.GetSignsGrants(), Admin: asked.GetAdmin(), Metrics: asked.GetMetrics(),
		Hosts: asked.GetHosts(), ExpiresMs: cmp.Or(asked.GetExpiresUnixMs(), time.Now().Add(usualKeyLife).UnixMilli()),
	}
	by := identity(ctx)
	if by.IsKey && by.Root != apikey.RootID(claims.Version) {
		// Otherwise the thief of a root key could make a key that outlives the revocation of that root key.
		return nil, denied(by, "was made under an earlier root key, so it may make no more keys; use an admin's certificate")
	}
	if difference := g.Grants.Clocks.Difference().Abs(); asked.GetExpiresUnixMs() == 0 && difference > time.Hour {
		return nil, api.Errorf(api.Unavailable, "this node cannot date the key, because its clock and the store's differ by %v", difference.Round(time.Second))
	}
	if req.Token != "" {
		token, err := ids.ParseToken(req.Token)
		if err != nil {
			return nil, api.Errorf(api.InvalidArgument, "token: %v", err)
		}
		claims.ID = apikey.IDOfRequest(by.ID, token.String())
	}
	key, err := g.issueOnce(ctx, claims, asked.GetExpiresUnixMs())
	if err != nil {
		return nil, err
	}
	g.log.Info("made an API key", "key", claims.ID, "for", claims.Name, "by", by.ID, "name", by.Name)
	return &api.CreateApiKeyResponse{Key: g.describeKey(key.Claims), Secret: key.Secret()}, nil
}

func (g *Guard) describeKey(c apikey.Claims) *api.ApiKey {
	return &api.ApiKey{
		Id: c.ID, Name: c.Name, Read: c.Read, Write: c.Write, SignsGrants: c.SignsGrants, Admin: c.Admin, Metrics: c.Metrics,
		Hosts: c.Hosts, ExpiresUnixMs: c.ExpiresMs, Revoked: g.Grants.Revoked(c.ID) || g.Grants.Revoked(apikey.RootID(c.Version)),
	}
}

// ListApiKeys implements api.AccessServiceHandler.
func (g *Guard) ListApiKeys(ctx context.Context, req *api.ListApiKeysRequest) (*api.ListApiKeysResponse, error) {
	const (
		pageSize    = 200
		readsAtOnce = 16
	)
	all, err := g.bucket.APIKeys(ctx)
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	page := slices.DeleteFunc(all, func(id string) bool { return id <= req.PageToken })
	reply := &api.ListApiKeysResponse{}
	if len(page) > pageSize {
		page = page[:pageSize]
		reply.NextPageToken = page[pageSize-1]
	}
	reply.Keys = make([]*api.ApiKey, len(page))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i, id := range page {
		group.Go(func() (err error) {
			defer panics.Recover("reading an API key's record", &err)
			record, err := g.bucket.ReadAPIKey(ctx, id)
			claims := apikey.Claims{ID: id}
			_ = json.Unmarshal(record, &claims) // a key whose record is damaged is still listed, by its ID
			reply.Keys[i] = g.describeKey(claims)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	return reply, nil
}

// GetCaller implements api.AccessServiceHandler.
func (g *Guard) GetCaller(ctx context.Context, _ *api.GetCallerRequest) (*api.GetCallerResponse, error) {
	return &api.GetCallerResponse{Caller: callerOf(identity(ctx)), Grants: g.Grants.Required}, nil
}
