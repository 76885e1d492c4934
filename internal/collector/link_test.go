package collector

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/synthetic"
	"github.com/tidemark/tidemark/internal/ids"
)

// failingPeers is a shard that fails the pins of some links, and has lost the parents of the rest.
type failingPeers struct {
	api.PeerServiceClient
	reason  api.Reason
	failing map[string]bool
}

func (p failingPeers) PinForLink(_ context.Context, req *api.PinForLinkRequest) (*api.PinResponse, error) {
	if p.failing[req.Layer] {
		return nil, api.Errorf(p.reason, "this link always fails")
	}
	return nil, api.Errorf(api.NotFound, "no such layer")
}

func TestLinksThatKeepFailingDoNotBlockTheRest(t *testing.T) {
	const links, failing = 10, 3
	for _, reason := range []api.Reason{api.TokenMismatch, api.Unavailable} {
		c := withGarbage(t, nil)
		peers := failingPeers{reason: reason, failing: map[string]bool{}}
		c.Peers = peers
		for serial := range uint64(links) {
			parent := ids.Layer{Shard: 1, Serial: serial + 1}
			peers.failing[parent.String()] = serial < failing
			must(t, c.do(t.Context(), func(tx *catalog.Tx) { abandonLink(tx, parent) }))
		}
		r := &recount{Collector: c}
		_, err := r.step(t.Context())
		must(t, err)
		u := &unlink{Collector: c, recount: r, failedAt: map[ids.Shard]uint64{}}
		dying := func() int {
			return len(c.Arbiter.Committed().DyingLinks(c.allProofs(), schema.From(0), 2*links).Links)
		}
		if dying() != links {
			t.Fatalf("%d links are dying at the start", dying())
		}
		for range 4 * failing {
			_, _ = u.step(t.Context()) // some steps must fail
		}
		if dying() != failing {
			t.Errorf("with %s, %d links are left, and only %d fail", reason, dying(), failing)
		}
		clear(peers.failing)
		for range 4 * failing {
			_, _ = u.step(t.Context())
		}
		if dying() != 0 {
			t.Errorf("with %s, %d links are left after the fault has ended", reason, dying())
		}
	}
}

// abandonLink makes a link to parent, and has it die because its token has expired there.
func abandonLink(tx *catalog.Tx, parent ids.Layer) {
	request := catalog.Request{Token: ids.NewToken()}
	_, err := synthetic.Load(tx, request, parent, nil, catalog.LinkAnswer{})
	need, _ := errors.AsType[catalog.NeedLink](err)
	_, _ = synthetic.Load(tx, request, parent, nil, catalog.LinkAnswer{Token: need.Token})
}
