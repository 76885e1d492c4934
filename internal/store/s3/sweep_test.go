package s3

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestASweepGivesEachKeyItsOwnReply(t *testing.T) {
	keys := []string{"a", "hangs", "absent", "busy", "last one"}
	var opening sync.WaitGroup
	opening.Add(len(keys))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch name := path.Base(r.URL.Path); name {
		case "open":
			opening.Done()
			opening.Wait()
		case "hangs":
			<-r.Context().Done()
		case "absent":
			w.WriteHeader(http.StatusNotFound)
		case "busy":
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			w.Header().Set("Content-Length", fmt.Sprint(len(name)))
		}
	}))
	defer server.Close()
	s := clientOf(t, server.URL)
	if BeginSweep(t.Context(), s, keys, time.Second) != nil {
		t.Fatal("a sweep has dialled")
	}
	var glances sync.WaitGroup
	for range keys {
		glances.Go(func() { Glance(t.Context(), s, []string{"open"}) })
	}
	glances.Wait()

	found, unanswered := BeginSweep(t.Context(), s, keys, time.Second).End()
	for i, head := range found {
		exists := i == 0 || i == 4
		if head != nil && (!exists || head.Size != int64(len(keys[i]))) {
			t.Errorf("%s has the head %+v", keys[i], head)
		}
	}
	// A busy machine may miss the replies behind the one that hangs.
	isAccountedFor := found[4] != nil || slices.Contains(unanswered, 4)
	if found[0] == nil || !isAccountedFor || !slices.Contains(unanswered, 1) || !slices.Contains(unanswered, 3) {
		t.Errorf("it found %v, and %v are unanswered", found, unanswered)
	}
	if kept := len(s.glances.idle); kept != len(keys)-len(unanswered) || len(s.glances.inUse) > 0 {
		t.Errorf("%d connections are kept, and %d are in use", kept, len(s.glances.inUse))
	}
}
