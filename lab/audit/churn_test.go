package audit

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

var (
	rate   = flag.Int("rate", 40, "jobs that start each second; one makes about two references")
	window = flag.Duration("token-window", time.Hour, "the cluster's collector.token_window")
)

const (
	churned = "churned" // the namespace
	missing = "missing" // the error of a read that found no object
	// lateness is the longest that a VM lives and that a retry is late.
	lateness = 90 * time.Second
)

// A link is a layer as its maker declared it.
type link struct {
	id, sum string
	parent  *link
}

func (l *link) chain() (all []*link) {
	for ; l != nil; l = l.parent {
		all = append(all, l)
	}
	slices.Reverse(all)
	return all
}

type saved struct {
	id   string
	head *link
}

// A churn is the main job: hosts checkpoint and restore, users delete, and
// hosts are fenced while they work.
type churn struct {
	*audit
	jobs     sync.WaitGroup
	slots    chan struct{} // for the jobs that are not asleep
	over     chan struct{} // wakes the sleepers
	repeated atomic.Bool   // some request has been chosen for a late retry

	mu        sync.Mutex
	holders   []string
	templates []saved // popular, so that their children cross shards
	live      []saved
	dead      []saved // the last few that were deleted
}

func (a *audit) newChurn() *churn {
	c := &churn{audit: a, slots: make(chan struct{}, min(512, 2**rate)), over: make(chan struct{})}
	for i := range 16 {
		c.holders = append(c.holders, a.register(fmt.Sprint(churned, i), token()))
	}
	for len(c.templates) < 3 && a.ctx.Err() == nil {
		if s, ok := (&job{churn: c, holder: c.holders[len(c.templates)]}).extend(nil, 2); ok {
			c.templates = append(c.templates, s)
		}
	}
	c.live = slices.Clone(c.templates)
	c.dead = slices.Clone(c.templates)
	return c
}

// run starts jobs on a schedule, however the others fare, and returns when all have ended.
func (c *churn) run(goOn func() bool) {
	for due := time.Since(c.began); goOn(); due += time.Second / time.Duration(*rate) {
		time.Sleep(due - time.Since(c.began))
		select {
		case c.slots <- struct{}{}:
			j := &job{churn: c, holder: choose(c, &c.holders), due: due}
			c.jobs.Go(func() { j.work(); <-c.slots })
		default:
			c.note(event{Op: "skipped"})
		}
	}
	c.flush()
}

// flush wakes the jobs that are asleep, and waits for all.
func (c *churn) flush() {
	close(c.over)
	c.jobs.Wait()
	c.over = make(chan struct{})
}

// later runs a step after a while, usually a short one, or when the run is over.
func (c *churn) later(step func()) {
	f := rand.Float64()
	c.jobs.Go(func() {
		select {
		case <-time.After(time.Duration(f * f * f * f * float64(lateness))):
		case <-c.over:
		}
		c.slots <- struct{}{}
		step()
		<-c.slots
	})
}

func choose[T any](c *churn, from *[]T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return pick(*from)
}

// keep adds a snapshot to the living, and deletes another if they are many.
func (c *churn) keep(s saved) {
	c.mu.Lock()
	c.live = append(c.live, s)
	full := len(c.live) > 5**rate
	c.mu.Unlock()
	if full {
		c.remove(c.doom().id)
	}
}

// doom picks a snapshot for its caller to delete.
func (c *churn) doom() saved {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := rand.N(len(c.live))
	s := c.live[i]
	c.dead = append(c.dead[max(0, len(c.dead)-31):], s)
	if len(c.live) > 1 {
		c.live = slices.Delete(c.live, i, i+1)
	}
	return s
}

// fenceOne fences a host whose jobs work on, and gives it a new life.
func (c *churn) fenceOne() {
	i := rand.N(len(c.holders) / 2) // the others' holds last
	next := c.register(fmt.Sprint(churned, i), token())
	c.fence(c.holders[i])
	time.Sleep(100 * time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holders[i] = next
}

func (a *audit) fence(holder string) {
	e := a.begin(event{Op: "fence", Holder: holder, Want: token()})
	e.Err = a.call("FenceHost", fields{"holder": holder, "reason": e.Want, "evenIfAlive": true}, nil)
	a.end(e)
}

type job struct {
	*churn
	holder string
	due    time.Duration // from which its first grant is timed
}

func (j *job) work() {
	switch n := rand.N(400); {
	case n < 30:
		j.checkpointOn(nil)
	case n < 90:
		j.checkpointOn(choose(j.churn, &j.templates).head)
	case n < 170:
		s := choose(j.churn, &j.live)
		if vm, ok := j.pin(s.id, s.head); ok {
			j.checkpointOn(s.head)
			j.stop(vm, s.head)
		}
	case n < 290:
		j.resume(choose(j.churn, &j.live))
	case n < 350:
		s := j.doom()
		j.jobs.Go(func() {
			j.remove(s.id)
			time.Sleep(rand.N(100 * time.Millisecond))
			j.lookAtEnd(s.head)
		})
		time.Sleep(rand.N(rand.N(300*time.Millisecond) + 1))
		j.due = 0
		j.rescue(s)
	case n < 385:
		j.rescue(choose(j.churn, &j.dead))
	case n < 396:
		j.abandon()
	case n < 398:
		j.abandonParts()
	default:
		j.deepChain()
	}
}

type granted struct {
	Hold          hold
	Snapshot      snapshot
	Chain, Layers []layer
}

// ask makes a request under a new token, which is sometimes about to expire,
// and sometimes makes it again much later. The event has what it names.
func (j *job) ask(e event, method string, req fields) (granted, bool) {
	made := time.Now()
	if rand.N(40) == 0 {
		made = made.Add(rand.N(20*time.Second) - 10*time.Second - *window)
	}
	e.Token = tokenAt(made)
	e.Holder = j.holder
	req["token"], req["holder"] = e.Token, e.Holder
	send := func(e event) (reply granted, ok bool) {
		e.Err = j.anyhow(method, req, &reply)
		if e.Err == "" {
			e.Hold, e.Over = reply.Hold.ID, reply.Hold.Released || reply.Snapshot.Deleted
			e.Got = reply.Hold.Layer
			if method == "Publish" {
				e.Snapshot, e.Got = reply.Snapshot.ID, reply.Snapshot.Head
			}
			for _, l := range reply.Layers {
				e.List = append(e.List, l.ID)
			}
		}
		e.Old = time.Since(made) > *window-time.Second // clocks differ
		j.end(e)
		return reply, e.Err == "" && !e.Over
	}
	first := j.begin(e)
	if j.due != 0 {
		first.Start = j.due
		j.due = 0
	}
	reply, ok := send(first)
	e.Op = "again"
	if rand.N(8) == 0 || !j.repeated.Swap(true) {
		j.later(func() { send(j.begin(e)) })
	}
	return reply, ok
}

// anyhow sends one call in three as the SDK does: to the leader, on a mux connection.
func (a *audit) anyhow(method string, req fields, reply any) string {
	if rand.N(3) > 0 {
		return a.call(method, req, reply)
	}
	return a.onMux(a.sdk, method, req, reply)
}

func (a *audit) onMux(sdk *client.Client, method string, req fields, reply any) string {
	call := reflect.ValueOf(sdk.Raw()).MethodByName(method)
	request := reflect.New(call.Type().In(1).Elem())
	a.local(protojson.Unmarshal(a.encode(method, req), request.Interface().(proto.Message)))
	results := call.Call([]reflect.Value{reflect.ValueOf(a.ctx), request})
	if err, failed := results[1].Interface().(error); failed {
		return string(api.ReasonOf(err))
	}
	text, err := protojson.Marshal(results[0].Interface().(proto.Message))
	a.local(err)
	if reply != nil {
		a.local(json.Unmarshal(text, reply))
	}
	return ""
}

// pin pins a snapshot, or if there is none, its head.
func (j *job) pin(snapshot string, head *link) (granted, bool) {
	req := fields{"snapshot": snapshot, "presign": true}
	if snapshot == "" {
		req = fields{"layer": head.id, "presign": true}
	}
	vm, ok := j.ask(event{Op: "hold", Snapshot: snapshot, Layer: head.id}, "Pin", req)
	return vm, ok && j.compare(vm.Chain, head)
}

func (c *churn) compare(chain []layer, head *link) bool {
	var got, want []byte
	for _, l := range chain {
		got = fmt.Appendln(got, l.ID, l.Parent, l.Spec.SHA256, l.State)
	}
	parent := ""
	for _, l := range head.chain() {
		want = fmt.Appendln(want, l.id, parent, l.sum, sealed)
		parent = l.id
	}
	e := event{Op: "chain", Layer: head.id}
	if string(got) != string(want) {
		e.Got = string(got)
		e.Want = string(want)
	}
	c.note(e)
	return e.Got == e.Want
}

// add returns the new head and the bytes to upload.
func (j *job) add(parent *link, n int) (draft granted, head *link, contents []string, ok bool) {
	e := event{Op: "add", Want: fmt.Sprint(len(parent.chain()) + n)}
	specs := []fields{}
	if parent != nil {
		e.Layer = parent.id
	}
	for range n {
		contents = append(contents, strings.Repeat(token(), 1+rand.N(30)))
		specs = append(specs, spec(contents[len(contents)-1]))
	}
	draft, ok = j.ask(e, "AddLayers", fields{"parent": e.Layer, "layers": specs, "presign": true})
	if ok && parent != nil && shardOf(draft.Hold.Layer) != shardOf(parent.id) {
		j.note(event{Op: "forwarded", Layer: draft.Hold.Layer})
	}
	head = parent
	for i, l := range draft.Layers {
		j.note(event{Op: "layer", Layer: l.ID, Name: e.Layer, Got: l.Key})
		head = &link{l.ID, digest([]byte(contents[i])), head}
		e.Layer = l.ID
	}
	return draft, head, contents, ok
}

// shardOf only serves to show that a run had links. To a caller, IDs are opaque.
func shardOf(layer string) string {
	shard, _, _ := strings.Cut(layer, "-")
	return shard
}

// misspell sends a request with one slip. If it took effect all the same, the
// reckoning finds a hold that the record lacks, or misses a snapshot.
func (c *churn) misspell() {
	s := choose(c, &c.live)
	holder := choose(c, &c.holders)
	odd := spec(token())
	e := c.begin(event{Op: "misspelt", Name: "AddLayers", Want: "invalid_argument"})
	req := fields{"token": token(), "holder": holder, "layers": []fields{odd}}
	switch rand.N(4) {
	case 0:
		req["parnet"] = s.head.id
	case 1:
		odd["partSzie"] = 1
	case 2:
		e.Name = "ListSnapshots"
		req = fields{"namespace": churned, "lables": fields{"a": "b"}}
	default:
		e.Name = "DeleteSnapshot"
		req = fields{"snapshot": s.id, "dryRun": true}
	}
	e.Got = c.call(e.Name, req, nil)
	c.end(e)
}

func (j *job) save(head *link, state string) (saved, bool) {
	reply, ok := j.ask(event{Op: "save", Layer: head.id, Name: state}, "Publish", fields{"head": head.id, "namespace": churned})
	return saved{reply.Snapshot.ID, head}, ok
}

func (c *churn) release(id string) {
	e := c.begin(event{Op: "release", Hold: id})
	e.Err = c.anyhow("Release", fields{"hold": id}, nil)
	c.end(e)
}

func (c *churn) upload(draft granted, contents []string) {
	for i, l := range draft.Layers {
		// A holder that is being fenced may get no URL.
		if l.Transfer.URL != "" && !c.put(l.Transfer, contents[i]) {
			c.note(event{Op: "put again", Layer: l.ID})
		}
	}
}

func (j *job) extend(parent *link, n int) (saved, bool) {
	draft, head, contents, ok := j.add(parent, n)
	if !ok {
		return saved{}, false
	}
	defer j.release(draft.Hold.ID)
	j.upload(draft, contents)
	s, ok := j.save(head, "")
	if ok && rand.N(20) == 0 {
		j.askWhy(draft.Hold, j.holder)
	}
	return s, ok
}

func (j *job) checkpointOn(parent *link) {
	if s, ok := j.extend(parent, 1+rand.N(2)); ok {
		j.see(s)
		j.keep(s)
	}
}

func (c *churn) see(s saved) {
	var reply granted
	e := c.begin(event{Op: "see", Snapshot: s.id})
	e.Err = c.anyhow("GetSnapshot", fields{"snapshot": s.id}, &reply)
	if c.end(e).Err == "" {
		c.compare(reply.Chain, s.head)
	}
}

// fetch reads a layer from the store, and returns whether it was there.
func (a *audit) fetch(from layer, sum string) bool {
	e := a.begin(event{Op: "fetch", Layer: from.ID, Want: sum, Err: noAnswer})
	a.until(func() bool {
		switch status, body := a.send(plain, 5*time.Second, http.MethodGet, from.Transfer.URL, from.Transfer.Headers, nil); status {
		case http.StatusOK:
			e.Err, e.Got = "", digest(body)
		case http.StatusNotFound:
			e.Err = missing
		}
		return e.Err != noAnswer
	})
	return a.end(e).Err == ""
}

// stop ends a VM, which first reads its head, since that would go first, and
// sometimes all the rest.
func (c *churn) stop(vm granted, head *link) {
	whole := rand.N(10) == 0
	for i, l := range head.chain() {
		if whole || l == head {
			c.fetch(vm.Chain[i], l.sum)
		}
	}
	c.release(vm.Hold.ID)
}

// resume runs a VM for a while. A few crash, and nobody ends their holds.
func (j *job) resume(s saved) {
	if vm, ok := j.pin(s.id, s.head); ok && rand.N(100) > 0 {
		j.later(func() { j.stop(vm, s.head) })
	}
}

// rescue names a chain that is being deleted, in each way there is.
func (j *job) rescue(s saved) {
	switch rand.N(6) {
	case 0:
		j.resume(s)
	case 1:
		j.resume(saved{head: s.head})
	case 2:
		j.resume(saved{head: pick(s.head.chain())})
	case 3:
		j.checkpointOn(s.head)
	case 4:
		j.see(s)
	default:
		if again, ok := j.save(s.head, ""); ok {
			j.resume(again)
			j.keep(again)
		}
	}
}

// lookAtEnd notes the states of a chain's last two layers, the parent first.
func (c *churn) lookAtEnd(head *link) {
	all := head.chain()
	for _, l := range all[max(0, len(all)-2):] {
		var reply struct{ Layer layer }
		e := c.begin(event{Op: "state", Layer: l.id})
		e.Err = c.anyhow("GetLayer", fields{"layer": l.id}, &reply)
		e.Got = reply.Layer.State
		c.end(e)
	}
}

// abandon uploads the wrong bytes, tries to publish, and gives up. The right
// bytes land once the layer may be long gone.
func (j *job) abandon() {
	draft, head, contents, ok := j.add(choose(j.churn, &j.live).head, 1)
	if !ok {
		return
	}
	to := draft.Layers[0].Transfer
	status, _ := j.send(plain, 5*time.Second, http.MethodPut, to.URL, to.Headers, []byte(strings.ToUpper(contents[0])))
	if j.ceph == nil { // Ceph 16 takes any bytes, and then it is for the seal to refuse them
		j.note(event{Op: "wrong bytes", Layer: head.id, Want: "false", Got: fmt.Sprint(status == http.StatusOK)})
	}
	j.save(head, unsent)
	j.release(draft.Hold.ID)
	j.later(func() { j.upload(draft, contents) })
}

// abandonParts sends only the second of a layer's two parts, and gives up. That
// part lands again once the layer may be long gone.
func (j *job) abandonParts() {
	const partSize = 64 << 10
	content := strings.Repeat(token(), partSize)[:partSize]
	part := sha256.Sum256([]byte(content))
	draft, ok := j.ask(event{Op: "add"}, "AddLayers", fields{"presign": true, "layers": []fields{{
		"kind": "disk", "size": 2 * partSize, "sha256": digest(append(part[:], part[:]...)),
		"partSize": partSize, "partSha256": slices.Repeat([]string{hex.EncodeToString(part[:])}, 2),
	}}})
	if ok {
		j.note(event{Op: "layer", Layer: draft.Hold.Layer, Got: draft.Layers[0].Key})
		send := func() {
			if parts := draft.Layers[0].Transfer.Parts; len(parts) > 0 {
				j.put(parts[1], content)
			}
		}
		send()
		j.release(draft.Hold.ID)
		j.later(send)
	}
}

// deepChain makes a chain that is full, deletes it, and walks it from the root
// until it is gone.
func (j *job) deepChain() {
	draft, head, contents, ok := j.add(nil, 60)
	if !ok {
		return
	}
	j.upload(draft, contents)
	var vm granted
	s, ok := j.save(head, "")
	if ok {
		vm, ok = j.pin(s.id, head)
		j.extend(head, 1)
		j.remove(s.id)
	}
	j.release(draft.Hold.ID)
	if !ok {
		return
	}
	j.stop(vm, head)
	j.jobs.Go(func() {
		e := j.begin(event{Op: "reclaimed", Layer: head.id})
		j.until(func() bool {
			left := 0
			for i, l := range head.chain() {
				if (i == 0 || rand.N(10) == 0) && j.fetch(vm.Chain[i], l.sum) {
					left++
				}
			}
			if left > 0 {
				time.Sleep(time.Since(j.began.Add(e.Start)) / 4)
			}
			return left == 0
		})
		e.Err = message(j.ctx.Err())
		j.end(e)
	})
}
