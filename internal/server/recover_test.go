package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
)

// slowShards are 60 shards, each of whose answers takes a second.
type slowShards struct{ api.PeerServiceClient }

func (slowShards) RecoverShard(_ context.Context, req *api.RecoverShardRequest) (*api.RecoverShardResponse, error) {
	time.Sleep(time.Second)
	return &api.RecoverShardResponse{Shards: 60, Recovering: req.Shard == 59}, nil
}

func TestSettleAsksTheShardsSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		shards, err := recoveryProgress(t.Context(), slowShards{})
		if err != nil || len(shards) != 60 || !shards[59].Recovering {
			t.Fatalf("got %v, %v", shards, err)
		}
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("it took %v of the simulated clock", took)
		}
	})
}
