package s3

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// A reply's date is from before its delay, so it is out of date when it arrives.
func TestASlowReplyDoesNotSetTheStoresTimeBack(t *testing.T) {
	t.Parallel()
	const delay = 3 * time.Second
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		date := time.Now()
		if r.URL.Query().Has("back") {
			date = date.Add(-time.Hour)
		}
		w.Header().Set("Date", date.UTC().Format(http.TimeFormat))
		if r.URL.Query().Has("slow") {
			time.Sleep(delay)
		}
	}))
	defer server.Close()
	s := &Client{transport: &datedTransport{Transport: &http.Transport{}}}
	defer s.transport.CloseIdleConnections()
	offsetAfter := func(query string) time.Duration {
		resp, err := (&http.Client{Transport: s.transport}).Get(server.URL + query)
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
		return s.ClockOffset()
	}

	first := offsetAfter("?slow")
	t.Run("IfItIsTheFirst", func(t *testing.T) {
		if lag := s.ClockLag(); first < 0 || first > lag {
			t.Errorf("the store's clock is right, and is said to be behind by %v, less up to %v", first, lag)
		}
	})
	before := offsetAfter("")
	if after := offsetAfter("?slow"); after > before+delay/2 {
		t.Errorf("the store's clock was behind by %v, and after a slow reply by %v", before, after)
	}
	if offset := offsetAfter("?slow&back"); offset < time.Hour {
		t.Errorf("the store's clock went back by an hour, and is said to be behind by %v", offset)
	}
}
