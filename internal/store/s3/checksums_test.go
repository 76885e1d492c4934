package s3

import (
	"io"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
)

func TestAStoreMayRefuseWrongBytesInAnyWay(t *testing.T) {
	fail := func(w http.ResponseWriter) { w.WriteHeader(http.StatusInternalServerError) }
	throttle := func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) }
	hangUp := func(http.ResponseWriter) { panic(http.ErrAbortHandler) }
	take := func(w http.ResponseWriter) { w.Header().Set("ETag", `"1"`) }
	deny := func(w http.ResponseWriter) { w.WriteHeader(http.StatusForbidden) }
	once := func(first func(http.ResponseWriter)) func(http.ResponseWriter) {
		answers := make(chan func(http.ResponseWriter), 2)
		answers <- first
		answers <- take
		return func(w http.ResponseWriter) { (<-answers)(w) }
	}
	for name, store := range map[string]struct {
		right, wrong     func(http.ResponseWriter)
		isDown, takesAny bool
	}{
		"with a fault of its own":   {right: take, wrong: fail},
		"by hanging up":             {right: take, wrong: hangUp},
		"an outage is no refusal":   {right: fail, wrong: fail, isDown: true},
		"one failure is no refusal": {right: take, wrong: once(fail), takesAny: true},
		"nor is throttling":         {right: take, wrong: throttle, isDown: true},
		"with a denial":             {right: take, wrong: deny},
		"one denial is no refusal":  {right: take, wrong: once(deny), takesAny: true},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := answering(t, config.Store{}, func(w http.ResponseWriter, r *http.Request) {
				switch body, _ := io.ReadAll(r.Body); string(body) {
				case declaredBytes:
					store.right(w)
				case wrongBytes:
					store.wrong(w)
				}
			})
			if err := bucket.ProbeChecksums(t.Context(), "probe"); (err != nil) != store.isDown {
				t.Errorf("the probe returned %v", err)
			}
			if ignores := bucket.ignoresChecksums.Load(); ignores != store.takesAny {
				t.Errorf("ignoring the store's checksums is %v", ignores)
			}
		})
	}
}
