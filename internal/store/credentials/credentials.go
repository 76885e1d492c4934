// Package credentials keeps the records of API keys and the list of revoked credentials in a bucket.
package credentials

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	// apiKeysPrefix has a record of what each API key may do, for admins to list. The
	// records have no secret, and no key depends on its record.
	apiKeysPrefix = "tidemark/api-keys/"
	// RevokedPrefix does not name the repository, so that a revocation holds for
	// whichever catalog has the bucket.
	RevokedPrefix = "tidemark/revoked/"
)

// Prefixes begin the keys of all records. No record ever changes.
var Prefixes = []string{apiKeysPrefix, RevokedPrefix}

// Records are those in a repository's first bucket.
type Records struct{ bucket s3.Bucket }

// In returns a bucket's records.
func In(bucket s3.Bucket) Records { return Records{bucket} }

// RecordAPIKey stores the record of a new key.
func (r Records) RecordAPIKey(ctx context.Context, id string, record []byte) error {
	return r.bucket.Create(ctx, apiKeysPrefix+id, record)
}

// APIKeys lists the IDs of the keys that have a record, in order.
func (r Records) APIKeys(ctx context.Context) ([]string, error) {
	return s3.NamesUnder(ctx, r.bucket, apiKeysPrefix)
}

// ReadAPIKey returns a key's record.
func (r Records) ReadAPIKey(ctx context.Context, id string) ([]byte, error) {
	record, _, err := r.bucket.Read(ctx, apiKeysPrefix+id)
	return record, err
}

// Revoke records that a credential is revoked. It can be repeated.
func (r Records) Revoke(ctx context.Context, credential, by string) error {
	err := r.bucket.Create(ctx, RevokedPrefix+credential, fmt.Appendf(nil, "revoked by %s\n", by))
	if errors.Is(err, s3.ErrExists) {
		return nil
	}
	return err
}

// Revoked lists the credentials that Revoke was called for.
func (r Records) Revoked(ctx context.Context) ([]string, error) {
	return s3.NamesUnder(ctx, timedPages{r.bucket}, RevokedPrefix)
}

// timedPages limits the time of each page of a listing. A limit for the whole would fail a long one every time.
type timedPages struct{ s3.Bucket }

func (b timedPages) List(ctx context.Context, prefix, after string) ([]s3.Object, bool, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return b.Bucket.List(ctx, prefix, after)
}
