package audit

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
)

var safeFor = flag.Duration("forced", 0, "with -cluster: somebody will force a start, from logs that have at least this much of the load")

// A forcing breaks a cluster under the main job, and is its operator afterwards.
type forcing struct {
	*churn
	random *rand.Rand
	// doomed has the objects that forced shards must not delete yet.
	doomed map[string]bool
	// recovering has the shards that were forced since the last resume.
	recovering map[string]bool
}

// TestRecovery loses two nodes of three for good, and seconds of every shard.
// After the resume it loses the survivor, and is forced from a disk that never saw that.
func TestRecovery(t *testing.T) {
	underLoad(t, true, func(f *forcing) {
		nodes := f.shuffled()
		all := []string{"0", "1", "2"}
		cut := f.leaveBehind(nodes, 10*time.Second)
		f.force(nodes[0], cut, all)
		nodes[0].Kill() // as soon as it is recovered
		f.local(nodes[0].Start())
		f.crash(nodes[:1])
		f.recover()

		nodes[0].Kill()
		f.force(nodes[1], cut, all)
		living := nodes[1:2:2]
		for range 2 {
			p, err := f.cluster.AddNode()
			f.local(err)
			living = append(living, p)
		}
		f.crash(living)
		f.storm(living, all)
		f.recover()
		for _, p := range []*local.Process{nodes[0], nodes[2]} {
			f.mustRun("node", "remove", p.URL, "--node", living[0].URL)
		}
		f.strike(f.random, target{"all nodes", func() []*local.Process { return living }, harms[:1]}) // the pause must not come back
	})
}

// TestRecoveryOfSomeShards forces one or two shards at a time, while the others
// lose nothing. Every other time, a second loss follows before the resume.
func TestRecoveryOfSomeShards(t *testing.T) {
	underLoad(t, false, func(f *forcing) {
		sets := [][]string{{"1"}, {"0"}, {"0", "2"}, {"2"}, {"1", "2"}, {"0", "1"}}
		lose := func(shards []string) {
			nodes := f.shuffled()
			f.force(nodes[0], f.leaveBehind(nodes, time.Duration(2+f.random.IntN(12))*time.Second), shards)
			f.startNodes()
		}
		for round := 0; round < 3 || time.Since(f.began) < *duration; round++ {
			lose(sets[(round+int(*seed)-1)%len(sets)])
			if round%2 == 1 {
				lose(sets[f.random.IntN(len(sets))])
			}
			f.crash(f.cluster.Nodes())
			f.recover()
		}
	})
}

// TestRecoveryElsewhere is the operator of a cluster that somebody else breaks and forces, once.
func TestRecoveryElsewhere(t *testing.T) {
	if *safeFor == 0 {
		t.Skip("it needs -cluster and -forced")
	}
	a := &audit{storms: *duration}
	a.keepsPause.Store(true)
	a.joinElsewhere(t)
	a.forcing(t, func(f *forcing) {
		t.Logf("keep every replica up until %v, and force the start before %v", a.began.Add(*safeFor+2*time.Second), a.began.Add(*duration))
		var shards []string
		f.await("a start is forced, and every shard answers", func() (all bool) {
			time.Sleep(time.Second)
			shards, all = f.status().forced()
			return all && shards != nil
		})
		t.Logf("shards %v were forced; make no more faults", shards)
		f.noteLoss(*safeFor, shards)
		f.recover()
		t.Log("deletion is resumed; every shard now needs three replicas")
	})
}

func underLoad(t *testing.T, secure bool, operate func(*forcing)) {
	a := &audit{storms: 4*time.Minute + *duration}
	a.start(t, local.Options{Secure: secure, Configure: func(_ int, c *config.Node) {
		c.Collector.TokenWindow = *window
		c.Testing.RecordEvery = 4 * time.Second
	}})
	a.forcing(t, func(f *forcing) {
		time.Sleep(8 * time.Second)
		operate(f)
	})
}

func (a *audit) newForcing() *forcing {
	f := &forcing{churn: a.newChurn(), random: rand.New(rand.NewPCG(*seed, 5)), doomed: map[string]bool{}, recovering: map[string]bool{}}
	f.forgetful = true
	return f
}

// forcing runs the main job, with fences and names, for as long as the operator works.
func (a *audit) forcing(t *testing.T, operate func(*forcing)) {
	f := a.newForcing()
	a.repeat(1500*time.Millisecond, f.fenceOne)
	a.users.Go(func() { operate(f); a.done.Store(true) })
	for range 3 {
		a.repeat(150*time.Millisecond, f.name)
	}
	for range 4 {
		var head *link
		a.repeat(0, func() { head = f.breed(head) })
	}
	f.run(func() bool { return !a.done.Load() && a.ctx.Err() == nil })
	a.users.Wait()
	f.flush()
	a.heal()
	f.takeStock()
	f.finish(t, "forwarded", "fence", "set", "again", doubtful)
}

// finish drops everything that is listed. Then nothing may be left, or paused.
func (f *forcing) finish(t *testing.T, work ...string) {
	f.flush()
	f.acceptLateUploads()
	each(list[named](f.audit, "ListNames", "names", fields{}), func(n named) { f.point(n.Name, "") })
	f.awaitMatch("every hold has a holder that is listed", func() (unlisted string) {
		listed := map[string]bool{} // a forgotten holder may be listed under another ID
		for _, h := range list[holder](f.audit, "ListHolders", "holders", fields{}) {
			for _, id := range f.holds(h.ID) {
				listed[id] = true
			}
		}
		for _, e := range f.soFar().of("register") {
			unlisted += strings.Join(slices.DeleteFunc(f.holds(e.Holder), func(id string) bool { return listed[id] }), " ")
		}
		return unlisted
	})
	f.dropAll("", churned)
	f.awaitMatch("the bucket has no layer", f.unlikeBucket(nil))
	f.awaitMatch("the catalog has nothing", f.unlikeCounts(0, 0, 0, 0))
	f.judge(t, append(work, "loss", "stocked")...)
}

// name publishes, names and deletes a snapshot, with time for a loss between the steps.
func (f *forcing) name() {
	j := job{churn: f.churn, holder: choose(f.churn, &f.holders)}
	s, ok := j.extend(choose(f.churn, &f.live).head, 1)
	if !ok {
		return
	}
	f.users.Go(func() {
		name := token() + ":1"
		time.Sleep(rand.N(8 * time.Second))
		if f.point(name, s.id).Err == "" && rand.N(4) > 0 {
			time.Sleep(rand.N(8 * time.Second))
			f.point(name, "")
			f.remove(s.id)
		}
	})
}

// breed makes a parent that is a draft for a while, and then popular. It returns a child
// on another shard to go on from, so that new chains cross shards many times.
func (f *forcing) breed(from *link) (next *link) {
	j := job{churn: f.churn, holder: choose(f.churn, &f.holders)}
	draft, parent, contents, ok := j.add(from, 1)
	if !ok {
		return nil
	}
	defer j.release(draft.Hold.ID)
	j.upload(draft, contents)
	time.Sleep(rand.N(2 * time.Second))
	s, ok := j.save(parent, "")
	for i := 0; ok && i < 14; i++ {
		if child, made := j.extend(parent, 1); made {
			f.keep(child)
			if shardOf(child.id)[1:] != shardOf(parent.id)[1:] && len(parent.chain()) < 24 {
				next = child.head
			}
		}
	}
	if ok {
		f.keep(s)
	}
	return next
}

func (f *forcing) shuffled() []*local.Process {
	nodes := f.cluster.Nodes()
	f.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (f *forcing) awaitVoters(nodes []*local.Process) {
	f.await("every shard has three voters", func() bool {
		voting := 0
		for _, p := range nodes {
			s, _ := raft.StatusOf(f.ctx, f.https, p.URL) // a node that does not answer has none
			for shard, r := range s.Hosted {
				if r.Ready && !r.Learner && len(s.Members[shard].Voters) == 3 {
					voting++
				}
			}
		}
		return voting == 3*3
	})
}

// cutOff kills the first node, and returns a time up to which its logs surely have
// everything: after it, each shard has committed while another node was frozen.
func (f *forcing) cutOff(nodes []*local.Process) time.Duration {
	f.awaitVoters(nodes)
	f.majorityStopped.Store(true) // as it soon will be
	nodes[1].Freeze()
	cut := time.Since(f.began)
	each([]int{0, 1, 2}, func(shard int) { f.must("AdminService/GetCollector", fields{"shard": shard}, nil) })
	nodes[1].Thaw()
	nodes[0].Kill()
	return cut
}

// leaveBehind lets the others work on without the first node, and then kills them.
func (f *forcing) leaveBehind(nodes []*local.Process, by time.Duration) time.Duration {
	cut := f.cutOff(nodes)
	time.Sleep(by)
	nodes[1].Kill()
	nodes[2].Kill()
	return cut
}

// force recovers some shards on the only node that is up, whose own logs are behind the bucket's.
func (f *forcing) force(survivor *local.Process, cut time.Duration, shards []string) {
	time.Sleep(time.Second) // for the last DELETEs and replies
	f.noteLoss(cut, shards)
	f.local(survivor.Start())
	args := []string{"recover", "--yes", "--shard", strings.Join(shards, ","), "--node", survivor.URL}
	for _, p := range f.cluster.Nodes() {
		if !p.Running() {
			args = append(args, "--without", p.URL)
		}
	}
	f.mustRun(args...)
}

func (f *forcing) noteLoss(cut time.Duration, shards []string) {
	f.keepsPause.Store(true)
	e := event{Op: "loss", Start: cut, List: shards}
	for _, shard := range shards {
		f.recovering[shard] = true
	}
	l := loss{event: f.end(e)}
	found := f.lookInBucket()
	for _, e := range f.soFar().of("layer") {
		if _, ok := found[e.Got]; ok && l.forced(e.Layer) {
			f.doomed[e.Got] = true
		}
	}
}

// probe tries once on each node to have a shard decide a pin of no layer, and returns its answer.
func (f *forcing) probe(shard, holder string) (reason string) {
	n, _ := strconv.Atoi(shard)
	req := fields{"token": token(), "holder": holder, "layer": ids.Layer{Shard: ids.Shard(n), Serial: 1}.String()}
	for _, node := range f.nodes {
		reason = f.try(f.https, 500*time.Millisecond, node, "Pin", req, nil)
		if reason != noAnswer {
			break
		}
	}
	return reason
}

// startNodes does not wait for them.
func (f *forcing) startNodes() {
	for _, p := range f.cluster.Nodes() {
		f.local(p.Start())
	}
}

// crash lets the shards settle, and kills nodes as they do.
func (f *forcing) crash(nodes []*local.Process) {
	f.cluster.Stores()[0].Thaw()
	for range 3 {
		time.Sleep(time.Duration(f.random.IntN(1200)) * time.Millisecond)
		some := nodes[f.random.IntN(len(nodes)):][:1]
		f.strike(f.random, target{"a node", func() []*local.Process { return some }, harms[:1]})
	}
}

// storm harms nodes and the store in every way, and the forced shards must stay paused.
func (f *forcing) storm(nodes []*local.Process, forced []string) {
	targets := []target{{"a node", func() []*local.Process { return nodes[f.random.IntN(len(nodes)):][:1] }, harms},
		{"all nodes", func() []*local.Process { return nodes }, harms}, {"the store", f.cluster.Stores, harms}}
	for i, began := 0, time.Now(); i < len(targets) || time.Since(began) < min(*duration, time.Minute); i++ {
		f.strike(f.random, targets[i%len(targets)])
		var paused []string
		f.await("every shard answers", func() (all bool) { paused, all = f.status().forced(); return all })
		f.expect("forced", "the shards that say why they are paused", paused, forced)
		time.Sleep(spell(f.random))
	}
}

func (s status) forced() (shards []string, allAnswer bool) {
	for i, shard := range s.Shards {
		if shard.Error != "" {
			return nil, false
		} else if strings.Contains(shard.Collector.Paused, "unclean stop") {
			shards = append(shards, strconv.Itoa(i))
		}
	}
	return shards, true
}

// recover takes steps 3 and 4 of "A majority is lost", once each.
func (f *forcing) recover() {
	for shard := range f.recovering {
		f.await("a forced shard settles by itself, once it owns the bucket", func() bool {
			return f.probe(shard, f.holders[len(f.holders)-1]) != noAnswer
		})
	}
	clear(f.recovering)
	e := f.begin(event{Op: "settled"})
	f.acceptLoss()
	f.fsck()
	f.end(e)
	f.takeStock()
	f.fencesHold()
	f.pinAgain()

	time.Sleep(5 * time.Second) // two rests of the reconciler, for the other shards to do their worst
	found := f.lookInBucket()
	maps.DeleteFunc(found, func(key string, _ int64) bool { return !f.doomed[key] })
	f.expect("forced", "no object of a forced shard has gone", differ(f.doomed, found), "")
	clear(f.doomed)
	f.note(event{Op: "resume"})
	for shard := range f.status().Shards {
		f.operateOn("ResumeCollector", fields{"shard": shard, "uncleanStop": true}, nil)
	}
	f.keepsPause.Store(false)
	f.operate([]string{"gc", "resume"}, "ResumeCollector")

	time.Sleep(6 * time.Second)
	f.takeStock()
	f.fsck()
	for _, shard := range f.status().Shards {
		f.expect("forced", "one resume lasts", shard.Collector.Paused, "")
	}
}

func (f *forcing) fsck() { f.operate([]string{"fsck"}, "Settle", "Check") }

// operate runs a command or, with no binary, its calls on every shard.
func (f *forcing) operate(command []string, methods ...string) {
	if f.cluster != nil {
		f.mustRun(command...)
		return
	}
	for _, method := range methods {
		for shard := range f.status().Shards {
			var reply struct{ Problems []string }
			req := fields{"shard": shard}
			if method == "Settle" {
				clear(req)
			}
			f.operateOn(method, req, &reply)
			f.expect("forced", method, strings.Join(reply.Problems, "; "), "")
		}
	}
}

// lookInBucket notes each layer that was published and has no object, as a read would.
func (f *forcing) lookInBucket() (found map[string]int64) {
	r := f.soFar()
	e := f.begin(event{Op: "fetch", Err: missing})
	f.until(func() bool {
		var err error
		found, err = f.objects()
		return err == nil
	})
	l := newLedger(r)
	uploaded := map[string]bool{}
	for _, save := range grants(r, "save") {
		for id := save.Got; id != ""; id = l.parent[id] {
			uploaded[id] = true
		}
	}
	known := r.where(func(e event) bool { return e.Err == missing }).firsts(func(e event) (string, time.Duration) { return e.Layer, e.End })
	for _, made := range r.of("layer") {
		if _, ok := found[made.Got]; !ok && uploaded[made.Layer] && known.at(made.Layer) == never {
			e.Layer = made.Layer
			f.end(e)
		}
	}
	return found
}

// takeStock lists all snapshots, holds and names, and then the bucket.
func (f *forcing) takeStock() {
	stock := f.begin(event{Op: "stock"})
	pins := map[string]event{}
	fenced := fences(withDoubts(f.soFar())) // their holds may be on their way out
	for _, e := range grants(f.soFar(), "hold") {
		pins[e.Hold] = e
	}
	for _, s := range list[snapshot](f.audit, "ListSnapshots", "snapshots", fields{"namespace": churned, "withMissing": true}) {
		stock.List = append(stock.List, s.ID)
		f.end(event{Op: "stocked", Start: stock.Start, Snapshot: s.ID, Got: s.Head})
	}
	for _, e := range f.soFar().of("register") { // shard 0 may not list them all
		for _, id := range f.holds(e.Holder) {
			stock.List = append(stock.List, id)
			if pins[id].Got != "" && fenced.at(e.Holder) == never {
				f.end(event{Op: "stocked", Start: stock.Start, Hold: id, Holder: e.Holder, Got: pins[id].Got})
			}
		}
	}
	names := list[named](f.audit, "ListNames", "names", fields{})
	for _, n := range names {
		stock.List = append(stock.List, n.Name)
	}
	f.end(stock)
	each(names, func(n named) {
		var now named
		e := f.begin(event{Op: "delete", Snapshot: n.Snapshot})
		e.Err = f.call("DeleteSnapshot", fields{"snapshot": n.Snapshot}, nil)
		if e.Err != "snapshot_named" {
			f.end(e)
			f.call("GetName", fields{"name": n.Name}, &now)
		}
		f.expect("forced", "a name has its snapshot, and keeps it", now.Snapshot, "")
	})
	f.lookInBucket()
}

// fencesHold tries each fenced holder on each shard.
func (f *forcing) fencesHold() {
	shards := len(f.status().Shards)
	each(grants(withDoubts(f.soFar()), "fence"), func(e event) {
		for shard := range shards {
			reason := noAnswer
			f.until(func() bool { reason = f.probe(strconv.Itoa(shard), e.Holder); return reason != noAnswer })
			f.expect("forced", "a fence that some shard has is on all", reason, "holder_fenced")
		}
	})
}

// pinAgain has a new holder pin the heads of half the references that may be lost, for good.
func (f *forcing) pinAgain() {
	r := withDoubts(f.soFar())
	holder := f.register(churned+"-again", token())
	l := newLedger(r)
	each(r.of(doubtful).where(func(e event) bool { return e.Until == never && l.until(e) == never && rand.N(2) == 0 }), func(lost event) {
		var vm granted
		e := f.begin(event{Op: "hold", Token: token(), Holder: holder, Layer: lost.Got})
		e.Err = f.call("Pin", fields{"token": e.Token, "holder": holder, "layer": lost.Got}, &vm)
		e.Hold, e.Got = vm.Hold.ID, vm.Hold.Layer
		if e.Err != "layer_not_sealed" || lost.List == nil { // a draft has a List
			f.end(e)
		}
	})
}
