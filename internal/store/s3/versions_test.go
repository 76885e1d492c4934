package s3

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
)

func TestAStoreThatNamesVersionsIsJudgedByWhatItKeeps(t *testing.T) {
	for name, c := range map[string]struct {
		deleted            string // what a deletion adds to its reply
		read               int    // the status of a read of the deleted version
		versioned, unknown bool
	}{
		"the version is gone":       {read: http.StatusNotFound},
		"versions cannot be read":   {read: http.StatusNotImplemented},
		"the version stays":         {read: http.StatusOK, versioned: true},
		"the role may not read it":  {read: http.StatusForbidden, versioned: true},
		"a marker, and a false 404": {deleted: "<DeleteMarker>true</DeleteMarker>", read: http.StatusNotFound, versioned: true},
		"the read is throttled":     {read: http.StatusServiceUnavailable, unknown: true},
	} {
		t.Run(name, func(t *testing.T) {
			var trials atomic.Int32
			s := answering(t, config.Store{}, func(w http.ResponseWriter, r *http.Request) {
				switch query := r.URL.Query(); {
				case r.Method == http.MethodPut:
					w.Header().Set(versionHeader, "7")
				case query.Has("versioning"):
					w.WriteHeader(http.StatusNotImplemented)
				case query.Has("delete"):
					trials.Add(1)
					request, _ := io.ReadAll(r.Body)
					_, key, _ := strings.Cut(string(request), "<Object>")
					key, _, _ = strings.Cut(key, "</Object>")
					io.WriteString(w, "<DeleteResult><Deleted>"+key+c.deleted+"</Deleted></DeleteResult>")
				case query.Get("versionId") == "7":
					w.WriteHeader(c.read)
				}
			})
			_, replaced := s.Replace(t.Context(), "key", nil, "v")
			for _, err := range []error{replaced, s.Create(t.Context(), "key", nil)} {
				if errors.Is(err, ErrVersioned) != c.versioned || (err != nil) != (c.versioned || c.unknown) {
					t.Errorf("a write got %v", err)
				}
			}
			if !c.unknown && trials.Load() != 1 {
				t.Errorf("two writes caused %d trials", trials.Load())
			}
		})
	}
}
