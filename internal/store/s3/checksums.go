package s3

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// ProbeChecksums uploads other bytes than were declared, as a host could, under an unused key. A store that takes them
// may later report the declared checksum as the object's. So the Client then ignores its checksums, and seals read the bytes.
func (s *Client) ProbeChecksums(ctx context.Context, key string) error {
	if s.ignoresChecksums.Load() {
		return nil
	}
	declared, sent := []byte("declared"), []byte("imposter")
	upload, err := s.PresignPut(key, int64(len(declared)), sha256.Sum256(declared), time.Hour)
	if err != nil {
		return err
	}
	_, err = s.sendPut(ctx, upload, sent)
	if err == nil || errors.Is(err, ErrVersioned) {
		s.ignoresChecksums.Store(true)
		s.Delete(ctx, []string{key}) // the caller removes old probes
		return nil
	}
	if s.refusesBytes(err) {
		return nil
	}
	return s.failed("upload", key, err)
}

// refusesBytes reports whether an upload has failed for what it sent, and not for the state of the store.
func (s *Client) refusesBytes(err error) bool {
	status := minio.ToErrorResponse(err).StatusCode
	isBusy := status == http.StatusRequestTimeout || status == http.StatusTooManyRequests
	if isBusy || errors.Is(s.classify(err), ErrFull) {
		return false
	}
	return status/100 == 4
}
