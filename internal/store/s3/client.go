package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/singleflight"

	"github.com/tidemark/tidemark/internal/config"
)

const (
	// PageSize is the most keys that S3 lists or deletes in one request.
	PageSize       = 1000
	checksumHeader = "X-Amz-Checksum-Sha256"
	versionHeader  = "X-Amz-Version-Id"
	lengthHeader   = "Content-Length"
)

type Client struct {
	core        *minio.Core
	transport   *datedTransport
	credentials *credentialCache
	place       bucketURL
	presigner   atomic.Pointer[presigner] // the presigner for the latest credentials
	bucket      string
	prefix      string // of every key; it is empty, or ends with a slash
	region      string
	where       string // for errors
	// uploadHeaders has blanks for the size and the checksum.
	uploadHeaders map[string]string
	glances       glanceConns

	etagForm  atomic.Int32 // the form of If-Match that the store has accepted
	suspended atomic.Bool  // CheckVersioning has accepted suspended versioning

	versionVerdict atomic.Pointer[versionVerdict]
	versionTrials  singleflight.Group

	ignoresChecksums atomic.Bool // see ProbeChecksums
	replacesMissing  atomic.Bool // see ProbeMissingKey
}

// New returns a bucket of an S3-compatible store. It does not use the network.
func New(c config.Store) (Bucket, error) { return newOneOf(c, 1) }

// newOneOf is New for one of so many buckets, which share the process's descriptors.
func newOneOf(c config.Store, buckets int) (Bucket, error) {
	u, err := url.Parse(c.URL)
	if err != nil {
		return nil, fmt.Errorf("store: %w", err)
	}
	if err := refuseByName(u, c.Bucket); err != nil {
		return nil, fmt.Errorf("store %s: %w", c.URL, err)
	}
	region, err := regionOf(c, u)
	if err != nil {
		return nil, fmt.Errorf("store %s: %w", c.URL, err)
	}
	transport := &datedTransport{Transport: &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: 10 * time.Second}).DialContext,
		TLSHandshakeTimeout: 10 * time.Second,
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}}
	s := &Client{transport: transport, bucket: c.Bucket, prefix: c.KeyPrefix(), region: region, where: c.URL + "/" + c.Bucket}
	transport.layersPrefix = s.prefix + LayersPrefix
	transport.layerConns = maxLayerConns(buckets)
	s.glances.inUse = make(chan struct{}, 2*transport.layerConns)
	s.glances.reading = make(chan struct{}, transport.layerConns/2)
	s.uploadHeaders = uploadHeaders(s3utils.IsAmazonEndpoint(*u))
	s.credentials = newCredentialCache(c, region, s.ClockOffset)
	options := minio.Options{
		Creds:        credentials.New(s.credentials),
		Secure:       u.Scheme == "https",
		Region:       region,
		MaxRetries:   1, // this counts the first attempt
		Transport:    transport,
		BucketLookup: lookups[c.Addressing],
	}
	s.core, err = newCore(u, options, c.Bucket)
	if err == nil {
		s.place, err = locate(u, options, c.Bucket)
	}
	if err != nil {
		return nil, fmt.Errorf("store %s: %w", c.URL, err)
	}
	s.glances.origin = sync.OnceValue(s.directOrigin)
	return s, nil
}

// Address returns the store's URL and the bucket's name.
func (s *Client) Address() string { return s.where }

// signer returns the presigner of the present credentials.
func (s *Client) signer() (*presigner, error) {
	present, err := s.credentials.get()
	if err != nil {
		return nil, err
	}
	signer := s.presigner.Load()
	if signer != nil && signer.credentials == present {
		return signer, nil
	}
	signer = &presigner{bucketURL: s.place, credentials: present, region: s.region}
	s.presigner.Store(signer)
	return signer, nil
}

func (s *Client) Session() Session { return s.credentials.session() }

// OpenAll is New for each of a repository's stores.
func OpenAll(stores []config.Store) (buckets []Bucket, err error) {
	buckets = make([]Bucket, len(stores))
	for i, s := range stores {
		buckets[i], err = newOneOf(s, len(stores))
		if err != nil {
			return nil, err
		}
	}
	return buckets, nil
}

// failed adds the request and the store to an error. It returns nil for nil.
func (s *Client) failed(verb, key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s/%s%s: %w", verb, s.where, s.prefix, key, s.classify(err))
}

func code(err error) string { return minio.ToErrorResponse(err).Code }

// IsNoSuchKey reports whether the store has answered a Create with NoSuchKey, as only a broken one does.
func IsNoSuchKey(err error) bool {
	var response minio.ErrorResponse
	return errors.As(err, &response) && response.Code == minio.NoSuchKey
}

func (s *Client) Create(ctx context.Context, key string, data []byte) error {
	sum := sha256.Sum256(data)
	options := minio.PutObjectOptions{
		DisableContentSha256: true, // this turns off chunked signing; the whole body is signed
		UserMetadata:         map[string]string{checksumHeader: base64.StdEncoding.EncodeToString(sum[:])},
	}
	options.SetMatchETagExcept("*")
	info, err := s.core.PutObject(ctx, s.bucket, s.prefix+key, bytes.NewReader(data), int64(len(data)), "", hex.EncodeToString(sum[:]), options)
	if code(err) == minio.PreconditionFailed {
		err = ErrExists
	} else if err == nil {
		err = s.versioned(ctx, info.VersionID)
	}
	return s.failed("create", key, err)
}

func (s *Client) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	body, _, _, err := s.core.GetObject(ctx, s.bucket, s.prefix+key, minio.GetObjectOptions{})
	if code(err) == minio.NoSuchKey {
		err = s.confirmMissing(ctx)
	}
	return body, s.failed("read", key, err)
}

func (s *Client) OpenFrom(ctx context.Context, key string, offset int64) (io.ReadCloser, string, error) {
	var options minio.GetObjectOptions
	from := fmt.Sprintf("%d-", offset)
	if offset > 0 {
		options.Set("Range", "bytes="+from)
	}
	body, _, header, err := s.core.GetObject(ctx, s.bucket, s.prefix+key, options)
	if code(err) == minio.NoSuchKey {
		err = s.confirmMissing(ctx)
	}
	if err != nil {
		return nil, "", s.failed("read", key, err)
	}
	if offset > 0 && !strings.HasPrefix(header.Get("Content-Range"), "bytes "+from) {
		body.Close()
		return nil, "", s.failed("read", key, errors.New("the store did not send the range that was asked for"))
	}
	return body, strings.Trim(header.Get("ETag"), `"`), nil
}

// confirmMissing returns ErrMissing if the bucket is there. The client reports
// any 404 that it cannot parse as a missing key, even one from a wrong server.
func (s *Client) confirmMissing(ctx context.Context) error {
	exists, err := s.core.BucketExists(ctx, s.bucket)
	switch {
	case minio.ToErrorResponse(err).StatusCode == http.StatusForbidden:
		// The role may list only its prefix. That shows the bucket too, at twelve times the price.
		_, err := s.listPage(ctx, url.Values{"list-type": {"2"}, "prefix": {s.prefix + OwnPrefix}, "max-keys": {"1"}})
		return cmp.Or(err, ErrMissing)
	case err != nil:
		return err
	case !exists:
		return errors.New("the bucket does not exist")
	}
	return ErrMissing
}

func (s *Client) Verify(ctx context.Context, key string, size int64, sum [32]byte) error {
	head, err := s.Head(ctx, key)
	switch {
	case err != nil:
		return err
	case head.Size != size, head.HasChecksum && head.SHA256 != sum:
		return s.failed("verify", key, ErrMismatch)
	case !head.HasChecksum:
		return s.verifyBytes(ctx, key, size, sum)
	}
	return nil
}

func (s *Client) Head(ctx context.Context, key string) (Head, error) {
	resp, err := s.head(ctx, key)
	switch {
	case err != nil:
	case resp.StatusCode == http.StatusNotFound:
		// The reply to a HEAD does not say whether the key or the bucket is missing.
		err = s.confirmMissing(ctx)
	case resp.StatusCode != http.StatusOK:
		err = minio.ErrorResponse{StatusCode: resp.StatusCode, Message: resp.Status}
	case resp.ContentLength < 0:
		err = errors.New("the store's reply has no size")
	}
	if err != nil {
		return Head{}, s.failed("head", key, err)
	}
	head := Head{Size: resp.ContentLength, ETag: strings.Trim(resp.Header.Get("ETag"), `"`)}
	if written, err := http.ParseTime(resp.Header.Get("Last-Modified")); err == nil {
		head.Written = written.UnixMilli()
	}
	if s.ignoresChecksums.Load() {
		return head, nil
	}
	stored, err := base64.StdEncoding.DecodeString(resp.Header.Get(checksumHeader))
	if err == nil && len(stored) == sha256.Size {
		head.SHA256 = [sha256.Size]byte(stored)
		head.HasChecksum = true
	}
	return head, nil
}

var askForChecksum = map[string]string{"X-Amz-Checksum-Mode": "ENABLED"}

// head sends a HEAD without the S3 client library. One is sent for every layer that is sealed, and
// the library would double its cost.
func (s *Client) head(ctx context.Context, key string) (*http.Response, error) {
	t, err := s.presign(http.MethodHead, key, nil, askForChecksum, TransferLife)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, t.URL, nil)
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
	return resp, resp.Body.Close()
}

func (s *Client) verifyBytes(ctx context.Context, key string, size int64, sum [32]byte) error {
	body, err := s.Open(ctx, key)
	if err != nil {
		return err
	}
	defer body.Close()
	hash := sha256.New()
	n, err := io.Copy(hash, body)
	if err == nil && (n != size || [sha256.Size]byte(hash.Sum(nil)) != sum) {
		err = ErrMismatch
	}
	return s.failed("verify", key, err)
}

func (s *Client) PresignPut(key string, size int64, sum [32]byte, valid time.Duration) (Transfer, error) {
	signer, err := s.signer()
	if err != nil {
		return Transfer{}, s.failed("presign", key, err)
	}
	length := strconv.FormatInt(size, 10)
	checksum := base64.StdEncoding.EncodeToString(sum[:])
	headers := maps.Clone(s.uploadHeaders)
	headers[lengthHeader] = length
	headers[checksumHeader] = checksum
	t := signer.recent(&signer.puts, http.MethodPut, s.uploadHeaders, valid, s.signingTime())
	return Transfer{URL: t.url(s.prefix+key, length, checksum), Headers: headers}, nil
}

// uploadHeaders returns the headers that make a store refuse any other bytes than those declared, and any overwrite.
func uploadHeaders(isAmazon bool) map[string]string {
	headers := map[string]string{lengthHeader: blank, checksumHeader: blank, "If-None-Match": "*"}
	if !isAmazon {
		maps.Copy(headers, onlyAnUpload)
	}
	return headers
}

// onlyAnUpload are headers that are signed into a host's PUT, so that the host cannot give them
// other values. Amazon S3 refuses X-Amz headers that are not signed, but Ceph obeys them. A host
// could then add X-Amz-Copy-Source and X-Amz-Acl, and read any object that the nodes can. A plain
// PUT ignores the range and the condition, and they make any copy fail.
var onlyAnUpload = map[string]string{
	"X-Amz-Acl":                  "private",
	"X-Amz-Copy-Source-If-Match": "none",
	"X-Amz-Copy-Source-Range":    "none",
}

// boundTo returns the headers that make a store refuse any other bytes.
func boundTo(size int64, sum [32]byte) map[string]string {
	return map[string]string{lengthHeader: strconv.FormatInt(size, 10), checksumHeader: base64.StdEncoding.EncodeToString(sum[:])}
}

func (s *Client) PresignGet(key string, valid time.Duration) (Transfer, error) {
	return s.presign(http.MethodGet, key, nil, nil, valid)
}

func (s *Client) presign(method, key string, query url.Values, headers map[string]string, valid time.Duration) (Transfer, error) {
	signer, err := s.signer()
	if err != nil {
		return Transfer{}, s.failed("presign", key, err)
	}
	return Transfer{URL: signer.url(s.signingTime(), method, s.prefix+key, query, headers, valid), Headers: headers}, nil
}
