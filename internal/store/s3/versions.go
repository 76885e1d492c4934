package s3

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

// A reply that names a version does not prove that the bucket keeps versions: Cloudflare R2 names one for
// every PUT, and keeps none. So the client deletes an object of its own, and asks for that version.

const (
	// ProbePrefix is where probes put their objects, each for a moment.
	ProbePrefix = OwnPrefix + "probes/"
	// verdictLasts is how long the outcome of that trial stands.
	verdictLasts = time.Minute
	trialTimeout = 30 * time.Second
)

// A versionVerdict has ErrVersioned, or nil if the versions that the store names are only labels.
type versionVerdict struct {
	err error
	at  time.Time
}

// CheckVersioning implements Bucket. It accepts suspended versioning if a lifecycle rule removes
// the old versions, because a bucket that was once versioned can never be made unversioned.
func (s *Client) CheckVersioning(ctx context.Context) error {
	versioning, err := s.core.GetBucketVersioning(ctx, s.bucket)
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
		return nil // The store has no such setting. Its replies to writes are checked all the same.
	}
	if err != nil {
		return s.failed("ask about versioning of", "", err)
	}
	tolerated := false
	if versioning.Suspended() {
		rules, err := s.rules(ctx)
		if err != nil {
			return fmt.Errorf("%w; it is suspended, but the lifecycle rules cannot be read: %v", ErrVersioned, err)
		}
		tolerated = slices.ContainsFunc(rules, s.expiresOldVersions)
	}
	s.suspended.Store(tolerated)
	switch {
	case versioning.Enabled():
		return ErrVersioned
	case versioning.Suspended() && !tolerated:
		return fmt.Errorf("%w; it is suspended, but no lifecycle rule expires the noncurrent versions", ErrVersioned)
	}
	return nil
}

// namesVersion is false for "null", which is what a bucket whose versioning is suspended calls every new version.
func namesVersion(version string) bool { return version != "" && version != "null" }

// versioned takes the version that the reply to a write has named, and returns ErrVersioned if the bucket keeps versions.
func (s *Client) versioned(ctx context.Context, version string) error {
	if !namesVersion(version) {
		return nil
	}
	known := s.versionVerdict.Load()
	if known != nil && time.Since(known.at) < verdictLasts {
		return known.err
	}
	trial := s.versionTrials.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), trialTimeout)
		defer cancel()
		err := s.tryVersions(ctx)
		if err == nil || errors.Is(err, ErrVersioned) {
			s.versionVerdict.Store(&versionVerdict{err, time.Now()})
			return nil, err
		}
		// The cause is not wrapped, because it is not about the caller's object.
		return nil, fmt.Errorf("the store names versions, and could not be asked whether it keeps them: %v", err)
	})
	if known != nil && known.err == nil {
		return nil // Writes do not wait for the routine repeats.
	}
	select {
	case outcome := <-trial:
		return outcome.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tryVersions returns nil only if the settings, a deletion and a read all show that no version is kept.
func (s *Client) tryVersions(ctx context.Context) error {
	if err := s.CheckVersioning(ctx); errors.Is(err, ErrVersioned) {
		return err
	}
	if s.suspended.Load() { // Such a bucket names a version only once versioning is on again.
		return ErrVersioned
	}
	key := ProbePrefix + rand.Text()
	upload, err := s.presign(http.MethodPut, key, nil, nil, TransferLife)
	if err != nil {
		return err
	}
	header, err := s.exchangePut(ctx, upload, []byte("probe\n"))
	if err != nil {
		return err
	}
	version := header.Get(versionHeader)
	deletion := s.Delete(ctx, []string{key})[0]
	if deletion != nil || !namesVersion(version) {
		return deletion
	}
	download, err := s.presign(http.MethodGet, key, url.Values{"versionId": {version}}, nil, TransferLife)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, download.URL, nil)
	if err != nil {
		return err
	}
	resp, err := s.transport.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusNotFound, http.StatusBadRequest, http.StatusNotImplemented:
		return nil
	case http.StatusOK, http.StatusForbidden: // Only a store that has versions asks for a right to read them.
		return ErrVersioned
	}
	reply, _ := io.ReadAll(io.LimitReader(resp.Body, maxSmallObject))
	return parseRefusal(resp.StatusCode, reply)
}

// deleted returns nil if an entry in the reply to a deletion means that the bytes will really be freed.
func (s *Client) deleted(entry deletion) error {
	if entry.isMarker && !s.suspended.Load() || namesVersion(entry.markerVersion) {
		return ErrVersioned
	}
	return nil
}
