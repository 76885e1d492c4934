package audit

import (
	"flag"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
)

var safeFor = flag.Duration("safe-for", 0, "with -cluster: somebody will destroy disks and run recover, but makes no fault for this much of the load")

// A disaster destroys disks under the main job, whose hosts have no tickets, and is the operator afterwards.
type disaster struct {
	*churn
	random *rand.Rand
}

// TestRecovery loses two nodes of three for good. It then replaces them, loses
// all three, and recovers on a disk that never saw the first recovery.
func TestRecovery(t *testing.T) {
	underLoad(t, true, func(f *disaster) {
		nodes := f.shuffled()
		all := []string{"0", "1", "2"}
		f.leaveBehind(nodes, 10*time.Second)
		f.recoverOn(nodes[0], f.crashWithoutStore(), all)
		nodes[0].Kill() // as soon as it is recovered
		f.local(nodes[0].Start())
		f.crash(nodes[:1])
		f.inspect()

		// A shard with fewer than three voters answers nothing early, and so would have nothing to doubt.
		var added []*local.Process
		for range 2 {
			p, err := f.cluster.AddNode()
			f.local(err)
			added = append(added, p)
		}
		f.awaitVoters(append(nodes[:1:1], added...))
		time.Sleep(3 * time.Second)
		f.recoverOn(nodes[1], f.crashWithoutStore(), all)
		for _, p := range added {
			f.local(p.Start())
		}
		living := append(nodes[1:2:2], added...)
		f.crash(living)
		f.storm(living)
		f.inspect()
		for _, p := range []*local.Process{nodes[0], nodes[2]} {
			f.mustRun("node", "remove", p.URL, "--node", living[0].URL)
		}
		f.strike(f.random, target{"all nodes", func() []*local.Process { return living }, harms[:1]})
	})
}

// TestRecoveryOfSomeShards recovers one or two shards at a time, while the others
// lose nothing. Every other time, a second loss follows at once.
func TestRecoveryOfSomeShards(t *testing.T) {
	underLoad(t, false, func(f *disaster) {
		sets := [][]string{{"1"}, {"0"}, {"0", "2"}, {"2"}, {"1", "2"}, {"0", "1"}}
		lose := func(shards []string) {
			nodes := f.shuffled()
			f.leaveBehind(nodes, time.Duration(2+f.random.IntN(12))*time.Second)
			f.recoverOn(nodes[0], f.crashWithoutStore(), shards)
			f.startNodes()
		}
		for round := 0; round < 3 || time.Since(f.began) < *duration; round++ {
			lose(sets[(round+int(*seed)-1)%len(sets)])
			if round%2 == 1 {
				lose(sets[f.random.IntN(len(sets))])
			}
			f.crash(f.cluster.Nodes())
			f.inspect()
		}
	})
}

// TestRecoveryElsewhere checks a cluster that somebody else breaks and recovers, once.
func TestRecoveryElsewhere(t *testing.T) {
	if *safeFor == 0 {
		t.Skip("it needs -cluster and -safe-for")
	}
	a := &audit{storms: *duration}
	a.joinElsewhere(t)
	before := a.groups()
	a.throughDisaster(t, func(f *disaster) {
		t.Logf("make no fault until %v, and run recover before %v", a.began.Add(*safeFor+2*time.Second), a.began.Add(*duration))
		time.Sleep(time.Until(a.began.Add(*duration)))
		f.await("every shard answers", func() bool { _, all := f.status().needingOperator(); return all })
		f.expect("recovery", "somebody has made a shard begin a new group", maps.Equal(a.groups(), before), false)
		f.noteLoss(*safeFor, nil)
		f.inspect()
	})
}

// groups returns each shard's group, which changes only with a cold start or a recovery.
func (a *audit) groups() map[uint32]uint64 {
	groups := map[uint32]uint64{}
	noting := *a.https
	noting.Transport = groupNoter{a.https.Transport, groups}
	for a.ctx.Err() == nil && a.try(&noting, time.Minute, pick(a.nodes), "ListSnapshots", fields{"namespace": "unused"}, nil) != "" {
		time.Sleep(100 * time.Millisecond)
	}
	return groups
}

type groupNoter struct {
	http.RoundTripper
	groups map[uint32]uint64
}

func (g groupNoter) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := g.RoundTripper.RoundTrip(req)
	if err == nil {
		maps.Insert(g.groups, api.ParseGroups(strings.Join(resp.Header.Values(api.GroupHeader), ",")))
	}
	return resp, err
}

func underLoad(t *testing.T, secure bool, operate func(*disaster)) {
	a := &audit{storms: 4*time.Minute + *duration}
	a.start(t, local.Options{Secure: secure, Configure: func(_ int, c *config.Node) {
		c.Collector.TokenWindow = *window
	}})
	a.throughDisaster(t, func(f *disaster) {
		time.Sleep(8 * time.Second)
		operate(f)
	})
}

func (a *audit) newDisaster() *disaster {
	return &disaster{churn: a.newChurn(), random: rand.New(rand.NewPCG(*seed, 5))}
}

// throughDisaster runs the main job, with fences and names, for as long as the operator works.
func (a *audit) throughDisaster(t *testing.T, operate func(*disaster)) {
	f := a.newDisaster()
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
	f.finish(t, "forwarded", "fence", "set", "again")
}

// finish drops everything that is listed. Then nothing may be left, or paused.
func (f *disaster) finish(t *testing.T, work ...string) {
	f.flush()
	f.fsck()
	each(list[named](f.audit, "ListNames", "names", fields{}), func(n named) { f.point(n.Name, "") })
	f.awaitMatch("every hold has a holder that is listed", func() (unlisted string) {
		listed := map[string]bool{}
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
func (f *disaster) name() {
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
func (f *disaster) breed(from *link) (next *link) {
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

func (f *disaster) shuffled() []*local.Process {
	nodes := f.cluster.Nodes()
	f.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (f *disaster) awaitVoters(nodes []*local.Process) {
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

// leaveBehind lets the others work on without the first node.
func (f *disaster) leaveBehind(nodes []*local.Process, by time.Duration) {
	f.awaitVoters(nodes)
	nodes[0].Kill()
	time.Sleep(by)
}

// shipAll returns a time up to which the bucket has every answer. A refusal waits until the bucket has its own commit.
func (a *audit) shipAll() time.Duration {
	holder := a.register("prober", "1")
	shipped := time.Since(a.began)
	for shard := range a.status().Shards {
		a.call("Pin", fields{"token": token(), "holder": holder, "layer": ids.Layer{Shard: ids.Shard(shard), Serial: 1}.String()}, nil)
	}
	return shipped
}

// crashWithoutStore kills all nodes after a second in which they could ship nothing. It returns a time before that second.
func (f *disaster) crashWithoutStore() time.Duration {
	store := f.cluster.Stores()[0]
	shipped := f.shipAll()
	store.Kill()
	time.Sleep(time.Second)
	for _, p := range f.cluster.Nodes() {
		p.Kill()
	}
	f.local(store.Start())
	return shipped
}

// recoverOn recovers some shards on one node, whose own logs are behind the bucket's.
func (f *disaster) recoverOn(survivor *local.Process, shipped time.Duration, shards []string) {
	time.Sleep(time.Second) // for the last replies
	f.noteLoss(shipped, shards)
	f.local(survivor.Start())
	args := []string{"recover", "--yes", "--shard", strings.Join(shards, ","), "--node", survivor.URL}
	for _, p := range f.cluster.Nodes() {
		if !p.Running() {
			args = append(args, "--without", p.URL)
		}
	}
	f.mustRun(args...)
}

func (f *disaster) noteLoss(shipped time.Duration, shards []string) {
	f.end(event{Op: "loss", Start: shipped, List: shards})
	f.lookInBucket()
}

// probe tries once on each node to have a shard decide a pin of no layer, and returns its answer.
func (f *disaster) probe(shard, holder string) (reason string) {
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
func (f *disaster) startNodes() {
	for _, p := range f.cluster.Nodes() {
		f.local(p.Start())
	}
}

// crash kills nodes while the shards are in doubt.
func (f *disaster) crash(nodes []*local.Process) {
	for range 3 {
		time.Sleep(time.Duration(f.random.IntN(1200)) * time.Millisecond)
		some := nodes[f.random.IntN(len(nodes)):][:1]
		f.strike(f.random, target{"a node", func() []*local.Process { return some }, harms[:1]})
	}
}

// storm harms nodes and the store in every way, and no shard may come to wait for an operator.
func (f *disaster) storm(nodes []*local.Process) {
	targets := []target{{"a node", func() []*local.Process { return nodes[f.random.IntN(len(nodes)):][:1] }, harms},
		{"all nodes", func() []*local.Process { return nodes }, harms}, {"the store", f.cluster.Stores, harms}}
	for i, began := 0, time.Now(); i < len(targets) || time.Since(began) < min(*duration, time.Minute); i++ {
		f.strike(f.random, targets[i%len(targets)])
		var paused []string
		f.await("every shard answers", func() (all bool) { paused, all = f.status().needingOperator(); return all })
		f.expect("recovery", "the shards that wait for the operator", paused, []string(nil))
		time.Sleep(spell(f.random))
	}
}

func (s status) needingOperator() (shards []string, allAnswer bool) {
	for i, shard := range s.Shards {
		if shard.Error != "" {
			return nil, false
		} else if shard.Collector.UncleanStop {
			shards = append(shards, strconv.Itoa(i))
		}
	}
	return shards, true
}

// inspect wants nothing to be lost, also once the shards have had time to delete, and no shard to need an operator.
func (f *disaster) inspect() {
	f.fsck()
	f.takeStock()
	f.fencesHold()

	time.Sleep(11 * time.Second) // some rests of the reconciler, for the shards to do their worst
	f.takeStock()
	f.fsck()
	for _, shard := range f.status().Shards {
		f.expect("recovery", "deletion needs no operator", shard.Collector.Paused != "" || shard.Collector.UncleanStop, false)
	}
}

func (f *disaster) fsck() {
	if f.cluster != nil {
		f.mustRun("fsck")
		return
	}
	for shard := range f.status().Shards {
		var reply struct{ Problems []string }
		f.operateOn("Check", fields{"shard": shard}, &reply)
		f.expect("recovery", "fsck finds nothing", strings.Join(reply.Problems, "; "), "")
	}
}

// operateOn makes an operator's call, which may take long, and must succeed.
func (a *audit) operateOn(method string, req fields, reply any) {
	reason := noAnswer
	a.until(func() bool {
		reason = a.try(a.https, time.Minute, pick(a.nodes), "AdminService/"+method, req, reply)
		return reason != noAnswer
	})
	a.expect("recovery", method, reason, "")
}

// lookInBucket notes each layer that was published and has no object, as a read would.
func (f *disaster) lookInBucket() (found map[string]int64) {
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
func (f *disaster) takeStock() {
	stock := f.begin(event{Op: "stock"})
	pins := map[string]event{}
	fenced := fences(f.soFar()) // their holds may be on their way out
	for _, e := range grants(f.soFar(), "hold") {
		pins[e.Hold] = e
	}
	for _, s := range list[snapshot](f.audit, "ListSnapshots", "snapshots", fields{"namespace": churned, "withMissing": true}) {
		stock.List = append(stock.List, s.ID)
		f.end(event{Op: "stocked", Start: stock.Start, Snapshot: s.ID, Got: s.Head})
	}
	for _, e := range f.soFar().of("register") {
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
		f.expect("recovery", "a name has its snapshot, and keeps it", now.Snapshot, "")
	})
	f.lookInBucket()
}

// fencesHold tries each fenced holder on each shard.
func (f *disaster) fencesHold() {
	shards := len(f.status().Shards)
	each(grants(f.soFar(), "fence"), func(e event) {
		for shard := range shards {
			reason := noAnswer
			f.until(func() bool { reason = f.probe(strconv.Itoa(shard), e.Holder); return reason != noAnswer })
			f.expect("recovery", "a fence is on every shard", reason, "holder_fenced")
		}
	})
}
