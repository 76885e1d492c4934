package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

// layerBytes is the size of every draft.
const layerBytes = 36

// An account is a namespace with one limit, against which several writers press.
type account struct {
	*caller
	namespace string
	kind      string // "snapshots" or "bytes"
	each      int64  // what a snapshot of one layer uses
	limit     int64

	mu    sync.Mutex
	saved []string
}

func (f *fleet) newAccount(kind string, each int64) *account {
	a := &account{namespace: "limited-" + kind, kind: kind, each: each, limit: 60 * each}
	a.caller = f.newKey(fields{"write": []string{a.namespace}}).enrol("laptop")
	f.await("every shard has the quota", func() bool {
		var reply struct{ PendingShards []int }
		f.must("TenantService/SetQuota", fields{"token": f.begun(""), "scope": fields{"namespace": a.namespace}, "quota": fields{kind: a.limit}}, &reply)
		return len(reply.PendingShards) == 0
	})
	return a
}

// write tries to add one snapshot. If that is refused, it returns the call and the request.
func (a *account) write() (string, fields) {
	adding := a.with(fields{"namespace": a.namespace})
	e := a.begin(event{Op: "use", Name: a.namespace, Amount: a.each, Limit: a.limit})
	d, reason := a.draft(adding)
	if reason != "" {
		a.note(event{Op: "quota", Name: "only a full account refuses AddLayers", Got: a.kind + " " + reason, Want: "bytes quota_exceeded"})
		return "AddLayers", adding
	}
	a.require("Seal", fields{"layer": d.hold.Layer, "citedHolds": []string{d.hold.ID}}, nil)
	defer a.require("Release", fields{"hold": d.hold.ID}, nil)
	publishing := a.publishing(d, fields{"namespace": a.namespace})
	var reply granted
	if reason := a.callAs(a.via, "Publish", publishing, &reply); reason != "" {
		a.note(event{Op: "quota", Name: "only a full account refuses Publish", Got: a.kind + " " + reason, Want: "snapshots quota_exceeded"})
		return "Publish", publishing
	}
	a.end(e)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.saved = append(a.saved, reply.Snapshot.ID)
	return "", nil
}

// free pins, releases and deletes the oldest snapshot, none of which a quota may refuse.
func (a *account) free() {
	a.mu.Lock()
	if len(a.saved) == 0 {
		a.mu.Unlock()
		return
	}
	id := a.saved[0]
	a.saved = a.saved[1:]
	a.mu.Unlock()
	var vm granted
	a.require("Pin", a.with(fields{"snapshot": id}), &vm)
	a.require("Release", fields{"hold": vm.Hold.ID}, nil)
	a.note(event{Op: "free", Name: a.namespace, Amount: a.each})
	a.require("DeleteSnapshot", fields{"snapshot": id}, nil)
}

// press makes room only now and then, so that the account is mostly full.
func (a *account) press() {
	method, req := a.write()
	if req == nil {
		return
	}
	if rand.N(6) == 0 {
		a.free()
	}
	time.Sleep(rand.N(400 * time.Millisecond))
	a.note(event{Op: "quota", Name: "a refusal is final", Got: cmp.Or(a.callAs(a.via, method, req, nil), "ok"), Want: "quota_exceeded"})
}

func (f *fleet) unlikeUsage(namespace string, snapshots int64) func() string {
	return func() string {
		var reply struct {
			Namespace struct {
				Usage struct {
					StoredBytes, Snapshots, OpenUploads int64 `json:",string"`
				}
			}
		}
		f.must("TenantService/GetNamespace", fields{"namespace": namespace, "fresh": true}, &reply)
		usage := reply.Namespace.Usage
		if usage.Snapshots == snapshots && usage.StoredBytes == snapshots*layerBytes && usage.OpenUploads == 0 {
			return ""
		}
		return fmt.Sprintf("%s has %d snapshots, and is charged %+v", namespace, snapshots, usage)
	}
}

// finish requires that the faults have left the counts exact, and no room reserved for ever.
func (a *account) finish() {
	a.awaitMatchAs("quota", "usage is exact", a.unlikeUsage(a.namespace, int64(len(a.saved))))
	a.await("the whole limit can be used", func() bool {
		a.write()
		return int64(len(a.saved))*a.each >= a.limit
	})
	for len(a.saved) > 0 {
		a.free()
	}
	a.awaitMatchAs("quota", "usage is exact", a.unlikeUsage(a.namespace, 0))
}

// A retainer makes snapshots that retention must delete and others that it must spare, and watches both.
type retainer struct {
	*caller

	mu      sync.Mutex
	watched []string
	due     map[string]bool
}

const (
	retained = "retained" // the namespace, whose rule keeps the last two of each series
	lifetime = 2 * time.Second
)

func (f *fleet) newRetainer() *retainer {
	r := &retainer{caller: f.newKey(fields{"write": []string{retained}}).enrol("laptop"), due: map[string]bool{}}
	r.require("TenantService/SetRetention", fields{"token": r.begun(""), "namespace": retained, "skipTrash": true, "rule": fields{"keepLast": 2, "perLabel": "series"}}, nil)
	return r
}

func (r *retainer) watch(id string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watched = append(r.watched, id)
}

// fallsDue records that a snapshot may go from some time on.
func (r *retainer) fallsDue(id string, from time.Duration) {
	r.end(event{Op: "due", Snapshot: id, Until: from})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.due[id] = true
}

// expire publishes a snapshot with an expiry, and then may try to save it at about the last moment.
func (r *retainer) expire() {
	expires := time.Since(r.began) + lifetime - clockError
	id, d := r.save(retained, fields{"ttlMs": lifetime.Milliseconds()})
	r.watch(id)
	time.Sleep(rand.N(2 * lifetime))
	reason := "untouched"
	switch rand.N(4) {
	case 0:
		reason = r.callAs(r.via, "TenantService/SetExpiry", fields{"token": r.begun(id), "snapshot": id}, nil)
	case 1:
		reason = r.callAs(r.via, "SetName", fields{"token": r.begun(""), "name": retained + "/" + id + ":1", "snapshot": id}, nil)
	case 2:
		var vm granted
		if r.callAs(r.via, "Pin", r.with(fields{"snapshot": id, "presign": true}), &vm) == "" {
			time.Sleep(2 * lifetime)
			r.readsAs(vm.Chain, d.content)
			r.require("Release", fields{"hold": vm.Hold.ID}, nil)
		}
	}
	switch reason {
	case "":
	case "snapshot_deleted":
		r.note(event{Op: "gone", Snapshot: id})
		r.fallsDue(id, expires)
	case "untouched":
		r.fallsDue(id, expires)
	default:
		r.note(event{Op: "call", Name: "saving a snapshot from its expiry", Snapshot: id, Err: reason})
	}
}

// series publishes five snapshots in a row. Each is due once the second after it is sent, but the named first.
func (r *retainer) series() {
	labels := fields{"series": token()}
	var ids []string
	for i := range 5 {
		if i >= 3 {
			r.fallsDue(ids[i-2], time.Since(r.began))
		}
		id, _ := r.save(retained, fields{"labels": labels})
		if i == 0 {
			r.require("SetName", fields{"token": r.begun(""), "name": retained + "/" + id + ":1", "snapshot": id}, nil)
		}
		ids = append(ids, id)
		r.watch(id)
		time.Sleep(clockError + rand.N(time.Second)) // they are unrelated, so only the clocks order them
	}
}

// look notes the snapshots that have gone, and reports whether all that are due have.
func (r *retainer) look() (noneIsLate bool) {
	r.mu.Lock()
	before := slices.Clone(r.watched)
	r.mu.Unlock()
	e := r.begin(event{Op: "gone"})
	snapshots, isWhole := listWhole[snapshot](r.audit, "ListSnapshots", "snapshots", fields{"namespace": retained})
	if !isWhole {
		return false
	}
	listed := map[string]bool{}
	for _, s := range snapshots {
		listed[s.ID] = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	noneIsLate = true
	for _, id := range before {
		if !listed[id] {
			e.Snapshot = id
			r.end(e)
			r.watched = slices.DeleteFunc(r.watched, func(other string) bool { return other == id })
		} else if r.due[id] {
			noneIsLate = false
		}
	}
	return noneIsLate
}

func TestAListingThatFailsShowsNoDeletion(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	r := &retainer{caller: &caller{fleet: &fleet{audit: &audit{ctx: ended}}}, watched: []string{"spared", "due"}, due: map[string]bool{"due": true}}
	if r.look() {
		t.Error("with no listing, all that is due counts as deleted")
	}
	if gone := r.soFar().of("gone"); len(gone) > 0 {
		t.Errorf("with no listing, the record has %v", gone)
	}
}

func (r *retainer) finish() {
	r.await("retention deletes all that is due", r.look)
	r.awaitMatchAs("quota", "usage is exact", r.unlikeUsage(retained, int64(len(r.watched))))
	r.look()
	for _, n := range list[named](r.audit, "ListNames", "names", fields{"prefix": retained + "/"}) {
		r.require("SetName", fields{"token": r.begun(""), "name": n.Name}, nil)
	}
}
