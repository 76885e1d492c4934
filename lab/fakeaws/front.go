package fakeaws

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/tidemark/tidemark/internal/config"
)

const (
	region          = "us-east-1"
	unsignedPayload = "UNSIGNED-PAYLOAD"
	payloadHeader   = "X-Amz-Content-Sha256"
	tokenParameter  = "X-Amz-Security-Token"
)

// signer is AWS's own, so it checks the nodes' signatures independently of the code that made them.
var signer = v4.NewSigner(func(o *v4.SignerOptions) {
	o.DisableURIPathEscaping = true
	o.DisableHeaderHoisting = true
})

// A Front accepts only requests that are signed by a session that has not ended, and
// that carry its token. It passes them on to a store, signed with that store's fixed key.
type Front struct {
	issuer *Issuer
	store  config.Store
	proxy  *httputil.ReverseProxy

	// These count the requests that came too late, and those that were wrong in any other way.
	Expired, Forged atomic.Int64
}

// NewFront returns a front for a store, which accepts an Issuer's sessions.
func NewFront(issuer *Issuer, store config.Store) (*Front, error) {
	target, err := url.Parse(store.URL)
	if err != nil {
		return nil, err
	}
	f := &Front{issuer: issuer, store: store}
	f.proxy = &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(target)
			f.signAgain(r.Out)
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	return f, nil
}

func (f *Front) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	c := claimOf(req)
	session, known := f.issuer.session(c.accessKey)
	switch {
	case !known || c.token != session.SessionToken || c.signature != c.signatureBy(session, req):
		f.Forged.Add(1)
		refuse(w, http.StatusForbidden, "AccessDenied")
	case time.Now().After(session.Expires):
		f.Expired.Add(1)
		refuse(w, http.StatusBadRequest, "ExpiredToken")
	default:
		f.proxy.ServeHTTP(w, req)
	}
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

// A claim is what a request says about its signature.
type claim struct {
	presigned                                        bool
	accessKey, token, date, signedHeaders, signature string
}

var authorization = regexp.MustCompile(`Credential=([^/]+)/.*SignedHeaders=([^,]+),\s*Signature=(\w+)`)

func claimOf(req *http.Request) claim {
	if parts := authorization.FindStringSubmatch(req.Header.Get("Authorization")); parts != nil {
		return claim{
			accessKey: parts[1], signedHeaders: parts[2], signature: parts[3],
			token: req.Header.Get(tokenParameter), date: req.Header.Get("X-Amz-Date"),
		}
	}
	query := req.URL.Query()
	accessKey, _, _ := strings.Cut(query.Get("X-Amz-Credential"), "/")
	return claim{
		presigned: true, accessKey: accessKey, signedHeaders: query.Get("X-Amz-SignedHeaders"), signature: query.Get("X-Amz-Signature"),
		token: query.Get(tokenParameter), date: query.Get("X-Amz-Date"),
	}
}

// signatureBy returns the signature that a session gives the parts of a request which the claim lists.
func (c claim) signatureBy(session aws.Credentials, req *http.Request) string {
	when, _ := time.Parse("20060102T150405Z", c.date) // a bad one gives another signature
	signed := &http.Request{Method: req.Method, Host: req.Host, URL: &url.URL{Scheme: "http", Host: req.Host, Path: req.URL.Path}, Header: http.Header{}}
	for name := range strings.SplitSeq(c.signedHeaders, ";") {
		if name == "content-length" {
			signed.ContentLength = req.ContentLength
		} else if name != "host" {
			signed.Header.Set(name, req.Header.Get(name))
		}
	}
	query := req.URL.Query()
	query.Del("X-Amz-Signature")
	signed.URL.RawQuery = query.Encode()
	if !c.presigned {
		_ = signer.SignHTTP(req.Context(), session, signed, req.Header.Get(payloadHeader), "s3", region, when) // likewise
		return claimOf(signed).signature
	}
	text, _, _ := signer.PresignHTTP(req.Context(), session, signed, unsignedPayload, "s3", region, when) // likewise
	_, signature, _ := strings.Cut(text, "X-Amz-Signature=")
	return signature
}

func (f *Front) signAgain(req *http.Request) {
	query := req.URL.Query()
	for name := range query {
		if strings.HasPrefix(name, "X-Amz-") {
			query.Del(name)
		}
	}
	req.URL.RawQuery = query.Encode()
	req.Header.Del("Authorization")
	req.Header.Del(tokenParameter)
	payload := cmp.Or(req.Header.Get(payloadHeader), unsignedPayload)
	req.Header.Set(payloadHeader, payload)
	fixed := aws.Credentials{AccessKeyID: f.store.AccessKey, SecretAccessKey: f.store.SecretKey}
	_ = signer.SignHTTP(req.Context(), fixed, req, payload, "s3", region, time.Now()) // the store refuses what is not signed
}
