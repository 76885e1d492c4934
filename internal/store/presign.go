package store

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// A presigner makes URLs with AWS Signature Version 4. minio-go can, but builds
// a whole request and derives the day's key for each, and a node makes two for
// every layer. A test requires the same URLs from both.
type presigner struct {
	origin, host, path        string // of the bucket; the path ends with a slash
	accessKey, secret, region string
	today                     atomic.Pointer[signingDay]
}

type signingDay struct {
	date, scope, credential string
	macs                    sync.Pool // of hash.Hash, with the day's key
}

func (p *presigner) day(date string) *signingDay {
	if d := p.today.Load(); d != nil && d.date == date {
		return d
	}
	scope := []string{date, p.region, "s3", "aws4_request"}
	d := &signingDay{date: date, scope: strings.Join(scope, "/")}
	d.credential = s3utils.QueryEncode(url.Values{"X-Amz-Credential": {p.accessKey + "/" + d.scope}})
	key := []byte("AWS4" + p.secret)
	for _, part := range scope {
		key = digest(hmac.New(sha256.New, key), part)
	}
	d.macs.New = func() any { return hmac.New(sha256.New, key) }
	p.today.Store(d)
	return d
}

// escape spares a layer's key, which needs none, the library's regular expression.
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

// url covers the headers with the signature, so none can be dropped or changed.
// Names in the query must begin in lower case, to sort after the signature's own.
func (p *presigner) url(now time.Time, method, key string, query url.Values, headers map[string]string, valid time.Duration) string {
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
	day, path := p.day(stamp[:8]), p.path+escape(key)
	parameters := "X-Amz-Algorithm=AWS4-HMAC-SHA256&" + day.credential + "&X-Amz-Date=" + stamp +
		"&X-Amz-Expires=" + strconv.Itoa(int(valid/time.Second)) + "&X-Amz-SignedHeaders=" + strings.Join(names, "%3B")
	if len(query) > 0 {
		parameters += "&" + s3utils.QueryEncode(query)
	}
	request := sha256.Sum256([]byte(method + "\n" + path + "\n" + parameters + "\n" + lines.String() + "\n" + strings.Join(names, ";") + "\nUNSIGNED-PAYLOAD"))
	mac := day.macs.Get().(hash.Hash)
	defer day.macs.Put(mac)
	signature := digest(mac, "AWS4-HMAC-SHA256\n"+stamp+"\n"+day.scope+"\n"+hex.EncodeToString(request[:]))
	return p.origin + path + "?" + parameters + "&X-Amz-Signature=" + hex.EncodeToString(signature)
}
