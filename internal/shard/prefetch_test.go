package shard

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

type countingTokenReads struct {
	*memory.Shard
	reads int
}

func (c *countingTokenReads) Get(key []byte) ([]byte, bool, error) {
	if key[0] == schema.TableToken {
		c.reads++
	}
	return c.Shard.Get(key)
}

func TestOnlyAnOldTokenIsReadAheadAndNotInABatch(t *testing.T) {
	rows := &countingTokenReads{Shard: memory.New()}
	now := time.UnixMilli(1 << 41)
	s := &Shard{
		Arbiter:   inline{must(arbiter.Begin(t.Context(), rows, arbiter.Settings{Clock: &stopped{}}))},
		StoreTime: func() time.Time { return now },
	}
	fresh := ids.TokenAt(now.UnixMilli(), 0, 1)
	old := ids.TokenAt(now.Add(-2*schema.FreshTokens).UnixMilli(), 0, 1)
	if err := s.prefetchOldToken(new(batch.Hurry), fresh); err != nil || rows.reads != 0 {
		t.Errorf("a fresh token got %v, after %d reads", err, rows.reads)
	}
	if err := s.prefetchOldToken(new(batch.Hurry), old); err == nil || rows.reads != 0 {
		t.Errorf("in a batch, an old token got %v, after %d reads", err, rows.reads)
	}
	if err := s.prefetchOldToken(t.Context(), old); err != nil || rows.reads != 1 {
		t.Errorf("an old token got %v, after %d reads", err, rows.reads)
	}
}
