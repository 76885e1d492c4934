package wire

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestAStalledConnectionIsRedialled(t *testing.T) {
	var arrived, stalled atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		in, err := Accept(w, r)
		if err != nil {
			return
		}
		defer in.Close()
		if !stalled.Swap(true) {
			// The first connection takes every byte, and delivers none.
			_, _ = io.Copy(io.Discard, in.conn)
			return
		}
		_, payload, _ := in.Next()
		if len(payload) > 0 && payload[0] == 'x' {
			arrived.Store(true)
		}
	}))
	defer server.Close()
	link := NewLink(t.Context(), Dialer{Header: func() http.Header { return http.Header{} }}, server.URL)
	for deadline := time.Now().Add(time.Minute); !arrived.Load(); time.Sleep(50 * time.Millisecond) {
		link.Send(func(frame []byte) []byte { return append(frame, 'x') })
		if time.Now().After(deadline) {
			t.Fatal("no message arrived")
		}
	}
}
