package sim

import (
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A backupChecker checks that squashes take nothing from the newest backup. It loads each one as a
// restore would, and then watches the DELETEs. It is there only in the family Backups.
type backupChecker struct {
	w        *world
	objects  map[string][]byte // the backups' objects in the bucket
	contents map[string]*content
	all      []*content

	newest   string
	restored []schema.Snapshot // what a restore from it would have
}

// A content is what a snapshot and all its copies have in common.
type content struct {
	snapshots []*ref
	saved     time.Time // when the first of them was confirmed
	deleted   bool      // somebody has asked to delete one of them, other than in favour of another

	name  string    // that squashes move from each to its copy, or ""
	named time.Time // when that was first confirmed
}

// backups is the script of the family Backups.
func (w *world) backups() {
	w.ageChecker = newAgeChecker(w)
	c := &backupChecker{w: w, objects: map[string][]byte{}, contents: map[string]*content{}}
	w.backupChecker = c
	w.mix.favourSquashes(w)
	w.replicated = w.chance(0.7)
	w.bootstrap()
	for range 1 + w.rand.IntN(3) {
		w.saveOn(nil)
	}
	for i, same := range c.all[:min(len(c.all), w.rand.IntN(len(snapshotNames)+1))] {
		if w.try(w.setName(w.newNaming(snapshotNames[i], same.snapshots[0]))) {
			same.name = snapshotNames[i]
			same.named = startTime.Add(w.now)
		}
	}
	for range 2 + w.rand.IntN(8) {
		w.client(w.upTo(w.mix.Span), w.squashAndReplace)
	}
	for range w.rand.IntN(5) {
		w.client(w.upTo(w.mix.Span), func() { w.backUp(w.try) })
	}
	for range w.rand.IntN(3) {
		w.client(w.upTo(2*w.mix.Span), c.prune)
	}
	w.work()
	w.endFaults()
	w.eventually(w.newReserve)
	if len(c.objects) > 0 { // the reserves that are left must end with this one
		w.backUp(func(call clientCall) bool {
			w.retryUntilAnswered(call)
			return true
		})
	}
	w.heal()
	w.empty()
}

// newReserve describes a reserve that has neither ended nor noted which backup must be outdone, or returns "".
func (w *world) newReserve() string {
	for _, c := range w.shards {
		for _, r := range c.ledger.view(c.id).Reserves(0, math.MaxInt) {
			if r.Backup == "" {
				return fmt.Sprintf("no progress: the reserve of %v has not been reviewed", r.Original.ID)
			}
		}
	}
	return ""
}

// squashAndReplace publishes a copy of a snapshot, and deletes the snapshot in its favour. Sometimes it
// withdraws the copy in favour of a twin, as the loser of two squashes does.
func (w *world) squashAndReplace() {
	original := w.anySnapshot()
	if original == nil {
		return
	}
	added := w.grant(request{verb: add, layer: oneOf(w, nil, nil, original.layer.parent), specs: w.specs(1)})
	if added == nil {
		return
	}
	w.upload(added.layers...)
	published := w.grant(request{verb: publish, layer: added.made.layer, holder: added.holder, copyOf: original})
	w.endLater(added.made)
	if published == nil {
		return
	}
	w.sleep(oneOf(w, 0, 0, w.upTo(w.mix.Span/4)))
	w.moveNameAndReplace(original, published.made)
	if twin := oneOf(w, w.backupChecker.contents[original.name].snapshots...); twin != published.made && w.chance(0.2) {
		w.moveNameAndReplace(published.made, twin)
	}
}

// moveNameAndReplace moves a snapshot's name, if it has one, as an SDK does that does not say to_copy.
func (w *world) moveNameAndReplace(original, by *ref) {
	if name := w.backupChecker.contents[original.name].name; name != "" {
		move := w.newNaming(name, by)
		move.req.Expected = &original.name
		w.try(w.setName(move))
	}
	w.try(w.replace(original, by))
}

// replace returns the call that deletes a snapshot in favour of its copy. That may well be refused.
func (w *world) replace(original, by *ref) clientCall {
	w.oracle.endAsked(original)
	return clientCall{shardOf(original.name), saying("the replacement of %s by %s", original.name, by.name), func(n *node, _ moment) error {
		_, err := n.DeleteSnapshot(context.Background(), &api.DeleteSnapshotRequest{Snapshot: original.name, ReplacedBy: by.name})
		if err == nil {
			w.note(&original.ended)
		}
		return err
	}}
}

// backUp takes a backup, with shard 0 last. It may stall between shards, so backups overlap.
func (w *world) backUp(send func(clientCall) bool) {
	id := startTime.Add(w.now).Format(backupIDFormat)
	for _, c := range slices.Backward(w.shards) {
		done := send(clientCall{c.id, saying("BackUpShard %s", id), func(n *node, _ moment) error {
			_, err := n.backup.BackUpShard(context.Background(), &api.BackUpShardRequest{Backup: id})
			return err
		}})
		if !done {
			return
		}
		w.sleep(oneOf(w, 0, w.upTo(w.mix.Span/2)))
	}
}

// prune deletes all backups before the newest, even those that are being written, as a schedule does that keeps one.
func (c *backupChecker) prune() {
	w := c.w
	kept := c.newest
	for _, name := range slices.Sorted(maps.Keys(c.objects)) {
		id := backupID.FindString(name)
		if id == "" || id >= kept || strings.Contains(name, "pruned/") {
			continue
		}
		w.reach(backupPruned)
		w.logf("%s is pruned", name)
		c.objects[store.BackupPrefix+"pruned/"+id] = []byte(id)
		delete(c.objects, name)
		w.sleep(w.delay())
	}
}

var backupID = regexp.MustCompile(`\d{8}T[\d.]+Z`)

const backupIDFormat = "20060102T150405.000Z"

func (p peers) CheckCopy(_ context.Context, req *api.CheckCopyRequest) (*api.Snapshot, error) {
	return relay(p, shardOf(req.Snapshot), (*shard.Shard).CheckCopy, req, saying("CheckCopy %s", req.Snapshot))
}

func (p peers) ConfirmSuccessors(_ context.Context, req *api.ConfirmSuccessorsRequest) (*api.ConfirmSuccessorsResponse, error) {
	return relay(p, ids.Shard(req.Shard), (*shard.Shard).ConfirmSuccessors, req, saying("ConfirmSuccessors %v", req.Snapshots))
}

// published notes the answer to a publish.
func (c *backupChecker) published(r *request) {
	if c.contents[r.made.name] != nil {
		return
	}
	var same *content
	if r.copyOf != nil {
		same = c.contents[r.copyOf.name]
	} else {
		same = &content{saved: startTime.Add(c.w.now)}
		c.all = append(c.all, same)
	}
	same.snapshots = append(same.snapshots, r.made)
	c.contents[r.made.name] = same
}

// endAsked notes that a hold or a snapshot is to go in favour of nothing.
func (c *backupChecker) endAsked(r *ref) {
	if same := c.contents[r.name]; same != nil {
		same.deleted = true
	}
}

// completed loads a backup if it is now the newest. It must have all that was saved before its time.
func (c *backupChecker) completed(id string) {
	w := c.w
	w.reachIf(id < c.newest, backupOvertaken)
	if id < c.newest {
		return
	}
	c.newest = id
	c.restored = nil
	var views []*schema.View
	for _, s := range w.shards {
		views = append(views, c.load(s.id))
	}
	began, _ := time.Parse(backupIDFormat, id)
	for _, same := range c.all {
		has := slices.ContainsFunc(c.restored, func(s schema.Snapshot) bool { return c.contents[s.ID.String()] == same })
		if !has && !same.deleted && same.saved.Before(began) {
			w.failf("lost by a restore: backup %s has neither %s nor a copy of it", id, same.snapshots[0].name)
		}
		if same.name != "" && !same.deleted && same.named.Before(began) && c.restoredName(views, same.name) != same {
			w.failf("lost by a restore: in backup %s, %s leads to neither %s nor a copy of it", id, same.name, same.snapshots[0].name)
		}
	}
	c.checkLayers()
}

// restoredName returns the files that a name would have once a recovery had taken it off the snapshots that are gone, or nil.
func (c *backupChecker) restoredName(views []*schema.View, name string) *content {
	n, err := names.Get(views[0], name)
	if err != nil {
		return nil
	}
	for moves := names.MovesOf(views[0], n); len(moves.Path) > 0; {
		id := moves.Path[len(moves.Path)-1]
		if slices.ContainsFunc(c.restored, func(s schema.Snapshot) bool { return s.ID == id }) {
			c.w.reachIf(id != n.Snapshot, nameWentBack)
			return c.contents[id.String()]
		}
		tombstone, _ := views[id.Shard].Snapshot(id)
		moves = names.Reroute(moves, tombstone.ReplacedBy)
	}
	return nil
}

// load adds the snapshots that a shard would have, or would revive, after a restore. It returns the shard's rows.
func (c *backupChecker) load(id ids.Shard) *schema.View {
	rows := memory.New()
	if err := backup.Load(context.Background(), restoreSource{archive{c}}, id, rows); err != nil {
		c.w.failf("unreadable backup: %v", err)
	}
	view := schema.NewView(id, rows)
	for _, key := range view.Keys(schema.Table(schema.TableSnapshot), schema.Table(schema.TableSnapshot).End(), math.MaxInt) {
		if s, gone := view.Snapshot(ids.Snapshot{Shard: id, Serial: key.LastSerial()}); gone == nil {
			c.restored = append(c.restored, s)
		}
	}
	for _, r := range view.Reserves(0, math.MaxInt) {
		if r.CopyLost {
			c.w.reach(backupLacksCopy)
			c.restored = append(c.restored, r.Original)
		}
	}
	return view
}

// checkLayers requires that no DELETE has been sent for a layer that the newest backup needs, unless a user has deleted its files.
func (c *backupChecker) checkLayers() {
	w := c.w
	for _, s := range c.restored {
		same := c.contents[s.ID.String()]
		if same == nil || same.deleted {
			continue
		}
		w.reachIf(w.oracle.refNames[s.ID.String()].ended != 0, keptInReserve)
		for l := w.oracle.byID[s.Head]; l != nil; l = l.parent {
			if len(l.deletedBy) > 0 {
				w.failf("lost by a restore: backup %s has %v, and a DELETE was sent for its layer %s", c.newest, s.ID, l.name)
			}
		}
	}
}

// An archive is the part of the bucket that has the backups. It may be slow, its listings may
// fail or be short, and it may deny that a backup has begun.
type archive struct{ *backupChecker }

// CreateOwn never fails, because the product would then sleep in real time.
func (a archive) CreateOwn(_ context.Context, name string, data []byte) error {
	w := a.w
	w.sleep(w.delay())
	if a.objects[name] != nil {
		return s3.ErrExists
	}
	w.logf("PUT %s lands", name)
	a.objects[name] = data
	if id, completes := strings.CutPrefix(name, store.BackupPrefix+"done/"); completes {
		a.completed(id)
	}
	w.sleep(w.delay())
	return nil
}

func (a archive) ReadOwn(ctx context.Context, name string) ([]byte, error) {
	data, err := restoreSource{a}.ReadOwn(ctx, name)
	a.w.sleep(a.w.delay())
	if a.w.bucket.fails() {
		return nil, errStore
	}
	if strings.Contains(name, "begun/") && a.w.chance(a.w.faults.ShortListing) {
		return nil, s3.ErrMissing
	}
	return data, err
}

func (a archive) ListOwn(_ context.Context, prefix string) (listed []s3.Object, _ error) {
	w := a.w
	for _, name := range slices.Sorted(maps.Keys(a.objects)) {
		if key, isUnder := strings.CutPrefix(name, prefix); isUnder && !w.chance(w.faults.ShortListing) {
			listed = append(listed, s3.Object{Key: key})
		}
	}
	w.sleep(w.delay())
	if w.chance(w.faults.StoreFails / 4) {
		return nil, errStore
	}
	return listed, nil
}

func (archive) Generation() int { return 0 }
func (archive) Attempt() int    { return 0 }

// A restoreSource is the archive as a cluster would see it that is restored from the newest backup, with no faults.
type restoreSource struct{ archive }

func (r restoreSource) ReadOwn(_ context.Context, name string) ([]byte, error) {
	if r.objects[name] == nil {
		return nil, s3.ErrMissing
	}
	return r.objects[name], nil
}

func (restoreSource) Generation() int { return 1 }

func (r restoreSource) RestoredFrom(context.Context) (store.Restore, error) {
	return store.Restore{Backup: r.newest}, nil
}
