package store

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

	"github.com/tidemark/tidemark/internal/config"
)

// A Finding is the outcome of one of Examine's checks.
type Finding struct {
	Check string
	Err   error // nil if it passed
}

// An examination writes and deletes only its own keys, which no layer can have.
type examination struct {
	*s3
	key, spare string
	data       []byte
	sum        [32]byte
}

// Examine tests everything that Tidemark relies on in a bucket. If hosts is not nil, it has the
// hosts' own credentials for the bucket, and Examine checks that those cannot delete or overwrite.
func Examine(ctx context.Context, c config.Store, hosts *config.Store) []Finding {
	bucket, err := NewS3(c)
	if err != nil {
		return []Finding{{"the store's URL", err}}
	}
	e := &examination{s3: bucket.(*s3), key: "tidemark/doctor/" + rand.Text(), data: []byte(rand.Text())}
	e.spare = e.key + "-spare"
	e.sum = sha256.Sum256(e.data)
	if err := e.upload(ctx, e.key, e.data, http.StatusOK); err != nil {
		return []Finding{{"a presigned PUT works", e.explain(err)}}
	}
	probe := newProbe(bucket)
	probe.key = e.key + "-probe"
	findings := []Finding{
		{"a presigned PUT works", nil},
		{"a presigned GET works", e.download(ctx)},
		{"a PUT can be create-only", cmp.Or(probe.createOnly(ctx), e.createOnly(ctx))},
		{"a PUT can be conditional on the ETag", probe.ifMatch(ctx)},
		{"a PUT is bound to its checksum", e.checksumBinds(ctx)},
		{"the checksum is kept", e.checksumKept(ctx)},
		{"a presigned PUT cannot copy", e.cannotCopy(ctx, e.key+"-copy")},
		{"nodes can list", e.lists(ctx)},
		{"versioning is off", e.unversioned(ctx)},
		{"no lifecycle rule takes objects away", e.checkRules(ctx)},
		{"the marker is there, if the bucket is in use", e.marked(ctx)},
		{"this machine's clock agrees with the store's", wrongClock(bucket, clockWarning)},
		{"strangers and presigned URLs cannot delete", e.closed(ctx)},
	}
	if hosts != nil {
		findings = append(findings, Finding{"hosts cannot delete or overwrite", e.harmless(ctx, *hosts)})
	}
	return append(findings, Finding{"nodes can delete", e.deletes(ctx, probe.key)})
}

// send makes a presigned request. Its errors never include the URL, because that is a secret.
func send(ctx context.Context, method string, t Transfer, body []byte) (status int, reply []byte, err error) {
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

// explain says what the failure of the very first request is likely to mean.
func (e *examination) explain(err error) error {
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

// upload sends body to a URL that was signed for e.data.
func (e *examination) upload(ctx context.Context, key string, body []byte, want int) error {
	t, err := e.PresignPut(key, int64(len(e.data)), e.sum, time.Minute)
	if err != nil {
		return err
	}
	return expect(ctx, http.MethodPut, t, body, want)
}

func (e *examination) download(ctx context.Context) error {
	t, err := e.PresignGet(e.key, time.Minute)
	if err != nil {
		return err
	}
	status, got, err := send(ctx, http.MethodGet, t, nil)
	if err == nil && !bytes.Equal(got, e.data) {
		err = fmt.Errorf("it got status %d, and not the object; allow s3:GetObject", status)
	}
	return err
}

func (e *examination) createOnly(ctx context.Context) error {
	return advise(e.upload(ctx, e.key, e.data, http.StatusPreconditionFailed), "use a store that honours If-None-Match")
}

func (e *examination) checksumBinds(ctx context.Context) error {
	other := bytes.Repeat([]byte{'x'}, len(e.data))
	return advise(e.upload(ctx, e.spare, other, http.StatusBadRequest), "use a store that checks "+checksumHeader)
}

// cannotCopy adds a header to a host's upload, with which some stores copy another object instead.
func (e *examination) cannotCopy(ctx context.Context, key string) error {
	defer e.Delete(ctx, []string{key})
	declared := bytes.Repeat([]byte{'x'}, len(e.data))
	upload, err := e.PresignPut(key, int64(len(declared)), sha256.Sum256(declared), time.Minute)
	if err != nil {
		return err
	}
	upload.Headers["X-Amz-Copy-Source"] = e.bucket + "/" + e.prefix + e.key
	status, _, err := send(ctx, http.MethodPut, upload, declared)
	if err != nil || status != http.StatusOK {
		return err
	}
	download, err := e.PresignGet(key, time.Minute)
	if err != nil {
		return err
	}
	_, stored, err := send(ctx, http.MethodGet, download, nil)
	if bytes.Equal(stored, e.data) {
		return errors.New("it obeys an X-Amz-Copy-Source that is not signed, so any host can read every object; use a store that refuses it")
	}
	return err
}

func (e *examination) checksumKept(ctx context.Context) error {
	info, err := e.core.StatObject(ctx, e.bucket, e.prefix+e.key, minio.StatObjectOptions{Checksum: true})
	if err == nil && info.ChecksumSHA256 != boundTo(0, e.sum)[checksumHeader] {
		err = errors.New("a HEAD does not return it, so sealing would have to read every byte of every layer")
	}
	return err
}

func (e *examination) lists(ctx context.Context) error {
	objects, _, err := e.List(ctx, e.key, "")
	if err == nil && (len(objects) == 0 || objects[0].Key != e.key) {
		err = errors.New("a new object is not listed")
	}
	if err != nil && strings.Contains(e.where, "://"+e.bucket+".") {
		return advise(err, `take the bucket's name out of url, and set addressing = "virtual-hosted"`)
	}
	return adviseIfDenied(err, "allow s3:ListBucket")
}

func (e *examination) unversioned(ctx context.Context) error {
	err := e.CheckVersioning(ctx)
	if errors.Is(err, ErrVersioned) {
		return advise(err, "docs/how-to/stores.md says what to do")
	}
	return adviseIfDenied(err, "allow s3:GetBucketVersioning")
}

func (e *examination) marked(ctx context.Context) error {
	_, err := readMarker(ctx, e.s3)
	if !errors.Is(err, ErrMissing) {
		return err
	}
	return checkUnused(ctx, e.s3)
}

func (e *examination) closed(ctx context.Context) error {
	signed, err := e.PresignGet(e.key, time.Minute)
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

func (e *examination) harmless(ctx context.Context, c config.Store) error {
	bucket, err := NewS3(c)
	if err != nil {
		return err
	}
	hosts := bucket.(*s3)
	_, overwritten := hosts.core.PutObject(ctx, e.bucket, e.prefix+e.key, bytes.NewReader(nil), 0, "", "", minio.PutObjectOptions{DisableContentSha256: true})
	for verb, err := range map[string]error{"overwrite": overwritten, "delete": hosts.core.RemoveObject(ctx, e.bucket, e.prefix+e.key, minio.RemoveObjectOptions{})} {
		if err == nil {
			return fmt.Errorf("their key could %s an object; apply the policy in docs/how-to/security.md", verb)
		} else if code(err) != minio.AccessDenied {
			return fmt.Errorf("trying to %s with their key: %w", verb, err)
		}
	}
	deleteErrs := hosts.Delete(ctx, []string{e.key})
	if deleteErrs[0] == nil {
		return errors.New("their key could delete in a batch; apply the policy in docs/how-to/security.md")
	}
	return nil
}

func (e *examination) deletes(ctx context.Context, probeKey string) error {
	if err := cmp.Or(e.Delete(ctx, []string{e.key, e.spare, probeKey})...); err != nil {
		return adviseIfDenied(err, "allow s3:DeleteObject on the objects, and for Ceph on the bucket itself too")
	}
	if err := e.Verify(ctx, e.key, int64(len(e.data)), e.sum); !errors.Is(err, ErrMissing) {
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
