package retention

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// keepsAfterLatePublish moves a sandbox to a host that confirms a checkpoint, and then lets the stale
// host publish. It reports whether a rule that keeps the last checkpoint keeps the confirmed one.
func keepsAfterLatePublish(c *testCluster, publishLate func()) bool {
	c.pass(10 * time.Second)
	confirmed := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{BeganUnixMs: c.now, Writer: "successor", Step: 1}))
	c.pass(time.Minute)
	publishLate()
	c.pass(time.Second)
	c.setRule(&api.RetentionRule{KeepLast: 1})
	c.retain(DefaultSizes)
	_, kept := c.live()[confirmed.Id]
	return kept
}

// An agent of the previous version names no writer. If its host thaws and goes on checkpointing, the
// checkpoint of the sandbox's new host must stay.
func TestAStaleAgentOfThePreviousVersionDisplacesNothing(t *testing.T) {
	bug := knownbug.Open(t, "stale-old-agent")
	c := newTestCluster(t, 1)
	first := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{}))
	goOn := func() { must(c.publish(c.nodes[0], first.Head, 0, &api.PublishRequest{})) }
	if !keepsAfterLatePublish(c, goOn) {
		bug.Fatalf("the rule deleted the new host's checkpoint")
	}
}

// A host whose clock is a minute fast opens a sandbox, and its first publish is more than a minute late.
// The checkpoint of the sandbox's new host must stay.
func TestALatePublishFromAFastClockDisplacesNothing(t *testing.T) {
	bug := knownbug.Open(t, "fast-late-publish")
	const fastBy = 60_000
	c := newTestCluster(t, 1)
	late := &api.PublishRequest{BeganUnixMs: c.now + fastBy, Writer: "stale", Step: 1}
	must(0, c.upload(c.nodes[0], "", fastBy, late))
	arrive := func() { must(c.nodes[0].Publish(t.Context(), late)) }
	if !keepsAfterLatePublish(c, arrive) {
		bug.Fatalf("the rule deleted the new host's checkpoint")
	}
}
