package raft

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

var _ engine.Tiered = (*shard)(nil)

// One lead must outlast several such commits in a row. Only a busy machine's own elections are a reason to try again.
func TestAFullCommitReachesEveryReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	var batch engine.Batch
	for i := 0; len(batch.Bytes()) < 2*engine.CommitBytes; i++ { // Its last two decisions may double it.
		batch.Add(engine.Put, fmt.Appendf(nil, "f%06d", i), make([]byte, 40<<10))
	}
	batch.Add(engine.Put, []byte("last"), []byte("row"))
	c.eventually(func() error {
		return c.try(0, func(lead *testLead, guard engine.Guard) error {
			for i := range 5 {
				if err := lead.Commit(guard, &batch)(); err != nil {
					return fmt.Errorf("full commit %d: %w", i, err)
				}
				guard.Seq++
			}
			return lead.Commit(guard, put("still", "leading"))()
		})
	})
	for _, n := range c.nodes {
		n.awaitRow("last", "row")
		n.awaitRow("still", "leading")
	}
}
