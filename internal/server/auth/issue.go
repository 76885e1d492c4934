package auth

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// issueOnce makes a key, or makes again the one that an earlier try has recorded under its ID.
// The record comes first, so that no key exists which an admin cannot find and revoke.
func (g *Guard) issueOnce(ctx context.Context, claims apikey.Claims, askedExpiry int64) (*apikey.Key, error) {
	key, err := g.issue(claims)
	if err != nil {
		return nil, err
	}
	record, _ := json.Marshal(claims) // Issue has just encoded them
	err = g.bucket.RecordAPIKey(ctx, claims.ID, record)
	if err == nil {
		return key, nil
	}
	if errors.Is(err, s3.ErrExists) {
		record, err = g.bucket.ReadAPIKey(ctx, claims.ID)
	}
	var first apikey.Claims
	if err := cmp.Or(err, json.Unmarshal(record, &first)); err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	// The record is not signed, so no right is taken from it.
	claims.Version, claims.ExpiresMs = first.Version, cmp.Or(askedExpiry, first.ExpiresMs)
	if again, _ := json.Marshal(claims); !bytes.Equal(again, record) {
		return nil, api.Errorf(api.TokenMismatch, "the token has already made another key, %s", claims.ID)
	}
	return g.issue(claims)
}

func (g *Guard) issue(claims apikey.Claims) (*apikey.Key, error) {
	root, err := g.rootKey(claims.Version)
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	key, err := apikey.Issue(root, claims)
	if err != nil {
		return nil, api.Errorf(api.InvalidArgument, "%v", err)
	}
	return key, nil
}
