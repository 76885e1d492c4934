package client_test

import (
	"bytes"
	"context"
	"io"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func (r request) turnAway() bool {
	_ = connect.NewErrorWriter().Write(r.w, r.r, api.TurnedAway.Errorf(api.Overloaded, "injected"))
	return true
}

func TestInAnOutageFewCallsAreRetriedAndAllGetThroughSoonAfterIt(t *testing.T) {
	const pins, settlesIn, lasts = 200, 3 * time.Second, 13 * time.Second
	triesEach := map[string]int32{"turned away": 2, "unavailable": 15} // An election may end the second sort at any moment.
	for name, refuse := range map[string]fault{
		"turned away": request.turnAway,
		"unavailable": func(r request) bool { return r.refuse(api.Unavailable) },
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T, f *fake, _ *client.Client, host *client.Host) {
				var tries, retries atomic.Int32
				began := time.Now()
				f.inject(func(r request) bool {
					if r.name != "Pin" || time.Since(began) >= lasts {
						return false
					}
					tries.Add(1)
					if time.Since(began) > settlesIn {
						retries.Add(1)
						if r.r.Header.Get(api.RetryHeader) == "" {
							t.Error("a late retry competes with new pins")
						}
					}
					return refuse(r)
				})
				var callers sync.WaitGroup
				for range pins {
					callers.Go(func() {
						if _, err := host.Pin(patient(t), snapshot); err != nil {
							t.Error(err)
						}
					})
				}
				callers.Wait()
				wantHolds(t, f, pins, pins)
				if tries.Load() > triesEach[name]*pins {
					t.Errorf("%d pins made %d tries in all", pins, tries.Load())
				}
				if late := time.Since(began) - lasts; retries.Load() > 40 || late > time.Second {
					t.Errorf("%d pins made %d tries in ten seconds, and the last ended %v after the outage", pins, retries.Load(), late)
				}
			})
		})
	}
}

func TestACallThatHasWaitedAtTheNodeIsRetriedAtOnce(t *testing.T) {
	const tries, waits = 5, 2 * time.Second
	inVirtualTime(t, func(t *testing.T, f *fake, _ *client.Client, host *client.Host) {
		f.injectFirst(tries, "Pin", func(r request) bool {
			time.Sleep(waits)
			return r.turnAway()
		})
		began := time.Now()
		_, err := host.Pin(patient(t), snapshot)
		check(t, err)
		if paused := time.Since(began) - tries*waits; paused > 0 {
			t.Errorf("the call spent %v in pauses", paused)
		}
	})
}

func TestAnAbandonedPinIsRepeatedOnlyIfATryMayHaveActed(t *testing.T) {
	for _, granted := range []int{0, 1} {
		inVirtualTime(t, func(t *testing.T, f *fake, c *client.Client, host *client.Host) {
			ctx, abandon := context.WithTimeout(t.Context(), 2*time.Second)
			defer abandon()
			var tries atomic.Int32
			f.inject(func(r request) bool {
				if r.name != "Pin" || ctx.Err() != nil {
					return false
				}
				if int(tries.Add(1)) <= granted {
					r.serve.ServeHTTP(httptest.NewRecorder(), r.r)
					return r.refuse(api.Unavailable)
				}
				return r.turnAway()
			})
			_, err := host.Pin(ctx, snapshot)
			wantError(t, err, context.DeadlineExceeded)
			check(t, c.Close(patient(t)))
			wantHolds(t, f, granted, 0)
		})
	}
}

// A proxy loses the reply to a pin, and repeats the request by itself. The SDK hears only that the repeat was turned away.
func TestAPinThatAProxyHasRepeatedLeavesNoHold(t *testing.T) {
	bug := knownbug.Open(t, "proxy-repeats-a-pin")
	f, c, host := start(t)
	ctx, abandon := context.WithTimeout(t.Context(), 2*time.Second)
	defer abandon()
	var first sync.Once
	f.inject(func(r request) bool {
		if r.name != "Pin" || ctx.Err() != nil {
			return false
		}
		first.Do(func() { r.serve.ServeHTTP(httptest.NewRecorder(), r.r) })
		return r.turnAway()
	})
	_, err := host.Pin(ctx, snapshot)
	wantError(t, err, context.DeadlineExceeded)
	check(t, c.Close(patient(t)))
	if _, active := f.countHolds(); active != 0 {
		bug.Errorf("the client has closed, and left a hold that nobody knows of")
	}
}

func TestTheRepeatOfAnAbandonedPinGivesWay(t *testing.T) {
	f, c, host := start(t)
	ctx, abandon := context.WithCancel(t.Context())
	defer abandon()
	var repeats atomic.Int64
	f.inject(func(r request) bool {
		if r.name != "Pin" {
			return false
		}
		if ctx.Err() == nil {
			abandon()
			return r.hang()
		}
		if !r.isUnwantedPin() { // A slow machine may have made two tries before the caller gave up.
			return r.hang()
		}
		if r.r.Header.Get(api.RetryHeader) == "" {
			t.Error("a repeat competes with new pins")
		}
		return repeats.Add(1) < 3 && r.refuse(api.Unavailable)
	})
	_, err := host.Pin(ctx, snapshot)
	wantError(t, err, context.Canceled)
	check(t, c.Close(patient(t)))
	wantHolds(t, f, 1, 0)
	if repeats.Load() < 3 {
		t.Errorf("the pin was repeated only %d times", repeats.Load())
	}
}

// isUnwantedPin reports whether a pin says that its caller has given up. The body can still be read afterwards.
func (r request) isUnwantedPin() bool {
	body, err := io.ReadAll(r.r.Body)
	r.r.Body = io.NopCloser(bytes.NewReader(body))
	var pin api.PinRequest
	return err == nil && proto.Unmarshal(body, &pin) == nil && pin.Unwanted
}
