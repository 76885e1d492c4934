//go:build hardship

package test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/torture/systemclock"
)

// One node's clock jumps beyond the expiry of a key. Its callers must go on to the other nodes.
func TestAWrongSystemClockRefusesNoValidKey(t *testing.T) {
	program, err := systemclock.Build(t.Context(), t.TempDir())
	check(t, err)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Secure: true}))
	node := w.cluster.Nodes()[0]
	node.Stop()
	node.Command[0] = program
	w.restart(node)
	ada := w.newTenant("--valid", "24h")
	s := w.publishAs(ada)

	w.check(systemclock.Set(node.Config, 48*time.Hour))
	w.waitForStatus(1, "node "+node.URL, "clock")
	eventually(w, "the node has handed over", func() bool { return w.leaderOf(0) != node.URL })

	// Each client stands for one command, and knows all three nodes.
	const commands = 30
	var refusals []error
	for range commands {
		sdk, err := client.New(client.Config{Nodes: w.cluster.File().URLs(), APIKey: ada.secret, Authority: w.authorityFile()})
		w.check(err)
		_, _, err = sdk.Snapshot(w.within(20*time.Second), s.Id)
		w.check(sdk.Close(w.ctx))
		if errors.Is(err, api.Unauthenticated) {
			refusals = append(refusals, err)
		} else {
			w.check(err)
		}
	}
	if len(refusals) > 0 {
		t.Fatalf("%d of %d commands with a key that is valid for another day were refused for good: %v", len(refusals), commands, refusals[0])
	}
}

// The leader's clock is ten minutes wrong, which is too little for it to hand over.
func TestAWrongSystemClockNeitherEndsNorRevivesAGrant(t *testing.T) {
	program, err := systemclock.Build(t.Context(), t.TempDir())
	check(t, err)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Secure: true}))
	for _, node := range w.cluster.Nodes() {
		node.Stop()
		node.Command[0] = program
		w.restart(node)
	}
	ada, m := w.newTenant(), w.newMachine()
	upload := func(valid time.Duration) *client.Draft {
		grant := w.grant(ada, m, "", func(g *client.Grant) { g.Deadline = time.Now().Add(valid) })
		draft, err := m.WithGrant(grant).AddLayers(w.ctx, "", randomLayers(1)...)
		w.check(err)
		w.check(draft.Upload(w.ctx))
		return draft
	}
	valid, lapsed := upload(5*time.Minute), upload(10*time.Second)
	publish := func(draft *client.Draft, offset time.Duration, says string) error {
		leader := w.leaderOf(0)
		for _, node := range w.cluster.Nodes() {
			if node.URL == leader {
				w.check(systemclock.Set(node.Config, offset))
				defer func() { w.check(systemclock.Set(node.Config, 0)) }()
				w.waitForStatus(1, "node "+node.URL, says)
			}
		}
		return failure(draft.Publish(w.within(20*time.Second), "", nil)) // it may wait, or time out
	}

	if err := publish(valid, 10*time.Minute, "ahead"); api.ReasonOf(err) == api.GrantLapsed {
		t.Errorf("a grant that has minutes left is refused for good: %v", err)
	}
	time.Sleep(time.Until(time.UnixMilli(lapsed.Terms().DeadlineUnixMs).Add(5 * time.Second)))
	if err := publish(lapsed, -10*time.Minute, "behind"); err == nil {
		t.Errorf("a snapshot was published under a grant that has lapsed")
	}
}
