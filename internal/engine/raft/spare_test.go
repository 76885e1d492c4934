package raft

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

// commitUntilSpare commits until the leader holds back entries from a follower. It returns the nodes of the other follower, and of that one.
func (c *testCluster) commitUntilSpare(leader *testNode) (prompt, spare *testNode) {
	r := leader.engine.Load().running(0)
	var url string
	c.eventually(func() error {
		r.drive(func() { r.spare.rate = 100 * busyCommits }) // A busy machine may not reach that rate.
		c.write(0, "k", "before")
		r.drive(func() { url = r.urlOf(r.spare.held.GetTo()) })
		if url == "" {
			return errors.New("nothing is held back")
		}
		return nil
	})
	followers := c.others(leader)
	if followers[0].url == url {
		return followers[1], followers[0]
	}
	return followers[0], followers[1]
}

func TestTheSpareFollowerGetsAllEntriesAndStandsIn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, 3)
	c.steadyLeaders()
	c.start(c.nodes...)
	c.awaitBalance(3)
	leader := c.write(0, "k", "first")

	_, spare := c.commitUntilSpare(leader)
	committed := leader.engine.Load().running(0).log.Status().Commit
	c.eventually(func() error {
		if has := spare.engine.Load().running(0).log.Status().Log.Index; has < committed {
			return fmt.Errorf("after the last commit, the spare has %d of %d entries", has, committed)
		}
		return nil
	})

	prompt, _ := c.commitUntilSpare(leader)
	release := prompt.hangLog()
	c.must(c.try(0, func(lead *testLead, guard engine.Guard) error { return lead.Commit(guard, put("k", "last"))() }))
	c.stop(leader)
	release()
	c.want(0, "k", "last")
}
