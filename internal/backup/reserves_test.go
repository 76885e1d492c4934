package backup

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// A reserving is one shard and its bucket, in which no copy is ever deleted.
type reserving struct {
	*bucket
	api.PeerServiceClient
	t      *testing.T
	shard  Shard
	hidden string // listings leave out the objects that have this in their names
	serial uint64 // of the original

	denies    bool   // it answers "not found" for the notes of backups
	elsewhere string // the last backup that has read the copy's shard, if that is another
	isDown    bool   // the copy's shard does not answer

	lagging  map[ids.Shard]bool // the shards of which a replica lags
	lost     []string           // the snapshots that their shards have given up
	deleted  map[string]string
	unusable []string
}

// reservingBegan is when every object of that bucket was written.
var reservingBegan = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

func newReserving(t *testing.T) *reserving {
	r := &reserving{bucket: &bucket{objects: map[string][]byte{}, onCreate: func() {}}, t: t}
	r.shard = Shard{Arbiter: arbitrate(t, memory.New()), Store: r, PartSize: PartSize, Epoch: t.Context()}
	r.do(func(tx *catalog.Tx) { registry.Found(tx, "secret", 1) })
	return r
}

func (r *reserving) ListOwn(_ context.Context, prefix string) (found []s3.Object, _ error) {
	for name := range r.objects {
		key, isUnder := strings.CutPrefix(name, prefix)
		if isUnder && (r.hidden == "" || !strings.Contains(name, r.hidden)) {
			found = append(found, s3.Object{Key: key, Written: reservingBegan.UnixMilli()})
		}
	}
	return found, nil
}

func (r *reserving) ReadOwn(ctx context.Context, name string) ([]byte, error) {
	if r.denies && strings.HasPrefix(name, begunPrefix) {
		return nil, s3.ErrMissing
	}
	return r.bucket.ReadOwn(ctx, name)
}

func (r *reserving) ConfirmSuccessors(_ context.Context, req *api.ConfirmSuccessorsRequest) (*api.ConfirmSuccessorsResponse, error) {
	if r.isDown {
		return nil, api.Errorf(api.Unavailable, "no reply")
	}
	return &api.ConfirmSuccessorsResponse{LastBackup: r.elsewhere, Lost: r.lost, Unusable: r.unusable, Deleted: r.deleted, ReplicasLag: r.lagging[ids.Shard(req.Shard)]}, nil
}

func (r *reserving) do(f func(*catalog.Tx)) {
	must(r.t, r.shard.Arbiter.Do(r.t.Context(), arbiter.Grant, f))
}

func (r *reserving) backUp(second time.Duration) string {
	id := reservingBegan.Add(second * time.Second).Format(idFormat)
	_, err := r.shard.BackUpShard(r.t.Context(), &api.BackUpShardRequest{Backup: id})
	must(r.t, err)
	return id
}

func (r *reserving) squash() { r.replaceBy(r.publishCopy()) }

func (r *reserving) publishCopy() (copied ids.Snapshot) {
	r.do(func(tx *catalog.Tx) {
		r.serial = tx.NewID()
		tx.PutSnapshot(schema.Snapshot{Head: ids.Layer{Serial: tx.NewID()}}, r.serial)
		copied.Serial = tx.NewID()
	})
	return copied
}

func (r *reserving) replaceBy(copied ids.Snapshot) {
	r.do(func(tx *catalog.Tx) { tx.ReplaceSnapshot(ids.Snapshot{Serial: r.serial}, copied, 0) })
}

// want reviews the reserve, and checks whether it has stayed.
func (r *reserving) want(stays bool, when string) {
	r.t.Helper()
	for range 2 {
		_ = r.shard.review(r.t.Context(), r, r.shard.Arbiter.Committed().Reserves(0, reservesPage)) // a failure must keep it
	}
	_, found := r.shard.Arbiter.Committed().Reserve(r.serial)
	if found != stays {
		r.t.Fatalf("%s, the reserve's presence is %v", when, found)
	}
}

// A short listing never ends a reserve that the newest backup needs (I13).
func TestAShortListingEndsNoReserve(t *testing.T) {
	for _, hidesAll := range []bool{true, false} {
		r := newReserving(t)
		r.backUp(1)
		r.hidden = r.backUp(2)
		if hidesAll {
			r.hidden = prefix
		}
		r.squash()
		r.want(true, "while the listing is short")
		r.hidden = ""
		r.want(true, "once the listing is whole")
		r.backUp(3)
		r.want(false, "after the next backup")
	}
}

// A backup that has the copy may have the original too, with its names. No false answer of the store ends the reserve then.
func TestABackupFromBeforeTheReplacementEndsNoReserve(t *testing.T) {
	for _, deniesAll := range []bool{true, false} {
		r := newReserving(t)
		r.backUp(1)
		copied := r.publishCopy()
		r.hidden = r.backUp(2)
		if deniesAll {
			r.hidden = prefix
			r.denies = true
		}
		r.replaceBy(copied)
		r.want(true, "while the store hides the backup")
		r.hidden = ""
		r.denies = false
		r.want(true, "once the store shows it")
		r.backUp(3)
		r.want(false, "after the next backup")
	}
}

// A backup that has read only the copy's shard so far may yet become the newest, without the copy.
func TestAReserveWaitsForABackupThatHasReadTheCopysShard(t *testing.T) {
	r := newReserving(t)
	r.isDown = true
	r.elsewhere = reservingBegan.Add(2 * time.Second).Format(idFormat)
	r.squash()
	r.want(true, "while the copy's shard is down")
	r.isDown = false
	r.want(true, "while the store lists no backup")
	r.backUp(1)
	r.want(true, "after an older backup")
	r.backUp(3)
	r.want(false, "after a newer backup")
}

// backUpAYearAhead takes a backup while all clocks are wrong, and then puts them right.
func (r *reserving) backUpAYearAhead() {
	r.backUp(365 * 24 * 3600)
	r.shard.Now = func() time.Time { return reservingBegan.Add(time.Hour) }
}

// If all clocks were ahead, and an operator has deleted the backup from that time, later reserves end as usual.
func TestAShardForgetsAMisdatedBackupThatIsDeleted(t *testing.T) {
	r := newReserving(t)
	r.backUpAYearAhead()
	clear(r.objects)
	r.backUp(1)
	r.squash()
	r.want(true, "before the next backup")
	r.backUp(2)
	r.want(false, "after the next backup")
}

// So do the reserves that were waiting for that backup's date.
func TestNoReserveWaitsForAMisdatedBackupThatIsDeleted(t *testing.T) {
	r := newReserving(t)
	r.backUpAYearAhead()
	r.squash()
	r.backUp(1)
	r.want(true, "while the misdated backup is the newest")
	clear(r.objects)
	r.backUp(2)
	r.want(true, "before the next backup")
	r.backUp(3)
	r.want(false, "after the next backup")
}

// Of two backups that overlap, the older may reach a shard last. No false 404 makes the shard forget the newer then.
func TestAFalse404MakesAShardForgetNoBackup(t *testing.T) {
	r := newReserving(t)
	copied := r.publishCopy()
	r.hidden = r.backUp(2)
	r.denies = true
	r.backUp(1)
	r.replaceBy(copied)
	r.want(true, "while the store hides the newer backup")
	r.hidden = ""
	r.want(true, "once the store shows it")
}

// A restored shard knows of the backup that it came from, whatever the store lists.
func TestARestoredShardKnowsItsBackup(t *testing.T) {
	r := newReserving(t)
	r.backUp(1)
	copied := r.publishCopy()
	r.hidden = r.backUp(2)
	rows := memory.New()
	must(t, Load(t.Context(), restoredFrom{r, r.hidden}, 0, rows))
	r.shard.Arbiter = arbitrate(t, rows)
	r.replaceBy(copied)
	r.want(true, "while the store hides the backup")
	r.hidden = ""
	r.want(true, "once the store shows it")
}

// restoredFrom is a bucket as the cluster sees it that was restored from one of its backups.
type restoredFrom struct {
	Store
	backup string
}

func (r restoredFrom) Generation() int { return r.Store.Generation() + 1 }

func (r restoredFrom) RestoredFrom(context.Context) (store.Restore, error) {
	return store.Restore{Backup: r.backup}, nil
}

// Once a restore is undone, a backup of the cluster that was given up has none of the real cluster's copies.
func TestABackupOfAnUndoneRestoreEndsNoReserve(t *testing.T) {
	r := newReserving(t)
	first := r.backUp(1)
	r.squash()
	r.want(true, "before the restore")
	r.shard.Store = restoredFrom{r, first}
	r.backUp(2) // like the restored cluster's, it has higher serials than the copy
	r.shard.Store = r
	r.want(true, "once the restore is undone")
	r.backUp(3)
	r.want(false, "after the next backup")
}

// anotherAttempt is a bucket as another cluster of the same generation sees it.
type anotherAttempt struct{ Store }

func (a anotherAttempt) Attempt() int { return a.Store.Attempt() + 1 }

// The restore that follows one that was undone has the same generation.
func TestABackupOfAnotherAttemptEndsNoReserve(t *testing.T) {
	r := newReserving(t)
	r.backUp(1)
	r.squash()
	r.want(true, "before the next backup")
	r.backUp(2)
	r.shard.Store = anotherAttempt{r}
	r.want(true, "in the next attempt")
	r.backUp(3)
	r.want(false, "after its own backup")
}

// An earlier version could date a backup far in the future. The next backup still ends a reserve.
func TestAMisdatedBackupKeepsNoReserveForEver(t *testing.T) {
	r := newReserving(t)
	manifest, err := json.Marshal(Manifest{Shards: 1})
	must(t, err)
	r.objects[donePrefix+"20990101T000000.000Z"] = compress(manifest)
	r.squash()
	r.want(true, "before the next backup")
	r.backUp(1)
	r.want(false, "after the next backup")
}

// A replica that lacks the deletion still needs the original's layers, and one that lacks the move of a name needs to learn of the copy.
func TestAReserveWaitsForTheReplicasOfTheOriginalTheCopyAndTheNames(t *testing.T) {
	for shard := range ids.Shard(3) {
		r := newReserving(t)
		r.squash()
		page := r.shard.Arbiter.Committed().Reserves(0, reservesPage)
		page[0].Original.ID.Shard = 1
		page[0].Copy.Shard = 2
		for _, lags := range []bool{true, false} {
			r.lagging = map[ids.Shard]bool{shard: lags}
			must(t, r.shard.review(t.Context(), r, page))
			if _, stays := r.shard.Arbiter.Committed().Reserve(r.serial); stays != lags {
				t.Fatalf("with a lag of %v on shard %d, the reserve's presence is %v", lags, shard, stays)
			}
		}
	}
}

// A copy that was given up with a lost layer has not been deleted by anybody.
func TestALostCopyEndsNoReserveWithoutBringingTheOriginalBack(t *testing.T) {
	r := newReserving(t)
	r.backUp(1)
	head := ids.Layer{}
	var copied, copiedAgain ids.Snapshot
	r.do(func(tx *catalog.Tx) {
		head.Serial = tx.NewID()
		tx.PutLayer(schema.Layer{ID: head, State: schema.Sealed})
		r.serial = tx.NewID()
		tx.PutSnapshot(schema.Snapshot{Head: head}, r.serial)
		copied.Serial = tx.NewID()
		copiedAgain.Serial = tx.NewID()
	})
	r.replaceBy(copied)
	r.do(func(tx *catalog.Tx) { tx.ExtendReserve(r.serial, "", copiedAgain) })
	r.lost = []string{copiedAgain.String()}
	r.lagging = map[ids.Shard]bool{0: true}
	r.want(true, "after the loss of the copy's copy")
	r.lost = nil
	r.lagging = nil
	r.deleted = map[string]string{copiedAgain.String(): ""}
	r.want(true, "once the tombstone that told of that loss has gone")
	r.lost = []string{copied.String()}
	r.want(false, "after the loss of the copy")
	if _, gone := r.shard.Arbiter.Committed().Snapshot(ids.Snapshot{Serial: r.serial}); gone != nil {
		t.Fatalf("reading the original gave %v", gone)
	}
}

// Of two squashes, one has moved the name, and the other has replaced the original. The newest backup has the name on the original.
func TestAReserveOutlastsItsCopyIfANameHasMovedToAnother(t *testing.T) {
	for _, twoSquashes := range []bool{true, false} {
		r := newReserving(t)
		copied := r.publishCopy()
		named := copied
		r.do(func(tx *catalog.Tx) {
			if twoSquashes {
				named.Serial = tx.NewID()
			}
			names.NoteCopy(tx, ids.Snapshot{Serial: r.serial}, named)
		})
		r.backUp(1)
		r.replaceBy(copied)
		r.deleted = map[string]string{copied.String(): ""}
		r.want(twoSquashes, "once the copy is deleted")
		r.backUp(2)
		r.want(false, "after a newer backup")
	}
}

// A copy that cannot be restored may yet be given up, and the original is then all there is.
func TestAReserveWaitsForACopyThatCannotBeRestored(t *testing.T) {
	r := newReserving(t)
	copied := r.publishCopy()
	r.replaceBy(copied)
	r.unusable = []string{copied.String()}
	r.want(true, "while the copy has a missing layer")
	r.unusable = nil
	r.want(false, "once that is back")
}

// A reserve's shard may be down until the tombstone of a lost copy of its copy has gone. It then hears of neither a loss nor a deletion.
func TestAReserveOutlastsACopyOfWhichNothingIsKnown(t *testing.T) {
	r := newReserving(t)
	r.backUp(1)
	copied := r.publishCopy()
	r.replaceBy(copied)
	var copiedAgain ids.Snapshot
	r.do(func(tx *catalog.Tx) { copiedAgain.Serial = tx.NewID() })
	r.deleted = map[string]string{copied.String(): copiedAgain.String()}
	r.want(true, "after the second squash")
	r.deleted = nil
	r.want(true, "once nothing is known of the second copy")
	r.backUp(2)
	r.want(false, "after the next backup")
}

// An earlier version's backup is known only from the listing. A reserve that it needs must outlast a short one (I13).
func TestAShortListingEndsNoReserveOfAnEarlierVersionsBackup(t *testing.T) {
	bug := knownbug.Open(t, "unlisted-earlier-backup")
	for hidden, report := range map[string]func(string, ...any){"": t.Errorf, prefix: bug.Errorf} {
		r := newReserving(t)
		manifest, err := json.Marshal(Manifest{Shards: 1})
		must(t, err)
		r.objects[donePrefix+reservingBegan.Format(idFormat)] = compress(manifest)
		r.hidden = hidden
		r.squash()
		must(t, r.shard.review(t.Context(), r, r.shard.Arbiter.Committed().Reserves(0, reservesPage)))
		if _, stays := r.shard.Arbiter.Committed().Reserve(r.serial); !stays {
			report("the reserve has ended, although the only backup needs the original")
		}
	}
}
