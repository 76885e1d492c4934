package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/internal/config"
)

// An Examination checks how a store behaves. It writes and deletes only its own keys, which no layer can have.
type Examination struct {
	*Client
	Key, spare string
	Data       []byte
	sum        [32]byte
}

// NewExamination returns an examination whose keys begin with key.
func NewExamination(c *Client, key string) *Examination {
	data := []byte(rand.Text())
	return &Examination{Client: c, Key: key, spare: key + "-spare", Data: data, sum: sha256.Sum256(data)}
}

// send makes a presigned request. Its errors never include the URL, because that is a secret.
func send(ctx context.Context, method string, t Transfer, body []byte) (status int, reply []byte, err error) {
	defer waits.Begin(waits.Store).End()
	req, err := http.NewRequestWithContext(ctx, method, t.URL, bytes.NewReader(body))
	if err != nil {
		return 0, nil, errors.Unwrap(err)
	}
	for name, value := range t.Headers {
		req.Header.Set(name, value)
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, nil, errors.Unwrap(err)
	}
	defer resp.Body.Close()
	reply, err = io.ReadAll(io.LimitReader(resp.Body, 1<<20))
	return resp.StatusCode, reply, err
}

// expect sends a request, and returns an error unless the reply has the wanted status.
func expect(ctx context.Context, method string, t Transfer, body []byte, want int) error {
	status, reply, err := send(ctx, method, t, body)
	if err == nil && status != want {
		err = fmt.Errorf("a %s got %w, not %d", method, parseRefusal(status, reply), want)
	}
	return err
}

// Explain says what the failure of the very first request is likely to mean.
func (e *Examination) Explain(err error) error {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	switch cause := e.classify(reply); {
	case errors.Is(cause, ErrFull):
		return advise(cause, "delete snapshots, or raise its quota")
	case errors.Is(cause, ErrRegion):
		return cause
	case reply.StatusCode == http.StatusNotFound:
		return advise(err, "check that the bucket exists, and that addressing suits the store")
	case reply.StatusCode == http.StatusForbidden:
		return advise(err, "check the keys and this machine's clock, and allow s3:PutObject")
	}
	return advise(err, "check url and addressing")
}

// advise adds what to do to an error.
func advise(err error, advice string) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; %s", err, advice)
}

// Upload sends body to a URL that was signed for e.Data.
func (e *Examination) Upload(ctx context.Context, key string, body []byte, want int) error {
	t, err := e.PresignPut(key, int64(len(e.Data)), e.sum, time.Minute)
	if err != nil {
		return err
	}
	return expect(ctx, http.MethodPut, t, body, want)
}

func (e *Examination) Download(ctx context.Context) error {
	t, err := e.PresignGet(e.Key, time.Minute)
	if err != nil {
		return err
	}
	status, got, err := send(ctx, http.MethodGet, t, nil)
	if err == nil && !bytes.Equal(got, e.Data) {
		err = fmt.Errorf("it got status %d, and not the object; allow s3:GetObject", status)
	}
	return err
}

func (e *Examination) CreateOnly(ctx context.Context) error {
	return advise(e.Upload(ctx, e.Key, e.Data, http.StatusPreconditionFailed), "use a store that honours If-None-Match")
}

func (e *Examination) ChecksumBinds(ctx context.Context) error {
	other := bytes.Repeat([]byte{'x'}, len(e.Data))
	return advise(e.Upload(ctx, e.spare, other, http.StatusBadRequest), "use a store that checks "+checksumHeader)
}

// CannotCopy adds a header to a host's upload, with which some stores copy another object instead.
func (e *Examination) CannotCopy(ctx context.Context, key string) error {
	defer e.Delete(ctx, []string{key})
	declared := bytes.Repeat([]byte{'x'}, len(e.Data))
	upload, err := e.PresignPut(key, int64(len(declared)), sha256.Sum256(declared), time.Minute)
	if err != nil {
		return err
	}
	upload.Headers["X-Amz-Copy-Source"] = e.bucket + "/" + e.prefix + e.Key
	status, _, err := send(ctx, http.MethodPut, upload, declared)
	if err != nil || status != http.StatusOK {
		return err
	}
	download, err := e.PresignGet(key, time.Minute)
	if err != nil {
		return err
	}
	_, stored, err := send(ctx, http.MethodGet, download, nil)
	if bytes.Equal(stored, e.Data) {
		return errors.New("it obeys an X-Amz-Copy-Source that is not signed, so any host can read every object; use a store that refuses it")
	}
	return err
}

func (e *Examination) ChecksumKept(ctx context.Context) error {
	info, err := e.core.StatObject(ctx, e.bucket, e.prefix+e.Key, minio.StatObjectOptions{Checksum: true})
	if err == nil && info.ChecksumSHA256 != boundTo(0, e.sum)[checksumHeader] {
		err = errors.New("a HEAD does not return it, so sealing would have to read every byte of every layer")
	}
	return err
}

func (e *Examination) Lists(ctx context.Context) error {
	objects, _, err := e.List(ctx, e.Key, "")
	if err == nil && (len(objects) == 0 || objects[0].Key != e.Key) {
		err = errors.New("a new object is not listed")
	}
	if err != nil && strings.Contains(e.where, "://"+e.bucket+".") {
		return advise(err, `take the bucket's name out of url, and set addressing = "virtual-hosted"`)
	}
	return adviseIfDenied(err, "allow s3:ListBucket")
}

func (e *Examination) Unversioned(ctx context.Context) error {
	err := e.CheckVersioning(ctx)
	if errors.Is(err, ErrVersioned) {
		return advise(err, "docs/how-to/stores.md says what to do")
	}
	return adviseIfDenied(err, "allow s3:GetBucketVersioning")
}

func (e *Examination) Closed(ctx context.Context) error {
	signed, err := e.PresignGet(e.Key, time.Minute)
	if err != nil {
		return err
	}
	bare, _, _ := strings.Cut(signed.URL, "?")
	return advise(errors.Join(
		expect(ctx, http.MethodGet, Transfer{URL: bare}, nil, http.StatusForbidden),
		expect(ctx, http.MethodDelete, Transfer{URL: bare}, nil, http.StatusForbidden),
		expect(ctx, http.MethodDelete, signed, nil, http.StatusForbidden),
	), "take away the bucket's public access")
}

func (e *Examination) Harmless(ctx context.Context, c config.Store) error {
	bucket, err := New(c)
	if err != nil {
		return err
	}
	hosts := bucket.(*Client)
	_, overwritten := hosts.core.PutObject(ctx, e.bucket, e.prefix+e.Key, bytes.NewReader(nil), 0, "", "", minio.PutObjectOptions{DisableContentSha256: true})
	for verb, err := range map[string]error{"overwrite": overwritten, "delete": hosts.core.RemoveObject(ctx, e.bucket, e.prefix+e.Key, minio.RemoveObjectOptions{})} {
		if err == nil {
			return fmt.Errorf("their key could %s an object; apply the policy in docs/how-to/security.md", verb)
		} else if code(err) != minio.AccessDenied {
			return fmt.Errorf("trying to %s with their key: %w", verb, err)
		}
	}
	deleteErrs := hosts.Delete(ctx, []string{e.Key})
	if deleteErrs[0] == nil {
		return errors.New("their key could delete in a batch; apply the policy in docs/how-to/security.md")
	}
	return nil
}

func (e *Examination) Deletes(ctx context.Context, probeKey string) error {
	if err := cmp.Or(e.Delete(ctx, []string{e.Key, e.spare, probeKey})...); err != nil {
		return adviseIfDenied(err, "allow s3:DeleteObject on the objects, and for Ceph on the bucket itself too")
	}
	if err := e.Verify(ctx, e.Key, int64(len(e.Data)), e.sum); !errors.Is(err, ErrMissing) {
		return errors.Join(errors.New("a deleted object is not said to be missing"), err)
	}
	return nil
}

// adviseIfDenied adds advice about permissions only to an error that is about them.
func adviseIfDenied(err error, advice string) error {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	if reply.Code != minio.AccessDenied {
		return err
	}
	return advise(err, advice)
}
