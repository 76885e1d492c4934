package s3

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store/pace"
)

// This file has what differs from one store or bucket to the next.

const defaultRegion = "us-east-1"

// regionOf returns the region to sign for. Without one, the client would ask the store.
func regionOf(c config.Store, endpoint *url.URL) (string, error) {
	named := s3utils.GetRegionFromURL(*endpoint)
	if named != "" && c.Region != "" && named != c.Region {
		// The client would silently send everything to the other region's host.
		return "", fmt.Errorf("%w: the url is in %s, and region says %s; make them agree", ErrRegion, named, c.Region)
	}
	return cmp.Or(c.Region, named, defaultRegion), nil
}

var lookups = map[string]minio.BucketLookupType{
	"":                             minio.BucketLookupAuto,
	config.AddressingPath:          minio.BucketLookupPath,
	config.AddressingVirtualHosted: minio.BucketLookupDNS,
}

// classify wraps the store's errors that callers act on in ErrFull or ErrRegion.
func (s *Client) classify(err error) error {
	reply := minio.ToErrorResponse(err)
	switch {
	case reply.Code == "QuotaExceeded", reply.Code == "XMinioAdminBucketQuotaExceeded", reply.StatusCode == http.StatusInsufficientStorage:
		return fmt.Errorf("%w (%s)", ErrFull, reply.Code)
	case reply.Region != "" && reply.Region != s.region:
		return fmt.Errorf("%w: the bucket is in %s, not in %s; set region and url in [[store]]", ErrRegion, reply.Region, s.region)
	case reply.Code == "PermanentRedirect", reply.Code == "AuthorizationHeaderMalformed" && strings.Contains(reply.Message, "region"):
		return fmt.Errorf("%w: %v; set region and url in [[store]]", ErrRegion, err)
	}
	return err
}

// A datedTransport learns the store's time from the Date of each reply.
type datedTransport struct {
	*http.Transport
	last   atomic.Pointer[clockReading]
	budget pace.Budget

	// These are for poolFor.
	layersPrefix string
	layerConns   int
	bounded      *http.Transport
	makeBounded  sync.Once
}

// A clockReading is what the store's clock said at a moment of this process's monotonic clock.
type clockReading struct {
	date, at time.Time
	took     time.Duration // the date is from some moment within this time before at
}

func (t *datedTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, sent, err := t.sendPaced(req)
	if err != nil {
		return nil, err
	}
	if date, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
		t.note(clockReading{date: date, at: time.Now()}, sent)
	}
	return resp, nil
}

// note takes a reply's reading, unless the reply was slow and that explains why its date is behind the last reading.
func (t *datedTransport) note(reading clockReading, sent time.Time) {
	const precision = time.Second // of a Date header
	took := reading.at.Sub(sent)
	if last := t.last.Load(); last != nil && took > precision {
		behind := last.date.Add(reading.at.Sub(last.at)).Sub(reading.date)
		if 0 < behind && behind <= took+precision {
			return
		}
	}
	reading.took = took
	t.last.Store(&reading)
}

// ClockOffset implements Bucket. It notices at once if the system's clock jumps, because it follows
// the store's clock by monotonic time between replies.
func (s *Client) ClockOffset() time.Duration {
	last := s.transport.last.Load()
	if last == nil {
		return 0
	}
	now := time.Now()
	return now.Sub(last.date) - now.Sub(last.at) // the date has no monotonic reading, and the other two have one
}

// ClockLag implements Bucket.
func (s *Client) ClockLag() time.Duration {
	last := s.transport.last.Load()
	if last == nil {
		return 0
	}
	return last.took + time.Second // a Date header has whole seconds
}

// signingTime is the system's time, unless that is so far from the store's that a
// URL would be refused. It is then the store's, so that hosts can go on reading
// until another node leads. A smaller offset is ignored, because a Date header is
// coarse and may come from a proxy.
func (s *Client) signingTime() time.Time {
	offset := s.ClockOffset()
	if offset.Abs() <= ClockLimit {
		return time.Now()
	}
	return time.Now().Add(-offset)
}
