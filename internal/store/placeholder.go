package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// A create-only URL works again once its object has been deleted, and no URL can be revoked. So its bearer
// could store bytes for which nobody is charged. Where that matters, the node first creates the object
// as a placeholder of a few random bytes, and the URL can only replace that very placeholder. Deleting
// the object then ends the URL too (journal/bugs/a-deleted-layer-can-be-uploaded-again.md).

// noVersion is the ETag of no object.
const noVersion = "00000000000000000000000000000000"

// placeholderSize is never the size of the upload, which tells the two apart.
func placeholderSize(uploadSize int64) int64 {
	const usual = 16
	if uploadSize == usual {
		return usual + 1
	}
	return usual
}

// isPlaceholder reports whether the store shows the placeholder of an open layer's object, and so not its upload.
func isPlaceholder(layer schema.Layer, n int, head Head) bool {
	return layer.OverPlaceholders && layer.State == schema.Open && head.Size == placeholderSize(layer.Spec.ObjectSize(n))
}

// PresignOverPlaceholders is PresignPut for layers whose URLs must end with their objects. It may
// create placeholders, so the caller must make sure that the layers are still open afterwards.
func (l *Layers) PresignOverPlaceholders(ctx context.Context, layers []schema.Layer, sums [][][32]byte) ([][]Transfer, error) {
	puts := make([][]Transfer, len(layers))
	for i, layer := range layers {
		if err := checkSums(layer, sums[i]); err != nil {
			return nil, err
		}
		puts[i] = make([]Transfer, layer.Spec.Objects())
	}
	errs := make([]error, len(layers))
	eachObject(layers, errs, func(i, n int) (err error) {
		id := layers[i].ID
		puts[i][n], err = l.bucket(id).PresignOverPlaceholder(ctx, l.repository.PartKey(id, n), layers[i].Spec.ObjectSize(n), sums[i][n], TransferLife)
		return err
	})
	if err := clearest(errs); err != nil {
		return nil, fmt.Errorf("preparing the upload: %v", err) // this is no answer about an object
	}
	return puts, nil
}

func (g *guard) PresignOverPlaceholder(ctx context.Context, key string, size int64, sum [32]byte, valid time.Duration) (Transfer, error) {
	if err := g.mayUpload(); err != nil {
		return Transfer{}, err
	}
	if err := g.mayRely(); err != nil { // the placeholder must never overwrite an upload
		return Transfer{}, err
	}
	g.ballast.expect(size)
	t, err := g.Bucket.PresignOverPlaceholder(ctx, key, size, sum, valid)
	return t, g.notice(g.ballast.notice(err))
}

func (s *s3) PresignOverPlaceholder(ctx context.Context, key string, size int64, sum [32]byte, valid time.Duration) (Transfer, error) {
	version, err := s.placeholder(ctx, key, size)
	if err != nil {
		return Transfer{}, err
	}
	if version == "" { // a store would take an empty If-Match for no condition at all
		return Transfer{}, s.failed("presign", key, errors.New("the store gave the object no ETag"))
	}
	if s.etagForm.Load() != etagBare {
		version = `"` + version + `"`
	}
	return s.presignUpload(key, size, sum, "If-Match", version, valid)
}

// placeholder returns the ETag of an object's placeholder, and creates that if there is no object.
// If the object has been uploaded, it returns noVersion.
func (s *s3) placeholder(ctx context.Context, key string, uploadSize int64) (version string, _ error) {
	head, err := s.Head(ctx, key)
	if errors.Is(err, ErrMissing) {
		data := make([]byte, placeholderSize(uploadSize))
		rand.Read(data) // so that no URL for an earlier placeholder fits this one
		version, err = s.put(ctx, key, data, map[string]string{"If-None-Match": "*"})
		exists := minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed
		if err == nil && version != "" || err != nil && !exists {
			return version, s.failed("create", key, err)
		}
		head, err = s.Head(ctx, key)
	}
	if err == nil && head.Size == uploadSize {
		return noVersion, nil
	}
	return head.ETag, err
}
