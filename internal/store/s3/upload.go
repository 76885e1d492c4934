package s3

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
)

// Upload streams a layer's object to a bucket that New has made, as a host would. It fails with ErrExists if the key is taken.
func Upload(ctx context.Context, bucket Bucket, key string, size int64, sum [sha256.Size]byte, body io.Reader) error {
	s, isClient := bucket.(*Client)
	if !isClient {
		return errors.ErrUnsupported
	}
	t, err := s.PresignPut(key, size, sum, TransferLife)
	if err != nil {
		return err
	}
	if size == 0 {
		body = http.NoBody
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, t.URL, body)
	if err != nil {
		return err
	}
	req.ContentLength = size
	for name, value := range t.Headers {
		req.Header.Set(name, value)
	}
	resp, err := s.transport.RoundTrip(req)
	if err != nil {
		return s.failed("upload", key, err)
	}
	defer resp.Body.Close()
	reply, _ := io.ReadAll(io.LimitReader(resp.Body, maxSmallObject))
	switch resp.StatusCode {
	case http.StatusOK:
		err = s.versioned(ctx, resp.Header.Get(versionHeader))
	case http.StatusPreconditionFailed:
		err = ErrExists
	default:
		err = parseRefusal(resp.StatusCode, reply)
	}
	return s.failed("upload", key, err)
}
