package mux

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A writeLog has the calls of each write.
type writeLog struct {
	io.ReadCloser
	writes chan []uint32
}

func (w writeLog) Write(p []byte) (int, error) {
	var calls []uint32
	for frames := p; len(frames) > 0; frames = frames[headerSize+be.Uint32(frames):] {
		calls = append(calls, be.Uint32(frames[4:]))
	}
	w.writes <- calls
	return len(p), nil
}

func TestRelayedFramesShareAPacketOnlyWhileGrantsAreLateAndTheConnectionIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var late lateness
		grants := func(took time.Duration) time.Duration {
			for range 3000 {
				late.note(pin, took)
			}
			return late.gathering()
		}
		if wait := grants(promptGrant); wait > 0 {
			t.Errorf("frames wait %v for prompt grants", wait)
		}
		wait := grants(time.Minute)
		if wait != longestGathering {
			t.Fatalf("frames wait %v for very late grants", wait)
		}

		log := writeLog{io.NopCloser(new(bytes.Buffer)), make(chan []uint32, 10)}
		l := newFramedConn(log, log)
		gather := func(call uint32) bool { return l.gather(wait, call, pin, nil, nil) }
		if gather(0) {
			t.Fatal("a frame waits on a quiet connection")
		}
		for !gather(1) {
		}
		began := time.Now()
		gather(2)
		if got := <-log.writes; !slices.Equal(got, []uint32{1, 2}) || time.Since(began) != wait {
			t.Errorf("%v left after %v", got, time.Since(began))
		}

		began = time.Now()
		gather(3)
		_ = l.send(4, abandon, nil, nil)
		if got := <-log.writes; !slices.Equal(got, []uint32{3, 4}) || time.Since(began) != 0 {
			t.Errorf("with an urgent frame, %v left after %v", got, time.Since(began))
		}
		time.Sleep(2 * wait)
		if len(log.writes) > 0 {
			t.Errorf("%v were written besides", <-log.writes)
		}
	})
}
