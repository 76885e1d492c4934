package localstore

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdSharesOnlySyncsThatStartAfterItsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		alone, shared := make(chan error), make(chan error)
		s := &syncer{one: func(*os.File) error { return <-alone }, all: func() error { return <-shared }}
		var succeeded, failed atomic.Int32
		call := func(n int) {
			for range n {
				go func() {
					if s.sync(nil) == nil {
						succeeded.Add(1)
					} else {
						failed.Add(1)
					}
				}()
			}
			synctest.Wait()
		}
		finish := func(sync chan error, err error, wantSucceeded, wantFailed int32) {
			t.Helper()
			sync <- err
			synctest.Wait()
			if s, f := succeeded.Swap(0), failed.Swap(0); s != wantSucceeded || f != wantFailed {
				t.Fatalf("%d succeeded and %d failed, want %d and %d", s, f, wantSucceeded, wantFailed)
			}
		}

		call(maxAlone + 1) // the last starts a round
		call(100)          // these come while it runs
		finish(shared, nil, 1, 0)
		finish(shared, errors.New("the disk failed"), 0, 100)
		for range maxAlone {
			finish(alone, nil, 1, 0)
		}
		call(1) // the crowd has gone
		finish(alone, nil, 1, 0)

		// A round hangs. Its callers, and those who come later, go on alone.
		call(maxAlone + 1)
		time.Sleep(patience + time.Millisecond)
		call(10)
		for range maxAlone + 11 {
			finish(alone, nil, 1, 0)
		}
		finish(shared, nil, 0, 0)

		time.Sleep(coolOff)
		call(maxAlone + 1)
		finish(shared, nil, 1, 0)
		for range maxAlone {
			finish(alone, nil, 1, 0)
		}
	})
}
