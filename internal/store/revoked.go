package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// revokedPrefix does not name the repository, so that a revocation holds for
// whichever catalog has the bucket.
const revokedPrefix = "tidemark/revoked/"

// Revoke records that a credential is revoked. It can be repeated.
func (l *Layers) Revoke(ctx context.Context, credential, by string) error {
	if err := l.buckets[0].Create(ctx, revokedPrefix+credential, fmt.Appendf(nil, "revoked by %s\n", by)); !errors.Is(err, s3.ErrExists) {
		return err
	}
	return nil
}

// Revoked lists the credentials that Revoke was called for.
func (l *Layers) Revoked(ctx context.Context) ([]string, error) { return l.under(ctx, revokedPrefix) }
