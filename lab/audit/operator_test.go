package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

var zones = []string{"a", "a", "b", "c", "c"}

// TestReshaping adds nodes, zones and shards, and drains and removes nodes,
// under the main job and in storms.
func TestReshaping(t *testing.T) {
	a := &audit{storms: 5 * time.Minute}
	a.start(t, local.Options{Configure: func(i int, c *config.Node) {
		c.Zone = zones[i]
		if i == 4 {
			c.Shards = 6
		}
	}})
	random := rand.New(rand.NewPCG(*seed, 4))
	a.users.Go(func() {
		a.storm(random, target{"a node", func() []*local.Process {
			staying := a.cluster.Nodes()[1:]
			return staying[random.IntN(len(staying)):][:1]
		}, harms})
	})
	a.users.Go(a.breakStore)
	c := a.newChurn()
	a.users.Go(func() { c.reshape(); a.done.Store(true) })
	a.mainJob(t, c)
}

func (c *churn) reshape() {
	order := func(duty string, node *local.Process) (refused bool) {
		e := c.begin(event{Op: "call", Name: "node " + duty})
		_, e.Err = c.command(nil, "node", duty, node.URL)
		if strings.Contains(e.Err, "other nodes are up and in service") {
			return true
		}
		c.end(e)
		return false
	}
	refused := func(node *local.Process) {
		c.expect("steer", "a drain that leaves two nodes is refused", order("drain", node), true)
	}
	obeyed := func(duty string, node *local.Process) { // a node that is down does not count
		c.await("node "+duty, func() bool { return !order(duty, node) })
	}
	first := c.cluster.Nodes()[0]
	second := c.cluster.Nodes()[1]
	refused(first)
	fenced := c.register("fenced before the new shards", "1")
	c.fence(fenced)

	_, err := c.cluster.AddNode()
	c.local(err)
	c.awaitShape("a third zone is used", 3, "abc")
	_, err = c.cluster.AddNode()
	c.local(err)
	c.awaitShape("shards are added", 6, "abc")
	for i := range 12 { // some have the new shards as their homes
		j := job{churn: c, holder: c.register(fmt.Sprint(churned, " later ", i), "1")}
		if s, ok := j.extend(nil, 1); ok {
			j.holder = fenced
			j.pin(s.id, s.head)
			c.mu.Lock()
			c.templates = append(c.templates, s)
			c.mu.Unlock()
		}
	}
	c.awaitMatchAs("steer", "the new shards have layers", func() (empty string) {
		for i, shard := range c.status().Shards {
			if shard.Collector.Layers == 0 {
				empty += fmt.Sprint(" ", i)
			}
		}
		return empty
	})

	obeyed("drain", second)
	c.awaitShape("a drained node has no replica", 6, "abc", second.URL)
	obeyed("remove", first)
	c.local(emptyDisk(first))
	c.awaitShape("two zones are left", 6, "bcc", first.URL, second.URL)
	refused(c.cluster.Nodes()[2])
	obeyed("undrain", second)
	c.awaitShape("an undrained node is used", 6, "abc", first.URL)
}

// awaitShape waits until each shard is in just these zones, and not on the idle nodes.
func (a *audit) awaitShape(what string, shards int, want string, idle ...string) {
	a.awaitMatchAs("steer", what, func() string {
		s := a.status()
		in := make([][]string, 6)
		for _, n := range s.Nodes {
			i := slices.IndexFunc(a.cluster.Nodes(), func(p *local.Process) bool { return p.URL == n.URL })
			if n.Error != "" || len(n.Replicas) > 0 && slices.Contains(idle, n.URL) {
				return fmt.Sprint(n)
			}
			for _, r := range n.Replicas {
				in[r.Shard] = append(in[r.Shard], zones[i])
			}
		}
		for _, has := range in[:shards] {
			slices.Sort(has)
			if strings.Join(has, "") != want || len(s.Shards) != shards {
				return fmt.Sprint(len(s.Shards), in)
			}
		}
		return s.ailments()
	})
}

// TestStatus makes each trouble that the operator's commands should tell of.
func TestStatus(t *testing.T) {
	a := &audit{}
	a.start(t, local.Options{Engine: *engine, Configure: func(_ int, c *config.Node) { c.Hosts.SuspectAfter = time.Second }})
	says := func(what string, exit int, args []string, words ...string) {
		a.awaitMatchAs("status", what, func() string {
			out, failure := a.command(nil, args...)
			right := exit == 0 && failure == "" || strings.HasPrefix(failure, fmt.Sprintf("exit status %d:", exit))
			if right && !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(out+failure, word) }) {
				return ""
			}
			return fmt.Sprint("it should say ", words, ": ", out, failure)
		})
		if a.ctx.Err() != nil {
			a.judge(t)
			t.FailNow()
		}
	}
	status := []string{"status"}
	nodes := a.cluster.Nodes()
	unwell := func(what string, words ...string) {
		_, failure := a.command(nil, status...)
		a.expect("status", "it is unwell at once when "+what, failure != "", true)
		says(what, 1, status, words...)
	}
	for _, h := range harms[:2] {
		for _, node := range nodes {
			says("all is well", 0, status, "All is well")
			a.local(h.do(node))
			unwell(h.name+" a node", node.URL, "no answer")
			a.local(h.undo(node))
		}
	}
	says("all is well", 0, status, "All is well")
	nodes[0].Kill()
	nodes[1].Kill()
	unwell("two nodes are dead", nodes[0].URL, nodes[1].URL)
	a.local(a.startAll(nil))
	says("a crash with no holders needs no operator", 0, status, "All is well")
	c := a.newChurn()
	nodes[0].Kill()
	nodes[1].Kill()
	a.local(a.startAll(nil))
	says("nor does a crash under callers without tickets", 0, status, "All is well")
	a.mustRun("gc", "pause", "--reason=an-audit")
	unwell("deletion is paused", "an-audit")
	a.mustRun("gc", "resume")

	// The silent host alone keeps one layer, and shares its parent with a snapshot.
	j := job{churn: c, holder: a.register("silent", "1")}
	var draft granted
	var head *link
	var contents []string
	for ok := false; !ok && a.ctx.Err() == nil; { // its token may be too old
		draft, head, contents, ok = j.add(c.templates[0].head, 1)
	}
	c.upload(draft, contents)
	a.beat(j.holder)
	says("a host is silent", 1, status, "silent", j.holder)
	var suspects struct{ PinnedBytes string }
	a.must("AdminService/ListSuspects", fields{}, &suspects)
	a.expect("status", "what the silent pin", suspects.PinnedBytes, strconv.Itoa(len(contents[0])))
	says("what keeps a layer", 0, []string{"why", c.templates[0].head.id}, c.templates[0].id, draft.Hold.ID, "silent")

	// A release takes effect without the bucket, although it is not confirmed.
	var other granted
	var otherHead *link
	for ok := false; !ok && a.ctx.Err() == nil; {
		other, otherHead, contents, ok = j.add(c.templates[0].head, 1)
	}
	c.upload(other, contents)
	a.cluster.Stores()[0].Kill()
	var releasing sync.WaitGroup
	releasing.Go(func() { c.release(other.Hold.ID) })
	says("a layer waits", 0, []string{"why", otherHead.id}, "waits for the store")
	out, _ := a.command(nil, "audit", "--timeout=2s")
	a.expect("status", "a deletion is on record before the store confirms it", strings.Contains(out, otherHead.id), false)
	a.local(a.cluster.Stores()[0].Start())
	releasing.Wait()
	says("that it went", 0, []string{"why", otherHead.id}, "deleted")
	a.note(event{Op: "fence", Holder: j.holder})
	a.mustRun("fence", j.holder, "--reason=it-burned", "--yes")
	says("why a layer went", 0, []string{"why", head.id}, "deleted", "a fence ended hold "+draft.Hold.ID)
	says("the record", 0, []string{"audit"}, j.holder, "it-burned", head.id)
	says("all is well", 0, status, "All is well")
	a.judge(t, "status")
}
