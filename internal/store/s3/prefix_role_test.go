package s3

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
)

func TestARoleThatMayListOnlyItsPrefixLearnsThatAKeyIsMissing(t *testing.T) {
	s := answering(t, config.Store{Prefix: "team"}, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasPrefix(r.URL.Path, "/bucket/team/"):
			w.WriteHeader(http.StatusNotFound)
		case strings.HasPrefix(r.URL.Query().Get("prefix"), "team/"):
			fmt.Fprint(w, "<ListBucketResult><Name>bucket</Name><IsTruncated>false</IsTruncated></ListBucketResult>")
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	})
	if _, err := s.Head(t.Context(), "key"); !errors.Is(err, ErrMissing) {
		t.Errorf("a missing key gets: %v", err)
	}
}
