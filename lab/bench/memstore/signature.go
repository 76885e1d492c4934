package memstore

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
)

// maxSkew is how far the date of a signature may be from the store's clock.
const maxSkew = 15 * time.Minute

// A claim is what a request says about its signature (AWS Signature Version 4).
// It is the same for all of a node's presigned URLs of one sort and one second.
type claim struct {
	credential, date, headers, payload string
	query                              string // in its canonical form
	signed                             time.Time
	life                               time.Duration
}

// maxClaims is how many claims a verifier remembers.
const maxClaims = 256

// claimOf returns a request's claim and its signature, which must be the last thing in a presigned URL.
func (v *verifier) claimOf(r *fasthttp.RequestCtx) (_ *claim, signature []byte) {
	authorization := r.Request.Header.Peek("Authorization")
	if len(authorization) > 0 {
		field := func(name string) string {
			_, rest, _ := strings.Cut(string(authorization), name)
			value, _, _ := strings.Cut(rest, ",")
			return value
		}
		c := &claim{
			credential: field("Credential="), date: string(r.Request.Header.Peek("X-Amz-Date")), headers: field("SignedHeaders="),
			payload: string(r.Request.Header.Peek("X-Amz-Content-Sha256")), life: maxSkew,
		}
		return c.complete(string(r.URI().QueryString())), []byte(field("Signature="))
	}
	query, signature, _ := bytes.Cut(r.URI().QueryString(), []byte("&X-Amz-Signature="))
	c := v.claims[string(query)]
	if c == nil {
		field := func(name string) string { return string(r.QueryArgs().Peek(name)) }
		c = &claim{
			credential: field("X-Amz-Credential"), date: field("X-Amz-Date"), headers: field("X-Amz-SignedHeaders"),
			payload: "UNSIGNED-PAYLOAD", life: time.Duration(r.QueryArgs().GetUintOrZero("X-Amz-Expires")) * time.Second,
		}
		if len(v.claims)%maxClaims == 0 {
			v.claims = map[string]*claim{}
		}
		v.claims[string(query)] = c.complete(string(query))
	}
	return c, signature
}

// complete takes the query to be escaped in the canonical way already, as those of Tidemark are.
func (c *claim) complete(query string) *claim {
	c.query = strings.Join(slices.Sorted(strings.SplitSeq(query, "&")), "&")
	c.signed, _ = time.Parse("20060102T150405Z", c.date) // verify refuses the zero time
	return c
}

// A verifier checks one signature at a time. It keeps the last signing key and its buffers.
type verifier struct {
	accessKey, secretKey string

	credential, scope string
	mac               hash.Hash
	text              []byte
	claims            map[string]*claim // by the URL's query
}

func (v *verifier) verify(r *fasthttp.RequestCtx) *refusal {
	c, signature := v.claimOf(r)
	if c.signed.IsZero() || !v.useCredential(c.credential) {
		return denied
	}
	if age := time.Since(c.signed); age < -maxSkew || age > c.life {
		return expired
	}
	v.text = appendCanonical(v.text[:0], r, c)
	request := sha256.Sum256(v.text)
	v.text = append(append(v.text[:0], "AWS4-HMAC-SHA256\n"...), c.date...)
	v.text = append(append(append(v.text, '\n'), v.scope...), '\n')
	v.text = hex.AppendEncode(v.text, request[:])
	v.mac.Reset()
	v.mac.Write(v.text)
	var want [2 * sha256.Size]byte
	hex.Encode(want[:], v.mac.Sum(v.text[:0]))
	if !hmac.Equal(want[:], signature) {
		return wrongSignature
	}
	return nil
}

// useCredential derives the signing key for a credential, and reports whether it is this store's.
func (v *verifier) useCredential(credential string) bool {
	if v.mac != nil && v.credential == credential {
		return true
	}
	accessKey, scope, _ := strings.Cut(credential, "/")
	if accessKey != v.accessKey {
		return false
	}
	v.credential = credential
	v.scope = scope
	v.mac = hmac.New(sha256.New, []byte("AWS4"+v.secretKey))
	for part := range strings.SplitSeq(scope, "/") {
		v.mac.Write([]byte(part))
		v.mac = hmac.New(sha256.New, v.mac.Sum(nil))
	}
	return true
}

func appendCanonical(text []byte, r *fasthttp.RequestCtx, c *claim) []byte {
	text = append(append(text, r.Method()...), '\n')
	text = append(text, r.URI().PathOriginal()...)
	text = appendAll(text, "\n", c.query, "\n")
	for name := range strings.SplitSeq(c.headers, ";") {
		text = append(appendAll(text, name, ":"), r.Request.Header.Peek(name)...)
		text = append(text, '\n')
	}
	return appendAll(text, "\n", c.headers, "\n", c.payload)
}
