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
type claim struct {
	credential, date, headers, payload, signature []byte
	life                                          time.Duration
}

var unsignedPayload = []byte("UNSIGNED-PAYLOAD")

func claimOf(r *fasthttp.RequestCtx) claim {
	authorization := r.Request.Header.Peek("Authorization")
	if len(authorization) == 0 {
		query := r.QueryArgs()
		return claim{
			credential: query.Peek("X-Amz-Credential"), date: query.Peek("X-Amz-Date"), headers: query.Peek("X-Amz-SignedHeaders"),
			payload: unsignedPayload, signature: query.Peek("X-Amz-Signature"),
			life: time.Duration(query.GetUintOrZero("X-Amz-Expires")) * time.Second,
		}
	}
	field := func(name string) []byte {
		_, rest, _ := bytes.Cut(authorization, []byte(name))
		value, _, _ := bytes.Cut(rest, []byte(","))
		return value
	}
	return claim{
		credential: field("Credential="), date: r.Request.Header.Peek("X-Amz-Date"), headers: field("SignedHeaders="),
		payload: r.Request.Header.Peek("X-Amz-Content-Sha256"), signature: field("Signature="), life: maxSkew,
	}
}

// A verifier checks one signature at a time. It keeps the last signing key and its buffers.
type verifier struct {
	accessKey, secretKey string

	credential, scope string
	mac               hash.Hash
	text              []byte
	parameters        [][]byte
}

func (v *verifier) verify(r *fasthttp.RequestCtx) *refusal {
	c := claimOf(r)
	signed, err := time.Parse("20060102T150405Z", string(c.date))
	if err != nil || !v.useCredential(c.credential) {
		return denied
	}
	if age := time.Since(signed); age < -maxSkew || age > c.life {
		return expired
	}
	v.text = v.appendCanonical(v.text[:0], r, c)
	request := sha256.Sum256(v.text)
	v.text = append(append(v.text[:0], "AWS4-HMAC-SHA256\n"...), c.date...)
	v.text = append(append(append(v.text, '\n'), v.scope...), '\n')
	v.text = hex.AppendEncode(v.text, request[:])
	v.mac.Reset()
	v.mac.Write(v.text)
	var want [2 * sha256.Size]byte
	hex.Encode(want[:], v.mac.Sum(v.text[:0]))
	if !hmac.Equal(want[:], c.signature) {
		return wrongSignature
	}
	return nil
}

// useCredential derives the signing key for a credential, and reports whether it is this store's.
func (v *verifier) useCredential(credential []byte) bool {
	if v.mac != nil && v.credential == string(credential) {
		return true
	}
	accessKey, scope, _ := strings.Cut(string(credential), "/")
	if accessKey != v.accessKey {
		return false
	}
	v.credential = string(credential)
	v.scope = scope
	v.mac = hmac.New(sha256.New, []byte("AWS4"+v.secretKey))
	for part := range strings.SplitSeq(scope, "/") {
		v.mac.Write([]byte(part))
		v.mac = hmac.New(sha256.New, v.mac.Sum(nil))
	}
	return true
}

// appendCanonical appends the canonical request. It takes the URL to be escaped in the canonical
// way already, as those of Tidemark are.
func (v *verifier) appendCanonical(text []byte, r *fasthttp.RequestCtx, c claim) []byte {
	text = append(append(text, r.Method()...), '\n')
	text = append(append(text, r.URI().PathOriginal()...), '\n')
	v.parameters = v.parameters[:0]
	for parameter := range bytes.SplitSeq(r.URI().QueryString(), []byte("&")) {
		if !bytes.HasPrefix(parameter, []byte("X-Amz-Signature=")) {
			v.parameters = append(v.parameters, parameter)
		}
	}
	slices.SortFunc(v.parameters, bytes.Compare)
	for i, parameter := range v.parameters {
		if i > 0 {
			text = append(text, '&')
		}
		text = append(text, parameter...)
	}
	text = append(text, '\n')
	for name := range bytes.SplitSeq(c.headers, []byte(";")) {
		text = append(append(text, name...), ':')
		text = append(append(text, r.Request.Header.PeekBytes(name)...), '\n')
	}
	text = append(append(append(text, '\n'), c.headers...), '\n')
	return append(text, c.payload...)
}
