package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func (*fake) ConfirmGroup(context.Context, *api.ConfirmGroupRequest) (*api.ConfirmGroupResponse, error) {
	return &api.ConfirmGroupResponse{Group: 1}, nil
}

func TestAReplyOfALowerGroupIsNoneUntilThatHasWrittenToTheBucket(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, f *fake, c *client.Client, _ *client.Host) {
		var group atomic.Uint64
		var refuses, ownsBucket atomic.Bool
		f.inject(func(r request) bool {
			r.w.Header().Set(api.GroupHeader, "3:7,"+api.FormatGroup(0, group.Load()))
			if r.name == "ConfirmGroup" {
				return !ownsBucket.Load() && r.refuse(api.Unavailable)
			}
			return r.name == "RegisterHost" && refuses.Load() && r.refuse(api.NotFound)
		})
		register := func(ctx context.Context) error {
			_, err := c.Register(ctx, "host", "boot")
			return err
		}
		group.Store(2)
		check(t, register(patient(t)))
		group.Store(1)
		for _, refusal := range []bool{true, false} {
			refuses.Store(refusal)
			wantError(t, register(within(t, 300*time.Millisecond)), api.Unavailable)
		}
		ownsBucket.Store(true)
		check(t, register(patient(t)))
	})
}
