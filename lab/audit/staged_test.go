package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

// These tests stage, with no load, the recovery of one shard beside others that lose nothing.

// staged starts a cluster that has three templates, and nothing under way.
func staged(t *testing.T, o local.Options) (*disaster, *job) {
	a := &audit{}
	a.start(t, o)
	f := a.newDisaster()
	return f, &job{churn: f.churn, holder: f.holders[0]}
}

// lose recovers one shard on a node whose log lacks some work. The others keep all their disks.
func (f *disaster) lose(shard string, work func()) {
	nodes := f.cluster.Nodes()
	f.flush()
	f.leaveBehind(nodes, 0)
	work()
	f.flush() // a late retry would do the work again
	f.recoverOn(nodes[0], f.crashWithoutStore(), []string{shard})
	f.startNodes()
}

// forkUntil makes children until one is on a shard that will do, and deletes the others.
func (j *job) forkUntil(parent *link, willDo func(shard string) bool) (child saved) {
	var others []saved
	j.await("a child is forwarded", func() (ok bool) {
		child, ok = j.extend(parent, 1)
		if ok && !willDo(shardOf(child.head.id)) {
			others = append(others, child)
			ok = false
		}
		return ok
	})
	each(others, func(s saved) { j.remove(s.id) })
	return child
}

// collect gives the collector time to do its worst, and looks at what is left.
func (f *disaster) collect() {
	f.flush()
	time.Sleep(5 * time.Second)
	f.takeStock()
}

// TestRecoveryOfAParentsShard has a disk that lacks the hold of another shard's link.
// The child's snapshot alone must keep the parent.
func TestRecoveryOfAParentsShard(t *testing.T) {
	f, j := staged(t, local.Options{})
	parent := f.templates[0]
	child := saved{}
	home := shardOf(parent.head.id)
	f.lose(home[1:], func() { child = j.forkUntil(parent.head, func(shard string) bool { return shard != home }) })
	f.inspect()
	f.dropAll("", "none")
	f.remove(parent.id)
	f.collect()
	f.askWhoKeeps(parent.head.id, []string{child.id})
	f.finish(t)
}

// TestRecoveryOfAChildsShard has a disk that lacks a link. The child must keep its deleted parent.
func TestRecoveryOfAChildsShard(t *testing.T) {
	f, j := staged(t, local.Options{})
	parent := f.templates[0]
	other := map[string]string{"l0": "1", "l1": "2", "l2": "0"}[shardOf(parent.head.id)]
	f.lose(other, func() {
		j.forkUntil(parent.head, func(shard string) bool { return shard[1:] == other })
		f.remove(parent.id)
	})
	f.inspect()
	f.finish(t)
}

// TestRecoveryKeepsASeal has a disk with a parent, but not its publication. A child on another shard must keep it.
func TestRecoveryKeepsASeal(t *testing.T) {
	f, j := staged(t, local.Options{})
	var draft granted
	var parent *link
	var child, again saved
	f.await("the parent is uploaded", func() (ok bool) {
		var contents []string
		draft, parent, contents, ok = j.add(nil, 1)
		j.upload(draft, contents)
		return ok
	})
	publish := func() (ok bool) { again, ok = j.save(parent, ""); return ok }
	f.lose(shardOf(parent.id)[1:], func() {
		f.await("the parent is published", publish)
		child = j.forkUntil(parent, func(shard string) bool { return shard != shardOf(parent.id) })
	})
	f.inspect()
	f.expect("recovery", "the child is kept", f.call("GetSnapshot", fields{"snapshot": child.id}, nil), "")
	f.remove(again.id)
	f.release(draft.Hold.ID)
	f.collect()
	f.askWhoKeeps(parent.id, []string{child.id})
	f.finish(t)
}

// TestRecoveryAndNewShards recovers shard 0 on a disk that lacks a whole shard, whose
// child must keep its parent. A holder that the disk lacks too then holds only on a later shard.
func TestRecoveryAndNewShards(t *testing.T) {
	f, j := staged(t, local.Options{Configure: func(i int, c *config.Node) { c.Shards = max(3, i+1) }})
	on := func(shard string) func(string) bool { return func(s string) bool { return s == shard } }
	grow := func(shards int) {
		_, err := f.cluster.AddNode()
		f.local(err)
		f.await("a shard is added", func() bool { return len(f.status().Shards) == shards })
	}
	parent := j.forkUntil(nil, on("l0"))
	child := saved{}
	forgotten := job{churn: f.churn}
	f.lose("0", func() {
		grow(4)
		child, forgotten.holder = j.forkUntil(parent.head, on("l3")), f.register("forgotten", "1")
	})
	f.inspect()
	each(list[holder](f.audit, "ListHolders", "holders", fields{}), func(h holder) {
		if h.ID != forgotten.holder && !h.Fenced {
			f.fence(h.ID)
		}
	})
	f.remove(parent.id)
	f.collect()
	f.askWhoKeeps(parent.head.id, []string{child.id})

	grow(5)
	j.holder = f.register("newcomer", "1")
	s := j.forkUntil(nil, on("l4"))
	if s.head != nil { // or else the timeout has run out, and the record says where
		f.await("the forgotten holder pins", func() (ok bool) { _, ok = forgotten.pin(s.id, s.head); return ok })
	}
	f.finish(t)
}

// TestRecoveryKeepsAHost recovers shard 0, twice, on disks that lack a host's
// registration. Hosts have credentials of their own.
func TestRecoveryKeepsAHost(t *testing.T) {
	f, j := staged(t, local.Options{Secure: true, Configure: func(_ int, c *config.Node) { c.Access.Grants = false }})
	var s saved
	f.await("a snapshot is on another shard", func() (ok bool) {
		s, ok = j.extend(nil, 1)
		return ok && shardOf(s.id) != "s0"
	})
	bearers := map[string]bearer{}
	for _, host := range []string{"old", "first", "first-newcomer", "second", "second-newcomer"} {
		bearers[host] = f.issue(t, "host", host)
	}
	as := func(host, method string, req fields, reply any) (reason string) {
		f.until(func() bool {
			reason = f.try(bearers[host].https, 5*time.Second, pick(f.nodes), method, req, reply)
			return reason != noAnswer
		})
		return reason
	}
	// boot registers a host, which then pins.
	boot := func(host string) event {
		var reply struct {
			Holder string
			Hold   hold
		}
		f.expect("recovery", "a host registers", as(host, "RegisterHost", fields{"host": host, "bootId": "1"}, &reply), "")
		e := f.begin(event{Op: "hold", Token: token(), Holder: reply.Holder, Layer: s.head.id, Got: s.head.id})
		e.Err = as(host, "Pin", fields{"token": e.Token, "holder": e.Holder, "layer": e.Layer}, &reply)
		e.Hold = reply.Hold.ID
		return f.end(e)
	}
	lives := []event{boot("old")}
	f.note(event{Op: "register", Holder: lives[0].Holder})
	for _, host := range []string{"first", "second"} {
		var lost event
		f.lose("0", func() { lost = boot(host) })
		f.note(event{Op: "register", Name: churned, Holder: lost.Holder})
		f.inspect()
		f.expect("recovery", "a host that was kept has its ID", boot("old").Holder, lives[0].Holder)
		lives = append(lives, lost)
		for _, host := range []string{host + "-newcomer"} {
			fresh := boot(host)
			f.note(event{Op: "register", Name: churned, Holder: fresh.Holder})
			lives = append(lives, fresh)
		}
		for _, life := range lives[:len(lives)-1] {
			f.expect("trespass", "a newcomer releases another's hold", as(host+"-newcomer", "Release", fields{"hold": life.Hold}, nil), denied)
			f.expect("trespass", "a newcomer fences another", as(host+"-newcomer", "FenceHost", fields{"holder": life.Holder}, nil), denied)
		}
		f.expect("recovery", "a host keeps its ID", boot(host).Holder, lost.Holder)
		f.expect("recovery", "a holder keeps its hold", slices.Contains(f.holds(lost.Holder), lost.Hold), true)
	}
	f.remove(s.id)
	f.collect()
	f.finish(t, "trespass")
}
