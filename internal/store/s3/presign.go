package s3

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// A presigner makes URLs with AWS Signature Version 4. minio-go can, but builds
// a whole request and derives the day's key for each, and a node makes two for
// every layer. A test requires the same URLs from both.
type presigner struct {
	bucketURL
	credentials *aws.Credentials
	region      string
	today       atomic.Pointer[signingDay]
	// These have the latest template of each frequent request.
	gets, heads, puts atomic.Pointer[template]
}

// A bucketURL says where a bucket is. Its path ends with a slash.
type bucketURL struct {
	origin, host, path string
}

type signingDay struct {
	date, scope, credential string
	pens                    sync.Pool // of *pen, with the day's key
}

func (p *presigner) day(date string) *signingDay {
	if d := p.today.Load(); d != nil && d.date == date {
		return d
	}
	scope := []string{date, p.region, "s3", "aws4_request"}
	d := &signingDay{date: date, scope: strings.Join(scope, "/")}
	d.credential = s3utils.QueryEncode(url.Values{"X-Amz-Credential": {p.credentials.AccessKeyID + "/" + d.scope}})
	key := []byte("AWS4" + p.credentials.SecretAccessKey)
	for _, part := range scope {
		key = digest(hmac.New(sha256.New, key), part)
	}
	d.pens.New = func() any { return &pen{mac: hmac.New(sha256.New, key)} }
	p.today.Store(d)
	return d
}

// escape escapes a key for a URL. A layer's key needs no escaping, so it skips the library's slow
// regular expression for those.
func escape(key string) string {
	if strings.ContainsFunc(key, func(c rune) bool { return (c < '-' || c > '9') && (c < 'a' || c > 'z') }) {
		return s3utils.EncodePath(key)
	}
	return key
}

func digest(h hash.Hash, text string) []byte {
	h.Reset()
	h.Write([]byte(text))
	return h.Sum(nil)
}

// url returns a presigned URL. The signature covers the headers, so none can be dropped or changed.
// Names in the query must begin in lower case, so that they sort after the signature's own
// parameters.
func (p *presigner) url(now time.Time, method, key string, query url.Values, headers map[string]string, valid time.Duration) string {
	if method != http.MethodGet || len(query) > 0 || len(headers) > 0 {
		return p.template(method, query, headers, valid, now).url(key)
	}
	return p.recent(&p.gets, method, nil, valid, now).url(key)
}

// recent returns the template that is kept for one sort of request, which changes once a second.
func (p *presigner) recent(kept *atomic.Pointer[template], method string, headers map[string]string, valid time.Duration, now time.Time) *template {
	t := kept.Load()
	if t == nil || t.second != now.Unix() || t.valid != valid {
		t = p.template(method, nil, headers, valid, now)
		kept.Store(t)
	}
	return t
}

// blank, as the value of a template's header, leaves that value to each request.
const blank = "\x00"

// A template has everything of a signed request except its key and its blanks.
type template struct {
	second int64
	valid  time.Duration
	day    *signingDay

	// The text on each side of the key, in the URL and in S3's canonical request.
	urlBefore, urlAfter string
	requestBefore       string
	requestAfter        []string // split at the blanks
	signedBefore        string   // what the MAC covers before the request's hash
}

func (p *presigner) template(method string, query url.Values, headers map[string]string, valid time.Duration, now time.Time) *template {
	values := map[string]string{"host": p.host}
	for name, value := range headers {
		values[strings.ToLower(name)] = value
	}
	names := slices.Sorted(maps.Keys(values))
	var lines strings.Builder
	for _, name := range names {
		lines.WriteString(name + ":" + values[name] + "\n")
	}

	stamp := now.UTC().Format("20060102T150405Z")
	day := p.day(stamp[:8])
	parameters := "X-Amz-Algorithm=AWS4-HMAC-SHA256&" + day.credential + "&X-Amz-Date=" + stamp +
		"&X-Amz-Expires=" + strconv.Itoa(int(valid/time.Second))
	if token := p.credentials.SessionToken; token != "" {
		parameters += "&" + s3utils.QueryEncode(url.Values{"X-Amz-Security-Token": {token}})
	}
	parameters += "&X-Amz-SignedHeaders=" + strings.Join(names, "%3B")
	if len(query) > 0 {
		parameters += "&" + s3utils.QueryEncode(query)
	}
	return &template{
		second: now.Unix(), valid: valid, day: day,
		urlBefore:     p.origin + p.path,
		urlAfter:      "?" + parameters + "&X-Amz-Signature=",
		requestBefore: method + "\n" + p.path,
		requestAfter:  strings.Split("\n"+parameters+"\n"+lines.String()+"\n"+strings.Join(names, ";")+"\nUNSIGNED-PAYLOAD", blank),
		signedBefore:  "AWS4-HMAC-SHA256\n" + stamp + "\n" + day.scope + "\n",
	}
}

// A pen makes one signature at a time. Its buffer would otherwise be most of a pin's garbage.
type pen struct {
	*template
	mac  hash.Hash
	text []byte
}

func (t *template) takePen() *pen {
	p := t.day.pens.Get().(*pen)
	p.template = t
	return p
}

// Release ends the use of the pen, so that another caller can have it.
func (p *pen) Release() { p.day.pens.Put(p) }

// begin returns the canonical request up to the end of some escaped text, with which the key begins.
func (p *pen) begin(key string) []byte { return appendAll(p.text[:0], p.requestBefore, key) }

// sign takes the canonical request up to the end of the key, and a value for each blank, in the order of the headers' names.
func (p *pen) sign(canonical []byte, values ...string) [sha256.Size]byte {
	canonical = append(canonical, p.requestAfter[0]...)
	for i, value := range values {
		canonical = appendAll(canonical, value, p.requestAfter[i+1])
	}
	request := sha256.Sum256(canonical)
	p.text = hex.AppendEncode(append(canonical[:0], p.signedBefore...), request[:])
	p.mac.Reset()
	p.mac.Write(p.text)
	return [sha256.Size]byte(p.mac.Sum(p.text[:0]))
}

func (t *template) url(key string, values ...string) string {
	p := t.takePen()
	defer p.Release()
	key = escape(key)
	signature := p.sign(p.begin(key), values...)
	p.text = hex.AppendEncode(appendAll(p.text[:0], t.urlBefore, key, t.urlAfter), signature[:])
	return string(p.text)
}

// A GetSigner signs many GETs, which last for TransferLife. It is for one goroutine.
type GetSigner struct {
	// A URL is BeforeKey, the key, AfterKey, and the signature in hex.
	BeforeKey, AfterKey string

	*pen
	prefix string // the store's, escaped
}

// SignGets returns nil if the bucket is no Client.
func SignGets(bucket Bucket) (*GetSigner, error) {
	s, ok := bucket.(*Client)
	if !ok {
		return nil, nil
	}
	signer, err := s.signer()
	if err != nil {
		return nil, s.failed("presign", "", err)
	}
	t := signer.recent(&signer.gets, http.MethodGet, nil, TransferLife, s.signingTime())
	prefix := escape(s.prefix)
	return &GetSigner{BeforeKey: t.urlBefore + prefix, AfterKey: t.urlAfter, pen: t.takePen(), prefix: prefix}, nil
}

// Append appends the signature for a key that needs no escaping, as a layer's does not.
func (g *GetSigner) Append(signatures, key []byte) []byte {
	signature := g.sign(append(g.begin(g.prefix), key...))
	return append(signatures, signature[:]...)
}

func appendAll(to []byte, texts ...string) []byte {
	for _, text := range texts {
		to = append(to, text...)
	}
	return to
}
