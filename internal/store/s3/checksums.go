package s3

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const declaredBytes, wrongBytes = "declared", "imposter"

// ProbeChecksums uploads other bytes than were declared, as a host could, under an unused key. A store that takes them
// may later report the declared checksum as the object's. So the Client then ignores its checksums, and seals read the bytes.
func (s *Client) ProbeChecksums(ctx context.Context, key string) error {
	if s.ignoresChecksums.Load() {
		return nil
	}
	// A store or its proxy may refuse wrong bytes with a 403 or a 500, or by hanging up. That
	// counts as a refusal if it happens every time, while the right bytes are taken.
	const tries = 4
	for range tries {
		key := key + "-" + rand.Text()
		err := s.uploadProbe(ctx, key, wrongBytes)
		if err == nil {
			s.ignoresChecksums.Store(true)
			return nil
		}
		if s.refusesBytes(err) {
			return nil
		}
		if IsThrottled(err) {
			return s.failed("upload", key, err)
		}
		if err := s.uploadProbe(ctx, key, declaredBytes); err != nil {
			return s.failed("upload", key, err)
		}
	}
	return nil
}

// IgnoresChecksums reports whether ProbeChecksums has seen the store take wrong bytes.
func (s *Client) IgnoresChecksums() bool { return s.ignoresChecksums.Load() }

// uploadProbe sends some bytes with the checksum of declaredBytes, and deletes the object if the store takes them.
func (s *Client) uploadProbe(ctx context.Context, key, sent string) error {
	upload, err := s.PresignPut(key, int64(len(declaredBytes)), sha256.Sum256([]byte(declaredBytes)), time.Hour)
	if err != nil {
		return err
	}
	if _, err := s.exchangePut(ctx, upload, []byte(sent)); err != nil {
		return err
	}
	s.Delete(ctx, []string{key}) // the caller removes old probes
	return nil
}

// refusesBytes reports whether an upload has failed for what it sent, and not for the state of the store.
func (s *Client) refusesBytes(err error) bool {
	return minio.ToErrorResponse(err).StatusCode == http.StatusBadRequest && !errors.Is(s.classify(err), ErrFull)
}
