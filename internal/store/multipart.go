package store

import (
	"context"
	"crypto/sha256"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/parts"
)

// A Multipart is all that a host needs to finish a multipart upload.
type Multipart struct {
	ID       string
	Parts    []Transfer
	Complete Transfer
}

// PresignParts finds or begins a layer's multipart upload, and allows exactly
// the declared parts. It fails with ErrExists once the object is there.
//
// The upload's ID is kept only by the store. If calls race, a layer gets two
// uploads; either makes the same object, and the reconciler aborts the other.
func (l *Layers) PresignParts(ctx context.Context, layer catalog.Layer, sums [][sha256.Size]byte) (Multipart, error) {
	bucket, upload := l.bucket(layer.ID), Upload{Key: l.Key(layer.ID)}
	// In this order, an upload that completes meanwhile is seen by one or the other.
	begun, err := bucket.Uploads(ctx, upload.Key)
	if err != nil {
		return Multipart{}, err
	}
	if exists, err := l.Exists(ctx, layer.ID); err != nil {
		return Multipart{}, err
	} else if exists {
		return Multipart{}, ErrExists
	}
	if len(begun) > 0 && begun[0].Key == upload.Key {
		upload = begun[0]
	} else if upload, err = bucket.Begin(ctx, upload.Key); err != nil {
		return Multipart{}, err
	}
	return bucket.PresignParts(upload, layer.Spec.Size, layer.Spec.PartSize(), sums, transferLife)
}

func (s *s3) Begin(ctx context.Context, key string) (Upload, error) {
	options := minio.PutObjectOptions{UserMetadata: map[string]string{"X-Amz-Checksum-Algorithm": "SHA256"}}
	id, err := s.core.NewMultipartUpload(ctx, s.bucket, key, options)
	return Upload{Key: key, ID: id}, s.failed("begin upload", key, err)
}

func (s *s3) PresignParts(upload Upload, size, partSize int64, sums [][sha256.Size]byte, valid time.Duration) (m Multipart, err error) {
	m = Multipart{ID: upload.ID, Parts: make([]Transfer, len(sums))}
	for i, sum := range sums {
		_, length := parts.Range(size, partSize, i)
		query := url.Values{"uploadId": {upload.ID}, "partNumber": {strconv.Itoa(i + 1)}}
		if m.Parts[i], err = s.presign(http.MethodPut, upload.Key, query, boundTo(length, sum), valid); err != nil {
			return m, err
		}
	}
	m.Complete, err = s.presign(http.MethodPost, upload.Key, url.Values{"uploadId": {upload.ID}}, map[string]string{"If-None-Match": "*"}, valid)
	return m, err
}
