package lean

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
)

// In an overload the SDK holds some new calls back, and repeats none that it knows to have had no
// effect. So once a node has turned a call away, a Client leaves its pins and adds to the SDK for a while.
const leftToSDKFor = 5 * time.Second

func (t *trunk) noteFailure(message []byte) {
	if bytes.HasPrefix(message, []byte(api.TurnedAway+" ")) {
		t.turnedAway.Store(time.Now().UnixNano())
	}
}

func (c *Client) meetsOverload() bool {
	return slices.ContainsFunc(c.trunks, func(t *trunk) bool {
		at := t.turnedAway.Load()
		return at != 0 && time.Since(time.Unix(0, at)) < leftToSDKFor
	})
}
