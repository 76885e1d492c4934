package mux

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// playback returns a line that reads the given bytes, and writes to nowhere.
func playback(stream []byte) *framedConn {
	return newFramedConn(struct {
		io.ReadCloser
		io.Writer
	}{io.NopCloser(nil), io.Discard}, bytes.NewReader(stream))
}

// FuzzRequests shows that no stream makes a session panic or leave a call running.
func FuzzRequests(f *testing.F) {
	f.Add(slices.Concat(encode(1, ping, nil), pinFrame(2, "stick"), encode(2, abandon, nil), pinFrame(3, "refuse")))
	f.Add(slices.Concat(encode(1, abandon, nil), pinFrame(1, "stick"), encode(4, releaseLink, []byte{255}), encode(5, methods, nil)))
	// The calls that node lacks fail, because they have no URL to go to.
	n := &node{Services: NewClient("", http.DefaultClient)}
	f.Fuzz(func(t *testing.T, stream []byte) {
		for _, start := range []Starter{nil, parking(func(*Call) {})} {
			h := NewHandler(n, n.wrap)
			h.Start = start
			s := h.newSession(playback(stream), nil)
			s.serve(t.Context())
			eventually(t, "the calls to end", func() bool {
				s.calls.Lock()
				defer s.calls.Unlock()
				return len(s.running) == 0
			})
		}
	})
}

// FuzzReplies shows that only a whole frame for the call can answer it, and
// that only one of success can make it succeed.
func FuzzReplies(f *testing.F) {
	f.Add(encode(1, succeeded, []byte("\x00\x01x\x0a\x00")))
	f.Add(encode(1, failed, []byte("\x00\x00not_found: it is gone")))
	f.Add(encode(1, 9, []byte("\x00\x00not_found: it is gone")))
	f.Add(slices.Concat(encode(2, succeeded, nil), encode(1, failedElsewhere, []byte{255, 255}), encode(1, succeeded, nil)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		tr := &mux{framedConn: playback(stream), waiting: map[uint32]receiver{}}
		answer := make(inbox, 1)
		number := tr.expect(answer)
		tr.end(tr.deliver())
		if len(answer) == 0 {
			return
		}
		got := <-answer
		if !bytes.Contains(stream, encode(number, got.kind, *got.payload)) {
			t.Fatalf("the stream has no frame %v", got)
		}
		if got.kind == replyTooLarge {
			return // The client repeats that call, and decodes nothing.
		}
		isRefusal := got.kind == failed || got.kind == failedWithCause
		err := decodeReply(&listener{Context: context.Background()}, got, new(api.PinResponse))
		if err == nil && got.kind != succeeded || err != nil && !api.ReasonOf(err).Retryable() && !isRefusal {
			t.Fatalf("a frame of kind %d gave the outcome %v", got.kind, err)
		}
	})
}
