package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// maxReply is far more than a page of the longest keys takes. A longer reply is cut short, and so refused.
const maxReply = 16 << 20

// signingDateKey is the key of a context's time.Time with which its requests are to be signed.
type signingDateKey struct{}

// WithSigningDate returns a context in which Delete signs as of the date.
func WithSigningDate(ctx context.Context, date time.Time) context.Context {
	return context.WithValue(ctx, signingDateKey{}, date)
}

// askBucket sends a request about the whole bucket, and returns what the root of the reply's XML contains.
// The S3 client library can sign only with the present time, and takes ten times as long to read a page of keys.
func (s *Client) askBucket(ctx context.Context, method string, query url.Values, body []byte) (markup, error) {
	reply, err := s.exchange(ctx, method, query, body)
	if err != nil {
		return nil, err
	}
	if !bytes.HasSuffix(reply.root.name, []byte("Result")) {
		return nil, errGarbled
	}
	return reply.root.content, nil
}

// readSetting decodes one of the bucket's settings.
func (s *Client) readSetting(ctx context.Context, query url.Values, setting any) error {
	reply, err := s.exchange(ctx, http.MethodGet, query, nil)
	if err != nil {
		return err
	}
	return xml.Unmarshal(reply.text, setting)
}

// A document is a reply that is no refusal.
type document struct {
	text []byte
	root element
}

func (s *Client) exchange(ctx context.Context, method string, query url.Values, body []byte) (*document, error) {
	req, err := s.signedRequest(ctx, method, query, body)
	if err != nil {
		return nil, err
	}
	resp, err := s.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(resp.Body, maxReply))
	if err != nil {
		return nil, err
	}
	root, _, err := markup(reply).next()
	if resp.StatusCode != http.StatusOK || string(root.name) == "Error" {
		refusal := parseRefusal(resp.StatusCode, reply)
		refusal.Region = cmp.Or(refusal.Region, resp.Header.Get("X-Amz-Bucket-Region"))
		if resp.StatusCode == http.StatusForbidden {
			refusal.Code = cmp.Or(refusal.Code, minio.AccessDenied)
		}
		return nil, refusal
	}
	if err != nil {
		return nil, errGarbled
	}
	return &document{reply, root}, nil
}

func (s *Client) signedRequest(ctx context.Context, method string, query url.Values, body []byte) (*http.Request, error) {
	credentials, err := s.credentials.get()
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, method, s.place.origin+s.place.path+"?"+s3utils.QueryEncode(query), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if len(body) > 0 {
		sum := md5.Sum(body)
		req.Header.Set("Content-Md5", base64.StdEncoding.EncodeToString(sum[:]))
	}
	sum := sha256.Sum256(body)
	payload := hex.EncodeToString(sum[:])
	req.Header.Set("X-Amz-Content-Sha256", payload)
	date, backdated := ctx.Value(signingDateKey{}).(time.Time)
	if !backdated {
		date = time.Now()
	}
	// The signer keeps each day's key, and would not notice that the secret has been replaced.
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	return req, signer.SignHTTP(ctx, *credentials, req, payload, "s3", s.region, date)
}
