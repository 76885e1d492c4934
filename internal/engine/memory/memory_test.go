package memory_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

func TestConformance(t *testing.T) {
	enginetest.Run(t, func(*testing.T) engine.Shard { return memory.New() })
	enginetest.RunLog(t, func(*testing.T) engine.Shard { return memory.New() })
}

func TestStarts(t *testing.T) {
	shard := memory.New()
	begin := func() (engine.Shard, engine.Guard) {
		epoch, _ := shard.Begin(t.Context())
		return shard, engine.Guard{Epoch: epoch}
	}
	enginetest.RunStarts(t, begin, []enginetest.Event{
		{Name: "a new epoch", Do: func() {}},
		{Name: "a copy", Cold: true, Do: func() { shard = shard.Copy() }},
	})
}
