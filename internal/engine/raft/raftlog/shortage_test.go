package raftlog

import (
	"errors"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/base/shortage/shortagetest"
	"github.com/tidemark/tidemark/internal/engine"
)

// After a hole, the shipper would give up the log in the bucket and begin another.
func TestALackOfDescriptorsIsNoHole(t *testing.T) {
	l := newLog(t)
	l.fill(100)
	_, err := l.stream.Read(l.segments[0].Segment, 1) // This leaves the stream nothing to write.
	l.must(err)
	shortagetest.OfDescriptors(t, func() { _, err = l.oldSpanAfter(l.segments[0].base.Index) })
	if !errors.Is(err, syscall.EMFILE) || errors.Is(err, engine.ErrHole) {
		t.Errorf("got %v", err)
	}
}

// A shorter log would have the follower rebuilt, and could give the shipper a hole.
func TestALackOfDescriptorsDoesNotShortenTheLog(t *testing.T) {
	l := newLog(t)
	l.fill(100)
	_, err := l.stream.Read(l.segments[0].Segment, 1) // This leaves the stream nothing to write.
	l.must(err)
	shortagetest.OfDescriptors(t, func() {
		_, _ = l.Entries(1, 2, 1) // this begins to load the segment
		<-l.loaded
		_, err = l.TermAt(1)
	})
	if !errors.Is(err, syscall.EMFILE) {
		t.Errorf("an entry that could not be read counts as absent: %v", err)
	}
	if !l.readFrom(1) {
		t.Error("the log has given up its first segment")
	}
}
