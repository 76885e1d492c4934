package memstore

import (
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/time/rate"
)

// A Model says which cloud store a memory store imitates.
type Model string

const (
	// S3 has the latencies of Amazon S3, and its limits for each folder of keys, as in a bucket that S3 has split fully.
	S3 Model = "s3"
	// UnsplitS3 has those limits for each folder at the top, such as all of layers/. A new bucket starts that way.
	UnsplitS3 Model = "s3-unsplit"
)

// These are medians, and the limits for a prefix in a second.
const (
	readTime      = 22 * time.Millisecond
	writeTime     = 27 * time.Millisecond
	overwriteTime = 60 * time.Millisecond // of a PUT with If-Match
	slowTime      = 200 * time.Millisecond
	slowShare     = 0.01
	// timeSpread is the deviation of the logarithm of the other times. One in ten is then over a fifth longer than the median.
	timeSpread = 0.15

	writesPerPrefix = 3500
	readsPerPrefix  = 5500
)

// delayOf returns how long a request waits.
func (s Settings) delayOf(r *fasthttp.RequestCtx) time.Duration {
	if s.Like == "" {
		return s.Delay
	}
	median := writeTime
	switch {
	case rand.Float64() < slowShare:
		return s.Delay + slowTime
	case isRead(r):
		median = readTime
	case len(r.Request.Header.Peek("If-Match")) > 0:
		median = overwriteTime
	}
	return s.Delay + time.Duration(float64(median)*math.Exp(timeSpread*rand.NormFloat64()))
}

func isRead(r *fasthttp.RequestCtx) bool { return r.IsGet() || r.IsHead() }

// A throttle limits the requests for each prefix. It allows a burst of one second's worth.
type throttle struct {
	model    Model
	prefixes sync.Map // of *prefixLimits
}

type prefixLimits struct{ reads, writes *rate.Limiter }

// allows reports whether a request for a key may be served. A batch of deletions asks for each key.
func (t *throttle) allows(key string, reading bool) bool {
	if t.model == "" {
		return true
	}
	prefix := key[:strings.LastIndexByte(key, '/')+1]
	if t.model == UnsplitS3 {
		prefix, _, _ = strings.Cut(key, "/")
	}
	limits, known := t.prefixes.Load(prefix)
	if !known {
		fresh := &prefixLimits{rate.NewLimiter(readsPerPrefix, readsPerPrefix), rate.NewLimiter(writesPerPrefix, writesPerPrefix)}
		limits, _ = t.prefixes.LoadOrStore(prefix, fresh)
	}
	if reading {
		return limits.(*prefixLimits).reads.Allow()
	}
	return limits.(*prefixLimits).writes.Allow()
}
