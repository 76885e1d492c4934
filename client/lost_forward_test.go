package client_test

import (
	"context"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

func holdOn(shard ids.Shard, serial uint64) string {
	return ids.Hold{Shard: shard, Holder: ticketHolder.Number, Serial: serial}.String()
}

// A forwarder is a doubter whose shard 0 forwards an AddLayers to shard 1, and then loses that forward.
type forwarder struct {
	*doubter
	again  string // the hold that shard 1 gives for the receipt
	afresh string // the hold that shard 0 gives to a repeat, or "" if it refuses that

	hasLost  bool
	released []string
}

func (f *forwarder) AddLayers(_ context.Context, req *api.AddLayersRequest) (*api.AddLayersResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	hold := &api.Hold{Id: holdOn(1, 1)}
	switch {
	case !f.hasLost:
		hold.Settlement = unshipped()
	case req.Hold != "":
		hold.Id = f.again
	case f.afresh == "":
		return nil, api.Errorf(api.NotGranted, "the cited hold has ended")
	default:
		hold.Id = f.afresh
	}
	return &api.AddLayersResponse{Hold: hold, Layers: []*api.Layer{{Id: "layer", Spec: req.Layers[0]}}}, nil
}

func (f *forwarder) Release(_ context.Context, req *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	f.with(func() { f.released = append(f.released, req.Hold) })
	return &api.ReleaseResponse{}, nil
}

// isReleasedByRecover has a process add a layer and die, and reports whether the next one releases the hold on shard 1.
func (f *forwarder) isReleasedByRecover(t *testing.T) (released bool) {
	startDoubterAs(t, func(d *doubter) api.RepositoryServiceHandler {
		f.doubter = d
		return f
	})
	first := f.enrol()
	_, err := first.AddLayers(patient(t), "", client.Bytes("disk", content))
	check(t, err)
	first.die()
	f.with(func() { f.hasLost = true })
	_, err = f.open(f.path).journal.Recover(patient(t), func(string) bool { return false })
	check(t, err)
	f.with(func() { released = slices.Contains(f.released, f.again) })
	return released
}

func TestRecoverReleasesAnAddWhoseForwardWasLost(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]*forwarder{
		"TheRepeatIsRefused":                {again: holdOn(1, 1)},
		"TheRepeatStaysOnItsShard":          {again: holdOn(1, 1), afresh: holdOn(0, 3)},
		"TheAddWasLostTooAndIsRefused":      {again: holdOn(1, 2)},
		"TheAddWasLostTooAndStaysOnAnother": {again: holdOn(1, 2), afresh: holdOn(0, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			if !f.isReleasedByRecover(t) {
				t.Errorf("only %v were released", f.released)
			}
		})
	}
}
