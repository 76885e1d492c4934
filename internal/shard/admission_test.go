package shard

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// The server allows a shard about 5,400 calls in progress, and refuses the rest whoever makes them.
func TestATenantsManyHostsLeaveRoomOnTheShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		admit := func(host, namespace string) error {
			caller := &api.Caller{Role: string(certs.Host), Name: host}
			_, err := admission.admit(ctx, caller, grants.Permit{Terms: &api.Terms{Namespace: namespace}}, nil)
			return err
		}
		var inProgress atomic.Int64
		for i := range 20 * 500 {
			inProgress.Add(1)
			go func() {
				if admit(strconv.Itoa(i%20), "busy") != nil {
					inProgress.Add(-1)
				}
			}()
		}
		synctest.Wait()
		if inProgress.Load() > 2048 {
			t.Errorf("one tenant has %d calls in progress", inProgress.Load())
		}
		if err := admit("other", "quiet"); err != nil {
			t.Errorf("another tenant got %v", err)
		}
	})
}
