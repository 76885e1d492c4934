package s3

import (
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"

	"github.com/minio/minio-go/v7/pkg/lifecycle"
)

const (
	intelligentTiering = "INTELLIGENT_TIERING"
	// archiveTiers stands for that class in a bucket that lets it archive objects.
	archiveTiers = "the archive tiers of Intelligent-Tiering"
)

// markArchiveTiers gives the class archiveTiers to the rules that lead to those.
func (s *Client) markArchiveTiers(ctx context.Context, rules []lifecycle.Rule) {
	for i, r := range rules {
		if r.Transition.StorageClass == intelligentTiering && s.hasArchiveTiers(ctx) {
			rules[i].Transition.StorageClass = archiveTiers
		}
	}
}

// hasArchiveTiers returns false if the bucket does not say, as when the role may not ask.
func (s *Client) hasArchiveTiers(ctx context.Context) bool {
	req, err := s.signedRequest(ctx, http.MethodGet, url.Values{"intelligent-tiering": {""}}, nil)
	if err != nil {
		return false
	}
	resp, err := s.transport.RoundTrip(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	// Every configuration is for an archive tier, and has a status and a filter like those of a rule.
	var reply struct {
		Configurations []struct {
			Status string
			Filter lifecycle.Filter
		} `xml:"IntelligentTieringConfiguration"`
	}
	_ = xml.NewDecoder(io.LimitReader(resp.Body, maxReply)).Decode(&reply) // a refusal has none
	for _, c := range reply.Configurations {
		if c.Status == "Enabled" && s.reaches(lifecycle.Rule{RuleFilter: c.Filter}) {
			return true
		}
	}
	return false
}
