package client_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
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
		if probes := f.count("GetTopology"); probes > 80 {
			t.Errorf("it has sent %d probes in %v", probes, lasts)
		}
	})
}
