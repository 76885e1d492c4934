package s3

import (
	"context"
	"net/http"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// signingDateKey is the key of a context's time.Time with which its requests are to be signed.
type signingDateKey struct{}

// A backdatingTransport signs a request again if its context has a date for that. The S3 client
// can sign only with the present time.
type backdatingTransport struct{ bucket *Client }

func (t backdatingTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	date, backdated := req.Context().Value(signingDateKey{}).(time.Time)
	if !backdated {
		return t.bucket.transport.RoundTrip(req)
	}
	req = req.Clone(req.Context())
	if err := t.sign(req, date); err != nil {
		if req.Body != nil {
			req.Body.Close()
		}
		return nil, err
	}
	return t.bucket.transport.RoundTrip(req)
}

func (t backdatingTransport) sign(req *http.Request, date time.Time) error {
	credentials, err := t.bucket.credentials.get()
	if err != nil {
		return err
	}
	req.Header.Del("X-Amz-Security-Token") // The credentials may have been replaced.
	// The signer keeps each day's key, and would not notice that the secret has been replaced.
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	return signer.SignHTTP(req.Context(), *credentials, req, req.Header.Get("X-Amz-Content-Sha256"), "s3", t.bucket.region, date)
}

// WithSigningDate returns a context in which requests are signed as of the date.
func WithSigningDate(ctx context.Context, date time.Time) context.Context {
	return context.WithValue(ctx, signingDateKey{}, date)
}
