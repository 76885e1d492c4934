package client_test

import (
	"context"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// serveAs has the doubter's later processes talk to a node that differs from it in some calls.
func (d *doubter) serveAs(node api.RepositoryServiceHandler) {
	_, service := api.NewRepositoryServiceHandler(node)
	server := httptest.NewServer(service)
	d.t.Cleanup(server.Close)
	d.url = server.URL
}

type rolledBack struct{ *doubter }

func (rolledBack) ConfirmGroup(context.Context, *api.ConfirmGroupRequest) (*api.ConfirmGroupResponse, error) {
	return &api.ConfirmGroupResponse{Group: 1}, nil
}

func TestGrantsAreEarlyAgainOnceALowerGroupHasWrittenToTheBucket(t *testing.T) {
	d := startDoubter(t)
	d.serveAs(rolledBack{d})
	d.groups = []*api.Progress{{Shard: 1, Group: 2, ShippedBelow: 1000}, {Shard: 2, Group: 2, ShippedBelow: 1000}}
	p := d.enrol()
	eventually(t, "a pin is not repeated with durable", func() bool {
		d.pin(p)
		seen := d.seen()
		return seen[len(seen)-1] == "pin with ticket"
	})
	d.callRoll(1)
	d.await("receipt") // What the higher group had shipped does not cover that pin.
}

// A doubtfulBase can refuse an open, and so free its place, only at the third try.
type doubtfulBase struct {
	*doubter
	tries atomic.Int32
}

func (b *doubtfulBase) Pin(context.Context, *api.PinRequest) (*api.PinResponse, error) {
	if b.tries.Add(1) < 3 {
		return nil, api.HoldInDoubt.Errorf(api.Unavailable, "injected")
	}
	b.note("freed")
	return nil, api.Errorf(api.NotGranted, "injected")
}

func TestAnOpenThatADoubtLeavesUndecidedIsRepeatedUntilItsPlaceIsFree(t *testing.T) {
	d := startDoubter(t)
	d.serveAs(&doubtfulBase{doubter: d})
	_, err := d.enrol().OpenSandbox(patient(t), ids.Sandbox{Shard: 1, Serial: 1}.String(), 0)
	wantError(t, err, api.Unavailable)
	d.await("freed")
}
