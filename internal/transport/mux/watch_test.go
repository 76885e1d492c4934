package mux

import (
	"testing"
	"time"
)

func TestANodeOwesAnAnswerOnlyWhileItIgnoresAPing(t *testing.T) {
	t.Parallel()
	pinged, answer := make(chan struct{}), make(chan struct{})
	c := newNode(t, impostor(func(l *framedConn) {
		untilACall(l)
		f, _ := l.read()
		close(pinged)
		<-answer
		if mustFlush, _ := l.queue(f.call, succeeded, nil, nil); mustFlush {
			l.flush(false)
		}
		untilACall(l)
	})).connected(t)
	later := time.Now().Add(time.Hour)
	if owed := c.Unanswered(later); owed != 0 {
		t.Errorf("an idle connection is owed an answer for %v", owed)
	}
	go ask(t.Context(), c, "stick", "")
	<-pinged
	if owed := c.Unanswered(later); owed == 0 {
		t.Error("the ping does not count")
	}
	close(answer)
	eventually(t, "the answer to count", func() bool { return c.Unanswered(later) == 0 })
}
