package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
)

// A rule is what matters of a lifecycle rule. The S3 client library's type keeps only the last transition.
type rule struct {
	ID, Status, Prefix          string
	RuleFilter                  lifecycle.Filter `xml:"Filter"`
	Expiration                  lifecycle.Expiration
	NoncurrentVersionExpiration lifecycle.NoncurrentVersionExpiration
	Classes                     []string `xml:"Transition>StorageClass"`
}

func (r rule) disabled() bool { return r.Status != "Enabled" }

// rules returns the lifecycle rules that are in force.
func (s *Client) rules(ctx context.Context) ([]rule, error) {
	var reply struct {
		XMLName xml.Name `xml:"LifecycleConfiguration"`
		Rules   []rule   `xml:"Rule"`
	}
	err := s.readSetting(ctx, url.Values{"lifecycle": {""}}, &reply)
	if code(err) == "NoSuchLifecycleConfiguration" || notImplemented(err) {
		return nil, nil
	} else if err != nil {
		return nil, adviseIfDenied(s.failed("read the lifecycle rules of", "", err), "allow s3:GetLifecycleConfiguration")
	}
	return slices.DeleteFunc(reply.Rules, rule.disabled), nil
}

func notImplemented(err error) bool {
	return minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented
}

// hasArchiveTiers reports whether the bucket lets Intelligent-Tiering archive the repository's objects.
func (s *Client) hasArchiveTiers(ctx context.Context) (bool, error) {
	query := url.Values{"intelligent-tiering": {""}}
	for {
		// Every configuration is for an archive tier, and has a status and a filter like those of a rule.
		var page struct {
			Configurations        []rule `xml:"IntelligentTieringConfiguration"`
			NextContinuationToken string
		}
		if err := s.readSetting(ctx, query, &page); notImplemented(err) {
			return false, nil
		} else if err != nil {
			return false, adviseIfDenied(s.failed("read the archive tiers of", "", err), "allow s3:GetIntelligentTieringConfiguration")
		}
		archives := slices.ContainsFunc(slices.DeleteFunc(page.Configurations, rule.disabled), s.reaches)
		if archives || page.NextContinuationToken == "" {
			return archives, nil
		}
		query.Set("continuation-token", page.NextContinuationToken)
	}
}

func rulePrefix(r rule) string {
	return cmp.Or(r.Prefix, r.RuleFilter.Prefix, r.RuleFilter.And.Prefix)
}

// needsTag reports whether a rule spares Tidemark's objects, which have no tags.
func needsTag(r rule) bool {
	return !r.RuleFilter.Tag.IsEmpty() || len(r.RuleFilter.And.Tags) > 0
}

// reaches reports whether a rule applies to some of the repository's objects.
func (s *Client) reaches(r rule) bool {
	overlaps := func(ours string) bool {
		return strings.HasPrefix(ours, rulePrefix(r)) || strings.HasPrefix(rulePrefix(r), ours)
	}
	return !needsTag(r) && slices.ContainsFunc([]string{s.prefix + LayersPrefix, s.prefix + OwnPrefix}, overlaps)
}

func needsSize(r rule) bool {
	f := r.RuleFilter
	return max(f.ObjectSizeGreaterThan, f.ObjectSizeLessThan, f.And.ObjectSizeGreaterThan, f.And.ObjectSizeLessThan) > 0
}

// expiresOldVersions reports whether a rule frees every old version of every layer.
func (s *Client) expiresOldVersions(r rule) bool {
	expiry := r.NoncurrentVersionExpiration
	keepsNone := expiry.NoncurrentDays > 0 && expiry.NewerNoncurrentVersions == 0
	return keepsNone && !needsTag(r) && !needsSize(r) && strings.HasPrefix(s.prefix+LayersPrefix, rulePrefix(r))
}

// ErrUnknownRules means that the bucket did not say enough of its rules to tell whether they are harmless.
var ErrUnknownRules = errors.New("cannot tell")

// CheckRules fails unless it is certain that no lifecycle rule would take one of the repository's objects away.
func (s *Client) CheckRules(ctx context.Context) error {
	rules, unknown := s.rules(ctx)
	var harms []error
	for _, r := range rules {
		if !s.reaches(r) {
			continue
		}
		if !r.Expiration.IsDaysNull() || !r.Expiration.IsDateNull() {
			harms = append(harms, fmt.Errorf("rule %q expires objects that snapshots need; remove it", r.ID))
		}
		for _, class := range r.Classes {
			archive, err := s.archiveOf(ctx, class)
			if err != nil {
				unknown = fmt.Errorf("rule %q moves objects to %s: %w", r.ID, class, err)
			} else if archive != "" {
				harms = append(harms, fmt.Errorf("rule %q moves objects to %s, where they cannot be read; remove it", r.ID, archive))
			}
		}
	}
	if len(harms) == 0 && unknown != nil {
		return fmt.Errorf("%w: %w", ErrUnknownRules, unknown)
	}
	return errors.Join(harms...)
}

// archiveOf names the archive to which a storage class leads, or returns "" if its objects stay readable.
func (s *Client) archiveOf(ctx context.Context, class string) (string, error) {
	switch class {
	case "GLACIER", "DEEP_ARCHIVE":
		return class, nil
	case "INTELLIGENT_TIERING":
		if archives, err := s.hasArchiveTiers(ctx); !archives {
			return "", err
		}
		return "the archive tiers of Intelligent-Tiering", nil
	}
	return "", nil
}
