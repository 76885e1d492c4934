package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/tidemark/tidemark/internal/config"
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
	last atomic.Pointer[clockReading]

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
	sent := time.Now()
	resp, err := t.poolFor(req).RoundTrip(req)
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

// CheckVersioning implements Bucket. It accepts suspended versioning if a lifecycle rule removes
// the old versions, because a bucket that was once versioned can never be made unversioned.
func (s *Client) CheckVersioning(ctx context.Context) error {
	versioning, err := s.core.GetBucketVersioning(ctx, s.bucket)
	if err != nil {
		return s.failed("ask about versioning of", "", err)
	}
	tolerated := false
	if versioning.Suspended() {
		rules, err := s.Rules(ctx)
		if err != nil {
			return fmt.Errorf("%w; it is suspended, but the lifecycle rules cannot be read: %v", ErrVersioned, err)
		}
		tolerated = slices.ContainsFunc(rules, s.expiresOldVersions)
	}
	s.suspended.Store(tolerated)
	switch {
	case versioning.Enabled():
		return ErrVersioned
	case versioning.Suspended() && !tolerated:
		return fmt.Errorf("%w; it is suspended, but no lifecycle rule expires the noncurrent versions", ErrVersioned)
	}
	return nil
}

// versioned returns ErrVersioned if the reply to a write names a version. A
// bucket whose versioning is suspended calls every new version "null".
func versioned(version string) error {
	if version == "" || version == "null" {
		return nil
	}
	return ErrVersioned
}

// deleted returns nil if an entry in the reply to a deletion means that the bytes will really be
// freed.
func (s *Client) deleted(entry deletion) error {
	if entry.isMarker && !s.suspended.Load() {
		return ErrVersioned
	}
	return versioned(entry.markerVersion)
}

// Rules returns the lifecycle rules that are in force.
func (s *Client) Rules(ctx context.Context) ([]lifecycle.Rule, error) {
	all, err := s.core.GetBucketLifecycle(ctx, s.bucket)
	if code(err) == "NoSuchLifecycleConfiguration" || minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
		return nil, nil
	} else if err != nil {
		return nil, s.failed("read the lifecycle rules of", "", err)
	}
	rules := slices.DeleteFunc(all.Rules, func(r lifecycle.Rule) bool { return r.Status != "Enabled" })
	s.markArchiveTiers(ctx, rules)
	return rules, nil
}

func rulePrefix(r lifecycle.Rule) string {
	return cmp.Or(r.Prefix, r.RuleFilter.Prefix, r.RuleFilter.And.Prefix)
}

// needsTag reports whether a rule spares Tidemark's objects, which have no tags.
func needsTag(r lifecycle.Rule) bool {
	return !r.RuleFilter.Tag.IsEmpty() || len(r.RuleFilter.And.Tags) > 0
}

// reaches reports whether a rule applies to some of the repository's objects.
func (s *Client) reaches(r lifecycle.Rule) bool {
	overlaps := func(ours string) bool {
		return strings.HasPrefix(ours, rulePrefix(r)) || strings.HasPrefix(rulePrefix(r), ours)
	}
	return !needsTag(r) && slices.ContainsFunc([]string{s.prefix + LayersPrefix, s.prefix + OwnPrefix}, overlaps)
}

func needsSize(r lifecycle.Rule) bool {
	f := r.RuleFilter
	return max(f.ObjectSizeGreaterThan, f.ObjectSizeLessThan, f.And.ObjectSizeGreaterThan, f.And.ObjectSizeLessThan) > 0
}

// expiresOldVersions reports whether a rule frees every old version of every layer.
func (s *Client) expiresOldVersions(r lifecycle.Rule) bool {
	expiry := r.NoncurrentVersionExpiration
	keepsNone := expiry.NoncurrentDays > 0 && expiry.NewerNoncurrentVersions == 0
	return keepsNone && !needsTag(r) && !needsSize(r) && strings.HasPrefix(s.prefix+LayersPrefix, rulePrefix(r))
}

// CheckRules fails if a lifecycle rule would take one of the repository's objects away.
func (s *Client) CheckRules(ctx context.Context) error {
	rules, err := s.Rules(ctx)
	if err != nil {
		return adviseIfDenied(err, "allow s3:GetLifecycleConfiguration")
	}
	return s.HarmOf(rules)
}

// HarmOf returns what some lifecycle rules would do to the repository, or nil if they leave it alone.
func (s *Client) HarmOf(rules []lifecycle.Rule) error {
	var errs []error
	for _, r := range rules {
		if !s.reaches(r) {
			continue
		}
		if !r.Expiration.IsDaysNull() || !r.Expiration.IsDateNull() {
			errs = append(errs, fmt.Errorf("rule %q expires objects that snapshots need; remove it", r.ID))
		}
		if class := r.Transition.StorageClass; slices.Contains([]string{"GLACIER", "DEEP_ARCHIVE", archiveTiers}, class) {
			errs = append(errs, fmt.Errorf("rule %q moves objects to %s, where they cannot be read; remove it", r.ID, class))
		}
	}
	return errors.Join(errs...)
}
