package shard

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestPinsShareTheirURLsOnlyWhileThoseAreFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, hold := deepChain(t, 5)
		req := pinOf(hold)
		req.Presign = true
		req.Packed = true
		req.PackUrls = true
		pin := func() *api.PackedURLs { return must(s.Pin(t.Context(), req)).PackedUrls }
		first := pin()
		if pin() != first {
			t.Error("the URLs were signed again within the second")
		}
		time.Sleep(time.Second)
		if slices.Equal(pin().Queries, first.Queries) {
			t.Error("the URLs are as old as those of the first pin")
		}
	})
}
