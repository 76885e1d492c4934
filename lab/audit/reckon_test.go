package audit

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/config"
)

// awaitMatch waits until a comparison finds no difference, and keeps its last finding.
func (a *audit) awaitMatch(what string, differences func() string) {
	a.awaitMatchAs("leak", what, differences)
}

func (a *audit) awaitMatchAs(op, what string, differences func() string) {
	e := a.begin(event{Op: op, Name: what, Got: "no time was left to look"})
	for ; a.ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
		if found := differences(); a.ctx.Err() == nil {
			e.Got = found
			if found == "" {
				break
			}
		}
	}
	a.end(e)
}

// differ names a few of the items that are in only one of two sets.
func differ[T any](want map[string]bool, got map[string]T) string {
	var odd []string
	for id := range got {
		if !want[id] {
			odd = append(odd, "extra "+id)
		}
	}
	for id := range want {
		if _, ok := got[id]; !ok {
			odd = append(odd, "no "+id)
		}
	}
	if odd == nil {
		return ""
	}
	return fmt.Sprint(len(odd), " differ: ", odd[:min(5, len(odd))])
}

func each[T any](items []T, step func(T)) {
	var g errgroup.Group
	g.SetLimit(32)
	for _, item := range items {
		g.Go(func() error { step(item); return nil })
	}
	_ = g.Wait() // the steps record their failures
}

func s3Client(store config.Store) (*minio.Client, error) {
	scheme, host, _ := strings.Cut(store.URL, "://")
	return minio.New(host, &minio.Options{
		Creds: credentials.NewStaticV4(store.AccessKey, store.SecretKey, ""), Secure: scheme == "https", Region: store.Region,
	})
}

// partSuffix ends the key of each of a layer's objects but the first.
var partSuffix = regexp.MustCompile(`\.[0-9]{3}$`)

// objects returns the size of each layer in the buckets, by the key of its first object.
func (a *audit) objects() (map[string]int64, error) {
	sizes := map[string]int64{}
	for _, store := range a.file.Stores() {
		s3, err := s3Client(store.Store)
		if err != nil {
			return nil, err
		}
		for o := range s3.ListObjectsIter(a.ctx, store.Bucket, minio.ListObjectsOptions{Prefix: "layers/", Recursive: true}) {
			if o.Err != nil {
				return nil, o.Err
			}
			sizes[partSuffix.ReplaceAllString(o.Key, "")] += o.Size
		}
	}
	return sizes, nil
}

func (a *audit) unlikeBucket(keys map[string]bool) func() string {
	return func() string {
		found, err := a.objects()
		return message(err) + differ(keys, found)
	}
}

type status struct {
	Nodes []struct {
		URL, Error string
		Replicas   []struct {
			Shard int
			Ready bool
		}
	}
	Shards []struct {
		Leader, Error string
		Collector     struct {
			Paused, Mode                           string
			Layers, Bytes, Snapshots, Holds, Links int `json:",string"`
			UncleanStop                            bool
		}
	}
}

func (a *audit) status() (s status) {
	a.must("AdminService/GetStatus", fields{}, &s)
	return s
}

// ailments is empty if every shard serves and collects, with all its replicas.
func (s status) ailments() (found string) {
	ready := map[int]int{}
	for _, n := range s.Nodes {
		for _, r := range n.Replicas {
			ready[r.Shard]++
			if !r.Ready {
				found += fmt.Sprintf("shard %d is not ready on %s; ", r.Shard, n.URL)
			}
		}
	}
	for i, shard := range s.Shards {
		found += shard.Error + shard.Collector.Paused
		if shard.Collector.Mode != "SHARD_MODE_SERVING" {
			found += fmt.Sprintf("shard %d is in %s; ", i, shard.Collector.Mode)
		}
		if len(ready) > 0 && ready[i] < 3 { // PostgreSQL has none
			found += fmt.Sprintf("shard %d has %d replicas; ", i, ready[i])
		}
	}
	return found
}

// heal waits for the cluster to be well, and then calls only the nodes that it has.
func (a *audit) heal() (s status) {
	a.awaitMatchAs("status", "the cluster heals", func() string { s = a.status(); return s.ailments() })
	var up []string
	for _, n := range s.Nodes {
		if n.Error == "" {
			up = append(up, n.URL)
		}
	}
	if up != nil {
		a.nodes = up
	}
	return s
}

func (a *audit) unlikeCounts(layers, bytes, snapshots, holds int) func() string {
	return func() string {
		rest := [5]int{-layers, -bytes, -snapshots, -holds}
		s := a.status()
		for _, shard := range s.Shards {
			c := shard.Collector
			rest = [5]int{rest[0] + c.Layers, rest[1] + c.Bytes, rest[2] + c.Snapshots, rest[3] + c.Holds, rest[4] + c.Links}
		}
		// Each link to another shard has a hold there.
		rest[3] -= rest[4]
		if layers > 0 {
			rest[4] = 0
		}
		if rest == [5]int{} {
			return s.ailments()
		}
		return fmt.Sprint("too many layers, bytes, snapshots, holds and links by ", rest)
	}
}

// why returns the snapshots, holds and holders that are said to keep a layer,
// and whether there are said to be more.
func (a *audit) why(id string) (keepers map[string]bool, holders []withID, more bool) {
	var reply struct {
		Relatives []struct {
			Snapshots, Holds []withID
			More             bool
		}
		Holders []withID
	}
	a.must("AdminService/ExplainLayer", fields{"layer": id}, &reply)
	keepers = map[string]bool{}
	for _, r := range reply.Relatives {
		for _, k := range append(r.Snapshots, r.Holds...) {
			keepers[k.ID] = true
		}
		more = more || r.More
	}
	return keepers, reply.Holders, more
}

// askWhy is about a layer that its asker holds. A fence may have ended that.
func (a *audit) askWhy(h hold, by string) {
	keepers, holders, _ := a.why(h.Layer)
	if named := keepers[h.ID] && slices.Contains(holders, withID{by}); named || slices.Contains(a.holds(by), h.ID) {
		a.note(event{Op: "why", Name: "it names a hold and its holder", Hold: h.ID, Got: fmt.Sprint(named), Want: "true"})
	}
}

// askWhoKeeps is for when nothing changes.
func (a *audit) askWhoKeeps(id string, truth []string) {
	said, _, more := a.why(id)
	want := map[string]bool{}
	for _, keeper := range truth {
		if said[keeper] || !more {
			want[keeper] = true
		}
	}
	a.note(event{Op: "why", Name: "it names all that keep a layer", Layer: id, Got: differ(want, said)})
}

// reckon requires that exactly the snapshots and holds are left that the record
// says, that they read whole, and that the bucket has their layers and no others.
func (c *churn) reckon() {
	r := c.soFar()
	l := newLedger(r)
	keys := map[string]string{}
	for _, e := range r.of("layer") {
		keys[e.Layer] = e.Got
	}
	left := map[string]bool{}
	heads := map[string]bool{}
	keepers := map[string][]string{}
	for _, e := range grants(r, "hold", "add", "save") {
		if id := cmp.Or(e.Hold, e.Snapshot); l.until(e) == never {
			left[id] = true
			heads[e.Got] = true
			for kept := e.Got; kept != ""; kept = l.parent[kept] {
				keepers[kept] = append(keepers[kept], id)
			}
		}
	}
	holds := 0
	c.awaitMatch("the snapshots and holds are those of the record", func() string {
		found := map[string]bool{}
		for _, h := range list[holder](c.audit, "ListHolders", "holders", fields{}) {
			for _, id := range c.holds(h.ID) {
				found[id] = true
			}
		}
		holds = len(found)
		for _, s := range list[snapshot](c.audit, "ListSnapshots", "snapshots", fields{"namespace": churned}) {
			found[s.ID] = true
		}
		return differ(left, found)
	})

	reachable := map[string]bool{}
	for id := range keepers {
		reachable[keys[id]] = true
	}
	c.awaitMatch("the bucket has exactly the reachable layers", c.unlikeBucket(reachable))
	sizes, err := c.objects()
	c.local(err)
	bytes := 0
	for key := range reachable {
		bytes += int(sizes[key])
	}
	c.awaitMatchAs("status", "it counts what is left", c.unlikeCounts(len(reachable), bytes, len(left)-holds, holds))
	each(slices.Collect(maps.Keys(keepers)), func(id string) { c.askWhoKeeps(id, keepers[id]) })

	var read sync.Map
	reader := c.register("reader", token())
	each(slices.Collect(maps.Keys(heads)), func(head string) {
		var vm granted
		e := c.begin(event{Op: "hold", Token: token(), Holder: reader, Layer: head})
		e.Err = c.call("Pin", fields{"token": e.Token, "holder": reader, "layer": head, "presign": true}, &vm)
		e.Hold, e.Got = vm.Hold.ID, head
		if c.end(e).Err != "" {
			return
		}
		for _, l := range vm.Chain {
			if _, done := read.LoadOrStore(l.ID, true); !done {
				c.fetch(l, l.Spec.SHA256) // earlier pins have compared that with what was declared
			}
		}
		c.release(vm.Hold.ID)
	})
	for shard := range c.status().Shards {
		var reply struct{ Problems []string }
		c.must("AdminService/Check", fields{"shard": shard}, &reply)
		c.note(event{Op: "status", Name: "fsck is clean", Got: strings.Join(reply.Problems, "; ")})
	}
}

// dropAll fences the holders, and deletes the snapshots, of one user.
func (a *audit) dropAll(hosts, namespace string) {
	each(list[holder](a, "ListHolders", "holders", fields{}), func(h holder) {
		if strings.HasPrefix(h.Host, hosts) && !h.Fenced {
			a.fence(h.ID)
		}
	})
	each(list[snapshot](a, "ListSnapshots", "snapshots", fields{"namespace": namespace}), func(s snapshot) { a.remove(s.ID) })
}

// readRecord notes every fence and deletion, unless some may be forgotten by now.
func (a *audit) readRecord() {
	type deletion struct{ ID, Why string }
	for shard := range a.status().Shards {
		for _, d := range list[deletion](a, "AdminService/ListDeletions", "deletions", fields{"shard": shard, "pageSize": 1000}) {
			a.note(event{Op: "on record", Name: d.ID, Got: d.Why})
		}
	}
	for _, h := range list[holder](a, "ListHolders", "holders", fields{}) {
		if h.Fenced {
			a.note(event{Op: "on record", Name: h.ID, Got: h.FenceReason})
		}
	}
	if time.Since(a.began) < *window {
		a.note(event{Op: "record read"})
	}
}
