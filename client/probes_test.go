package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestAHostSeldomProbesAClusterThatStaysSlow(t *testing.T) {
	const lasts = 2 * time.Minute
	inVirtualTime(t, func(t *testing.T, f *fake, _ *client.Client, host *client.Host) {
		began := time.Now()
		f.inject(func(r request) bool {
			if r.name != "Pin" || time.Since(began) >= lasts {
				return false
			}
			time.Sleep(3 * time.Second)
			return r.refuse(api.Unavailable)
		})
		_, err := host.Pin(within(t, 2*lasts), snapshot)
		check(t, err)
		if probes := f.count("GetTopology"); probes > 12 {
			t.Errorf("it has sent %d probes in %v", probes, lasts)
		}
	})
}

// A shard that serves some calls and refuses the rest must not be sent each of the rest many times.
func TestRefusedCallsAreRetriedOnlyAsFastAsOthersAreAnswered(t *testing.T) {
	const pins, every = 1000, 10 * time.Millisecond
	for reason, mostTries := range map[api.Reason]int{api.Overloaded: pins * 3 / 2, api.Unavailable: pins * 3} {
		inVirtualTime(t, func(t *testing.T, f *fake, c *client.Client, _ *client.Host) {
			var tries atomic.Int32
			f.inject(func(r request) bool { return r.name == "Pin" && tries.Add(1)%10 != 0 && r.refuse(reason) })
			var callers sync.WaitGroup
			for range pins {
				request := &api.PinRequest{Token: ids.NewToken().String(), Target: &api.PinRequest_Snapshot{Snapshot: "s0-fake"}}
				callers.Go(func() { _, _ = c.Raw().Pin(within(t, 5*time.Second), request) })
				time.Sleep(every)
			}
			callers.Wait()
			t.Logf("%s: %d tries", reason, tries.Load())
			if int(tries.Load()) > mostTries {
				t.Errorf("%d pins, of which most were %s, took %d tries", pins, reason, tries.Load())
			}
		})
	}
}
