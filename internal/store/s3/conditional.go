package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

const (
	maxSmallObject = 1 << 20
	// maxRead bounds what Read returns. The largest is the head of a claim, which has taken in a chain of increments.
	maxRead = 8 << 20
)

// The forms of an ETag in If-Match. HTTP asks for quotes, but Ceph 16 refuses
// the right ETag unless it comes without them.
const (
	etagUnknown = iota
	etagQuoted
	etagBare
)

// ErrStale means that the store answered a Replace with 412.
var ErrStale = errors.New("the object has another version")

func (s *Client) Read(ctx context.Context, key string) ([]byte, string, error) {
	body, _, header, err := s.core.GetObject(ctx, s.bucket, s.prefix+key, minio.GetObjectOptions{})
	if code(err) == minio.NoSuchKey {
		err = s.confirmMissing(ctx)
	}
	if err != nil {
		return nil, "", s.failed("read", key, err)
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, maxRead+1))
	if err == nil && len(data) > maxRead {
		err = errors.New("the object is too large to be one of Tidemark's records")
	}
	if err != nil {
		return nil, "", s.failed("read", key, err)
	}
	return data, strings.Trim(header.Get("ETag"), `"`), nil
}

// Replace tries both forms of the ETag until the store has accepted one, and
// from then on only that one.
func (s *Client) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	if version == "" {
		// A store would take an empty If-Match for no condition at all.
		return "", s.failed("replace", key, errors.New("the store gave the object no ETag"))
	}
	if s.replacesMissing.Load() {
		if _, err := s.Head(ctx, key); errors.Is(err, ErrMissing) {
			return "", s.failed("replace", key, ErrStale)
		} else if err != nil {
			return "", err
		}
	}
	forms := []int32{s.etagForm.Load()}
	if forms[0] == etagUnknown {
		forms = []int32{etagQuoted, etagBare}
	}
	for _, form := range forms {
		etag := version
		if form == etagQuoted {
			etag = `"` + version + `"`
		}
		newVersion, err := s.put(ctx, key, data, map[string]string{"If-Match": etag})
		if err == nil {
			s.etagForm.Store(form)
		}
		if minio.ToErrorResponse(err).StatusCode != http.StatusPreconditionFailed {
			return newVersion, s.failed("replace", key, err)
		}
	}
	return "", s.failed("replace", key, ErrStale)
}

// ErrReplacesMissing is what ProbeMissingKey finds.
var ErrReplacesMissing = errors.New("it ignores If-Match on a missing key, so nodes look for the object before each such write; upgrade the store")

// ProbeMissingKey tries If-Match on a key that has no object. If the store writes one, Replace makes up
// for that from then on. Otherwise a shard would write its deleted record again, and not notice.
func (s *Client) ProbeMissingKey(ctx context.Context, key string) error {
	_, err := s.put(ctx, key, []byte("probe"), map[string]string{"If-Match": fmt.Sprintf(`"%x"`, md5.Sum(nil))})
	switch status := minio.ToErrorResponse(err).StatusCode; {
	case err == nil:
		s.replacesMissing.Store(true)
		s.Delete(ctx, []string{key})
		return ErrReplacesMissing
	case status == http.StatusNotFound, status == http.StatusPreconditionFailed:
		s.replacesMissing.Store(false)
		return nil
	}
	return s.failed("replace", key, err)
}

// put sends a PUT without the S3 client library, because that puts quotes around every ETag.
func (s *Client) put(ctx context.Context, key string, data []byte, headers map[string]string) (version string, _ error) {
	sum := md5.Sum(data) // the one checksum that every store checks
	headers["Content-Md5"] = base64.StdEncoding.EncodeToString(sum[:])
	t, err := s.presign(http.MethodPut, key, nil, headers, TransferLife)
	if err != nil {
		return "", err
	}
	header, err := s.exchangePut(ctx, t, data)
	if err != nil {
		return "", err
	}
	return strings.Trim(header.Get("ETag"), `"`), s.versioned(ctx, header.Get(versionHeader))
}

// exchangePut returns the headers of the reply, if the store has taken the object.
func (s *Client) exchangePut(ctx context.Context, t Transfer, data []byte) (http.Header, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, t.URL, bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	for name, value := range t.Headers {
		req.Header.Set(name, value)
	}
	resp, err := s.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, _ := io.ReadAll(io.LimitReader(resp.Body, maxSmallObject))
	if resp.StatusCode == http.StatusOK {
		return resp.Header, nil
	}
	return nil, parseRefusal(resp.StatusCode, reply)
}

// parseRefusal builds the S3 client library's error type from a reply to a request that bypassed
// the library.
func parseRefusal(status int, reply []byte) minio.ErrorResponse {
	refusal := minio.ErrorResponse{StatusCode: status}
	_ = xml.Unmarshal(reply, &refusal) // without a body, the status is enough
	refusal.Message = strings.TrimSpace(fmt.Sprintf("status %d %s %s", status, refusal.Code, refusal.Message))
	return refusal
}
