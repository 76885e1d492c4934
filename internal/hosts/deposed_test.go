package hosts

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// To the nodes that a recovery has left out, the hosts that use the recovered cluster are silent.
func TestAGroupThatCannotWriteItsHeadPowersNoHostOff(t *testing.T) {
	f := newFleet(t, 3)
	f.pass(interval, 0)
	f.pass(6*time.Minute, 1)
	f.fencer.ConfirmGroup = func(context.Context, *api.ConfirmGroupRequest) (*api.ConfirmGroupResponse, error) {
		return nil, errors.New("the bucket is out of reach")
	}
	if _, err := f.fencer.runRound(t.Context()); err == nil || len(f.asked) > 0 {
		t.Fatalf("the agent was run for %v (%v)", f.asked, err)
	}
	f.fencer.ConfirmGroup = f.shard.Jobs().ConfirmGroup
	f.same(f.round(), "h0")
}

func TestTheAgentSparesAHostThatRebootsWhileTheHeadIsWritten(t *testing.T) {
	f := newFleet(t, 3)
	f.pass(interval, 0)
	f.pass(6*time.Minute, 1)
	f.fencer.ConfirmGroup = func(ctx context.Context, _ *api.ConfirmGroupRequest) (*api.ConfirmGroupResponse, error) {
		_, err := f.shard.Jobs().RegisterHost(ctx, &api.RegisterHostRequest{Host: "h0", BootId: "next"})
		return nil, err
	}
	f.same(f.round(), "")
}
