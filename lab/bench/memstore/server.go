package memstore

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"html"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const checksumHeader = "X-Amz-Checksum-Sha256"

// A refusal is one of S3's errors.
type refusal struct {
	status int
	code   string
}

var (
	denied         = &refusal{http.StatusForbidden, "AccessDenied"}
	expired        = &refusal{http.StatusForbidden, "RequestTimeTooSkewed"}
	wrongSignature = &refusal{http.StatusForbidden, "SignatureDoesNotMatch"}
	noSuchBucket   = &refusal{http.StatusNotFound, "NoSuchBucket"}
	noSuchKey      = &refusal{http.StatusNotFound, "NoSuchKey"}
	badDigest      = &refusal{http.StatusBadRequest, "BadDigest"}
	malformed      = &refusal{http.StatusBadRequest, "InvalidRequest"}
	unmetCondition = &refusal{http.StatusPreconditionFailed, "PreconditionFailed"}
	invalidRange   = &refusal{http.StatusRequestedRangeNotSatisfiable, "InvalidRange"}
	diskFailed     = &refusal{http.StatusInternalServerError, "InternalError"}
	slowDown       = &refusal{http.StatusServiceUnavailable, "SlowDown"}
	notImplemented = &refusal{http.StatusNotImplemented, "NotImplemented"}
)

// A handler serves one request at a time, and keeps its buffers for the next.
type handler struct {
	verifier
	bucket   *bucket
	throttle *throttle
	counts   *counts
	name     string
	buffer   []byte
}

func newServer(b *bucket, c config.LocalStore, settings Settings) *fasthttp.Server {
	limits, seen := &throttle{model: settings.Like}, &counts{}
	handlers := sync.Pool{New: func() any {
		return &handler{verifier: verifier{accessKey: c.AccessKey, secretKey: c.SecretKey}, bucket: b, throttle: limits, counts: seen, name: c.Bucket}
	}}
	return &fasthttp.Server{
		MaxRequestBodySize: 1 << 30, NoDefaultServerHeader: true, NoDefaultContentType: true, DisablePreParseMultipartForm: true,
		// With smaller buffers, one layer would take several system calls.
		ReadBufferSize: 64 << 10, WriteBufferSize: 64 << 10,
		Handler: func(r *fasthttp.RequestCtx) {
			time.Sleep(settings.delayOf(r))
			h := handlers.Get().(*handler)
			defer handlers.Put(h)
			if refused := h.serve(r); refused != nil {
				r.SetStatusCode(refused.status)
				r.SetBodyString("<Error><Code>" + refused.code + "</Code></Error>")
			}
		},
	}
}

func (h *handler) serve(r *fasthttp.RequestCtx) *refusal {
	path := string(r.Path())
	switch path {
	case "/healthz":
		return nil
	case CountsPath:
		h.counts.serve(r)
		return nil
	}
	if refused := h.verify(r); refused != nil {
		return refused
	}
	name, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	h.counts.count(r, key)
	switch {
	case name != h.name:
		return noSuchBucket
	case key == "":
		return h.serveBucket(r)
	case !h.allows(key, isRead(r)):
		return slowDown
	case r.IsPut():
		return h.put(r, key)
	case r.IsGet(), r.IsHead():
		return h.get(r, key)
	case r.IsDelete():
		h.bucket.delete(key)
		r.SetStatusCode(http.StatusNoContent)
		return nil
	}
	return notImplemented
}

func (h *handler) allows(key string, reading bool) bool {
	allowed := h.throttle.allows(key, reading)
	if !allowed {
		h.counts.refused.Add(1)
	}
	return allowed
}

func (h *handler) serveBucket(r *fasthttp.RequestCtx) *refusal {
	query := r.QueryArgs()
	switch {
	case r.IsHead():
	case r.IsPost() && query.Has("delete"):
		return h.deleteBatch(r)
	case r.IsGet() && query.Has("list-type"):
		if !h.allows(string(query.Peek("prefix")), true) {
			return slowDown
		}
		h.list(r)
	case r.IsGet() && query.Has("versioning"):
		r.SetBodyString("<VersioningConfiguration/>")
	default:
		return notImplemented
	}
	return nil
}

func (h *handler) put(r *fasthttp.RequestCtx, key string) *refusal {
	header := &r.Request.Header
	o := newObject(r.PostBody())
	if stated := header.Peek(checksumHeader); len(stated) > 0 && !h.isBase64Of(stated, o.Sum[:]) {
		return badDigest
	}
	if stated := header.Peek("Content-Md5"); len(stated) > 0 {
		if sum := md5.Sum(r.PostBody()); !h.isBase64Of(stated, sum[:]) {
			return badDigest
		}
	}
	if err := h.bucket.spill.take(key, o); err != nil {
		return diskFailed
	}
	createOnly := len(header.Peek("If-None-Match")) > 0
	version := header.Peek("If-Match")
	refused := h.bucket.put(key, o, func(present *object) *refusal {
		switch {
		case createOnly && present != nil:
			return unmetCondition
		case len(version) == 0:
			return nil
		case present == nil:
			return noSuchKey
		case !bytes.Equal(version, present.appendETag(nil)):
			return unmetCondition
		}
		return nil
	})
	if refused != nil {
		return refused
	}
	h.setHeader(r, "ETag", o.appendETag(h.buffer[:0]))
	if key == fillerKey {
		return h.bucket.filler.declare(r.PostBody())
	}
	return nil
}

func (h *handler) isBase64Of(text, sum []byte) bool {
	h.buffer = base64.StdEncoding.AppendEncode(h.buffer[:0], sum)
	return bytes.Equal(text, h.buffer)
}

// setHeader sets a header to a value that was built in the handler's buffer.
func (h *handler) setHeader(r *fasthttp.RequestCtx, name string, value []byte) {
	r.Response.Header.SetBytesV(name, value)
	h.buffer = value
}

func (h *handler) get(r *fasthttp.RequestCtx, key string) *refusal {
	o := h.bucket.get(key)
	if o == nil {
		return noSuchKey
	}
	h.setHeader(r, "ETag", o.appendETag(h.buffer[:0]))
	h.setHeader(r, "Last-Modified", fasthttp.AppendHTTPDate(h.buffer[:0], time.UnixMilli(o.Written)))
	if r.IsHead() {
		h.setHeader(r, checksumHeader, base64.StdEncoding.AppendEncode(h.buffer[:0], o.Sum[:]))
		r.Response.Header.SetContentLength(o.Size)
		return nil
	}
	data, err := h.bucket.spill.bytes(o, &h.buffer)
	if err != nil {
		return diskFailed
	}
	if asked := r.Request.Header.Peek("Range"); len(asked) > 0 {
		first, last, err := fasthttp.ParseByteRange(asked, o.Size)
		if err != nil {
			return invalidRange
		}
		r.SetStatusCode(http.StatusPartialContent)
		r.Response.Header.SetContentRange(first, last, o.Size)
		data = data[first : last+1]
	}
	r.SetBody(data)
	return nil
}

func (h *handler) deleteBatch(r *fasthttp.RequestCtx) *refusal {
	entries := strings.Split(string(r.PostBody()), "<Key>")[1:]
	if len(entries) > s3.PageSize || !bytes.HasSuffix(r.PostBody(), []byte("</Delete>")) {
		return malformed
	}
	reply := append(h.buffer[:0], "<DeleteResult>"...)
	for _, entry := range entries {
		key, _, _ := strings.Cut(entry, "</Key>")
		key = html.UnescapeString(key)
		if !h.allows(key, false) {
			reply = appendAll(reply, "<Error><Key>", html.EscapeString(key), "</Key><Code>", slowDown.code, "</Code></Error>")
			continue
		}
		h.bucket.delete(key)
		reply = appendAll(reply, "<Deleted><Key>", html.EscapeString(key), "</Key></Deleted>")
	}
	h.buffer = append(reply, "</DeleteResult>"...)
	r.SetBody(h.buffer)
	return nil
}

// list answers ListObjectsV2. Its continuation token is the last key.
func (h *handler) list(r *fasthttp.RequestCtx) {
	query := r.QueryArgs()
	limit := query.GetUintOrZero("max-keys")
	if limit == 0 || limit > s3.PageSize {
		limit = s3.PageSize
	}
	after := max(string(query.Peek("start-after")), string(query.Peek("continuation-token")))
	page, more := h.bucket.list(string(query.Peek("prefix")), after, limit)
	reply := fmt.Appendf(h.buffer[:0], "<ListBucketResult><IsTruncated>%t</IsTruncated>", more)
	if more {
		reply = appendAll(reply, "<NextContinuationToken>", html.EscapeString(page[len(page)-1].Key), "</NextContinuationToken>")
	}
	// An entry has all the fields that Amazon S3 sends, because parsing them is the nodes' cost.
	for _, e := range page {
		reply = appendAll(reply, "<Contents><Key>", html.EscapeString(e.Key), "</Key><LastModified>")
		reply = time.UnixMilli(e.Object.Written).UTC().AppendFormat(reply, time.RFC3339Nano)
		reply = e.Object.appendETag(append(reply, "</LastModified><ETag>"...))
		reply = strconv.AppendInt(append(reply, "</ETag><Size>"...), int64(e.Object.Size), 10)
		reply = append(reply, "</Size><StorageClass>STANDARD</StorageClass></Contents>"...)
	}
	h.buffer = append(reply, "</ListBucketResult>"...)
	r.SetBody(h.buffer)
}

func appendAll(to []byte, texts ...string) []byte {
	for _, text := range texts {
		to = append(to, text...)
	}
	return to
}
