package auth

import (
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
)

// A peersClock stands in for the store's clock on a node that has had no reply from the store. Such a node
// serves only after its peers have sent their lists of revoked credentials, and those come with the time.
type peersClock struct{ last atomic.Pointer[clockReading] }

type clockReading struct {
	said time.Time // it has no monotonic reading
	at   time.Time
}

// note keeps the time that is nearest to this node's, so that one peer that agrees outvotes one that is wrong.
func (c *peersClock) note(replies []*api.ListRevokedResponse) {
	now := time.Now()
	var nearest *clockReading
	for _, reply := range replies {
		said := time.UnixMilli(reply.NowUnixMs)
		if reply.NowUnixMs != 0 && (nearest == nil || now.Sub(said).Abs() < now.Sub(nearest.said).Abs()) {
			nearest = &clockReading{said: said, at: now}
		}
	}
	if nearest != nil {
		c.last.Store(nearest)
	}
}

// offset returns how far this node's clock is ahead of its peers', or 0 if none has told the time.
func (c *peersClock) offset() time.Duration {
	last := c.last.Load()
	if last == nil {
		return 0
	}
	now := time.Now()
	return now.Sub(last.said) - now.Sub(last.at)
}
