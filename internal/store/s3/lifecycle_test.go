package s3

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
)

// withRule returns a bucket with suspended versioning and one lifecycle rule. The handler answers for its archive tiers.
func withRule(t *testing.T, rule string, tiers http.HandlerFunc) *Client {
	return answering(t, config.Store{}, func(w http.ResponseWriter, r *http.Request) {
		switch query := r.URL.Query(); {
		case query.Has("lifecycle"):
			fmt.Fprintf(w, "<LifecycleConfiguration><Rule><ID>thrift</ID><Status>Enabled</Status>%s</Rule></LifecycleConfiguration>", rule)
		case query.Has("versioning"):
			fmt.Fprint(w, "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
		default:
			tiers(w, r)
		}
	})
}

func transition(days int, class string) string {
	return fmt.Sprintf("<Transition><Days>%d</Days><StorageClass>%s</StorageClass></Transition>", days, class)
}

func TestEveryTransitionOfARuleIsChecked(t *testing.T) {
	harmless, archiving := transition(30, "STANDARD_IA"), transition(90, "GLACIER")
	if withRule(t, harmless+archiving, http.NotFound).CheckRules(t.Context()) == nil {
		t.Error("a rule whose last transition archives the layers passes")
	}
	if withRule(t, archiving+harmless, http.NotFound).CheckRules(t.Context()) == nil {
		t.Errorf("a rule whose first transition archives the layers passes")
	}
}

func TestAnUnansweredQuestionAboutArchiveTiersIsNoPass(t *testing.T) {
	const page = "<ListBucketIntelligentTieringConfigurationsOutput>%s</ListBucketIntelligentTieringConfigurationsOutput>"
	for name, tiers := range map[string]http.HandlerFunc{
		"a refusal": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) },
		"an outage": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"a second page": func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("continuation-token") {
				fmt.Fprintf(w, page, "<IntelligentTieringConfiguration><Status>Enabled</Status></IntelligentTieringConfiguration>")
			} else {
				fmt.Fprintf(w, page, "<IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken>")
			}
		},
	} {
		if withRule(t, transition(1, "INTELLIGENT_TIERING"), tiers).CheckRules(t.Context()) == nil {
			t.Errorf("after %s, a rule that may archive the layers passes", name)
		}
	}
}

func TestARuleThatSparesSomeOldVersionsDoesNotExcuseVersioning(t *testing.T) {
	const expiry = "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays>%s</NoncurrentVersionExpiration>"
	ofAll := fmt.Sprintf(expiry, "")
	if err := withRule(t, ofAll, http.NotFound).CheckVersioning(t.Context()); err != nil {
		t.Errorf("a rule that frees all old versions: %v", err)
	}
	for _, rule := range []string{
		fmt.Sprintf(expiry, "<NewerNoncurrentVersions>1</NewerNoncurrentVersions>"),
		ofAll + "<Filter><ObjectSizeGreaterThan>1024</ObjectSizeGreaterThan></Filter>",
		ofAll + "<Filter><ObjectSizeLessThan>1024</ObjectSizeLessThan></Filter>",
		ofAll + "<Filter><And><Prefix>layers/</Prefix><ObjectSizeGreaterThan>1024</ObjectSizeGreaterThan></And></Filter>",
		ofAll + "<Filter><And><Prefix>layers/</Prefix><ObjectSizeLessThan>1024</ObjectSizeLessThan></And></Filter>",
	} {
		if err := withRule(t, rule, http.NotFound).CheckVersioning(t.Context()); !errors.Is(err, ErrVersioned) {
			t.Errorf("%s: got %v", rule, err)
		}
	}
}
