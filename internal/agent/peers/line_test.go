package peers

import (
	"bufio"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

var endlessPatience = patience{time.Hour, time.Hour}

// scriptedLine returns a line to a peer that reads so many requests, does what answer says, and hangs up.
func scriptedLine(t *testing.T, count int, answer func(conn net.Conn, requests []request)) *line {
	listener := (&fleet{T: t}).listen()
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		requests, from := make([]request, count), bufio.NewReader(conn)
		for i := range requests {
			if requests[i], err = readRequest(from); err != nil {
				return
			}
		}
		answer(conn, requests)
	}()
	l := dial(listener.Addr().String(), nil)
	t.Cleanup(func() { l.end(nil) })
	return l
}

func answerTo(id uint32, s status, data ...byte) []byte {
	answer := append(make([]byte, answerHeaderSize), data...)
	putAnswerHeader(answer, s, id)
	return answer
}

func TestAnswersMayComeInAnyOrder(t *testing.T) {
	const count = 20
	l := scriptedLine(t, count, func(conn net.Conn, requests []request) {
		for i := count - 1; i >= 0; i-- {
			_, _ = conn.Write(append(answerTo(0, statusAlive), answerTo(requests[i].id, statusOK, byte(requests[i].offset))...))
		}
	})
	var calls sync.WaitGroup
	for offset := range int64(count) {
		calls.Go(func() {
			got := make([]byte, 1)
			if err := l.get(t.Context(), request{kind: kindCached, offset: offset}, got, endlessPatience); err != nil || int64(got[0]) != offset {
				t.Errorf("the request for %d got %d: %v", offset, got[0], err)
			}
		})
	}
	calls.Wait()
}

func TestABrokenAnswerEndsTheLine(t *testing.T) {
	for _, c := range []struct {
		answer   []byte
		stalls   bool
		patience patience
		want     error
	}{
		{answerTo(7, statusOK, 1, 2), true, endlessPatience, errMalformed},
		{answerTo(1, statusOK, 1), false, endlessPatience, io.ErrUnexpectedEOF},
		{answerTo(1, statusOK, 1), true, patience{time.Hour, 0}, errSlow},
		{nil, true, patience{0, time.Hour}, errSilent},
	} {
		l := scriptedLine(t, 1, func(conn net.Conn, _ []request) {
			_, _ = conn.Write(c.answer)
			if c.stalls {
				_, _ = io.Copy(io.Discard, conn)
			}
		})
		if err := l.get(t.Context(), request{kind: kindCached}, make([]byte, 2), c.patience); !errors.Is(err, c.want) || l.isUsable() {
			t.Errorf("got %v instead of %v, and the line is usable: %t", err, c.want, l.isUsable())
		}
	}
}
