package server

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
)

type threeShards struct{ engine.Engine }

func (threeShards) Shards() int { return 3 }

func TestANodeResolvesAPopularNameUnderItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRouter(config.Node{}, "", threeShards{}, nil)
		r.leasedNames.Ask = func(context.Context, string, uint32) (*api.LeaseNameResponse, error) {
			return &api.LeaseNameResponse{Leased: true, Snapshot: "leased"}, nil
		}
		for range r.leasedNames.WorthALease {
			r.leasedNames.NoteUse("popular:1")
		}
		synctest.Wait()
		reply, err := calls{Router: r}.GetName(t.Context(), &api.GetNameRequest{Name: "popular:1"})
		if reply.GetSnapshot() != "leased" {
			t.Errorf("it answers %v, %v", reply, err)
		}
	})
}
