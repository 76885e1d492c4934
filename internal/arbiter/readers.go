package arbiter

import (
	"github.com/tidemark/tidemark/internal/engine"
)

// Readers bounds how many of a node's callers read from the engine at once.
//
// Go runs goroutines in turn. In an overload, thousands of callers are ready to read, and each step
// of each commit would wait behind them all. So the node would commit less the more it is asked.
// With a bound, the other callers sleep (journal/cold-rows.md).
type Readers chan struct{}

// NewReaders returns a bound of so many.
func NewReaders(most int) Readers { return make(Readers, most) }

// boundedShard is an engine's shard whose point reads wait for their turn. Scans do not,
// since they may read other rows as they go.
type boundedShard struct {
	engine.Shard
	readers Readers
}

func (b boundedShard) Get(key []byte) ([]byte, bool, error) {
	b.readers <- struct{}{}
	defer func() { <-b.readers }()
	return b.Shard.Get(key)
}

// forCallers returns the same cache, but with its reads from the engine under a bound.
func (c *cache) forCallers(readers Readers) *cache {
	if readers == nil {
		return c
	}
	shared := *c
	shared.Shard = boundedShard{c.Shard, readers}
	return &shared
}
