package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const testID = "20270101T000000.000Z"

// A bucket is that of a repository which was restored once. It calls onCreate for each object.
type bucket struct {
	Store
	objects  map[string][]byte
	onCreate func()
}

func (b *bucket) CreateOwn(_ context.Context, name string, data []byte) error {
	b.objects[name] = data
	if !strings.HasPrefix(name, begunPrefix) { // that note comes before the backup has read anything
		b.onCreate()
	}
	return nil
}

func (b *bucket) ReadOwn(_ context.Context, name string) ([]byte, error) {
	if data, found := b.objects[name]; found {
		return data, nil
	}
	return nil, s3.ErrMissing
}

func (*bucket) Generation() int { return 1 }
func (*bucket) Attempt() int    { return 0 }

// The operator saw a record of shard 1, which the backup lacks, and none of shard 2.
func (*bucket) RestoredFrom(context.Context) (store.Restore, error) {
	return store.Restore{Backup: testID, Records: [][]string{{"of shard 0"}, {"of shard 1"}}}, nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func arbitrate(t *testing.T, rows engine.Shard) *arbiter.Loop {
	order, err := arbiter.Begin(t.Context(), rows, arbiter.Settings{Clock: &clock.System{}, TokenWindow: time.Hour})
	must(t, err)
	loop := arbiter.NewLoop(order)
	go loop.Run(t.Context())
	must(t, loop.Do(t.Context(), arbiter.Grant, catalogtest.Own))
	return loop
}

func contents(t *testing.T, rows engine.Shard) (all map[string]string, state schema.State) {
	all = map[string]string{}
	view := catalog.NewCommitted(0, rows)
	_, state = recovery.Export(view, func(key, value []byte) error {
		all[string(key)] = string(value)
		return nil
	})
	must(t, view.Err())
	return all, state
}

// backUpHosts backs up a shard in many parts, while it changes, and returns what it had before.
func backUpHosts(t *testing.T) (*bucket, map[string]string) {
	rows := memory.New()
	hosts := 0
	loop := arbitrate(t, rows)
	register := func() {
		hosts++
		must(t, loop.Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) {
			registry.Found(tx, "secret", 1)
			_, _ = registry.Register(tx, fmt.Sprint(hosts), "boot")
		}))
	}
	for range 200 {
		register()
	}
	before, _ := contents(t, rows)
	b := &bucket{objects: map[string][]byte{}, onCreate: register}
	shard := Shard{Arbiter: loop, Store: b, PartSize: 500, Epoch: t.Context()}
	_, err := shard.BackUpShard(t.Context(), &api.BackUpShardRequest{Backup: testID})
	must(t, err)
	if len(b.objects) < 10 {
		t.Fatalf("the backup has only %d objects", len(b.objects))
	}
	return b, before
}

// A failing shard takes one commit, and says that it failed.
type failing struct{ engine.Shard }

func (f failing) Commit(guard engine.Guard, batch *engine.Batch) func() error {
	err := f.Shard.Commit(guard, batch)()
	return func() error { return errors.Join(err, errors.New("the reply was lost")) }
}

func TestALoadGoesOnAfterEachFailure(t *testing.T) {
	b, want := backUpHosts(t)
	rows := memory.New()
	tries := 0
	for ; Load(t.Context(), b, 0, failing{rows}) != nil; tries++ {
		if tries > len(b.objects) {
			t.Fatal("the load starts over each time")
		}
	}
	got, state := contents(t, rows)
	if !maps.Equal(got, want) || tries < 10 {
		t.Errorf("%d tries loaded %d rows, and the shard had %d when the backup began", tries, len(got), len(want))
	}
	if state.Paused == "" || !state.Recovery.Recovering() || state.Secret == "secret" {
		t.Errorf("the state is %+v", state)
	}
	must(t, arbitrate(t, rows).Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) {
		recovery.NoteColdStart(tx, 1, 0)
		if tx.State.Serving() == nil {
			t.Error("it may grant before it has read its records")
		}
	}))
}

func TestEachForcedStartPausesOnceEvenAfterARestore(t *testing.T) {
	enter := func(loop *arbiter.Loop, era uint64, want bool) {
		t.Helper()
		var paused string
		must(t, loop.Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) {
			recovery.Resume(tx)
			recovery.Pause(tx, "by an operator")
			recovery.EnterEra(tx, era)
			paused = tx.State.Paused
			catalogtest.Own(tx)
			recovery.FinishScan(tx) // a recovering shard is not backed up
			recovery.FinishRepair(tx, tx.State.Recovery.Version)
		}))
		if strings.Contains(paused, "forced") != want {
			t.Errorf("in era %d, the pause is %q", era, paused)
		}
	}
	loop := arbitrate(t, memory.New())
	enter(loop, 0, false)
	enter(loop, 1, true)
	enter(loop, 1, false)
	enter(loop, 2, true)

	b := &bucket{objects: map[string][]byte{}, onCreate: func() {}}
	restored := memory.New()
	shard := Shard{Arbiter: loop, Store: b, PartSize: 500, Epoch: t.Context()}
	_, err := shard.BackUpShard(t.Context(), &api.BackUpShardRequest{Backup: testID})
	must(t, errors.Join(err, Load(t.Context(), b, 0, restored)))
	enter(arbitrate(t, restored), 1, true)
}

func TestDamageToAnyObjectIsNoticed(t *testing.T) {
	b, _ := backUpHosts(t)
	delete(b.objects, begunPrefix+testID) // a restore needs neither note
	delete(b.objects, anyBegun)
	for name, data := range b.objects {
		data[len(data)/2]++
		_, err := Verify(t.Context(), b, testID)
		if rows := memory.New(); err == nil || Load(t.Context(), b, 0, rows) == nil || schema.NewView(0, rows).HasState() {
			t.Errorf("damage to %s goes unnoticed", name)
		}
		data[len(data)/2]--
	}
	_, err := Verify(t.Context(), b, testID)
	must(t, err)
}

func TestAShardYoungerThanTheBackupIsPausedIfItHasServed(t *testing.T) {
	b, _ := backUpHosts(t)
	for shard, paused := range map[ids.Shard]bool{1: true, 2: false} {
		rows := memory.New()
		must(t, Load(t.Context(), b, shard, rows))
		if _, state := contents(t, rows); strings.Contains(state.Paused, "restored") != paused || state.Ready {
			t.Errorf("shard %d has the state %+v", shard, state)
		}
	}
}

func TestABackupOfAnotherFormatIsRefused(t *testing.T) {
	b, _ := backUpHosts(t)
	m, err := ReadManifest(t.Context(), b, testID, 0)
	must(t, errors.Join(err, recovery.ImportState(&engine.Batch{}, m.State, 1, 0, nil)))
	for _, format := range []byte{4, 5, 7, 100} {
		m.State[0] = format // it comes first
		if err := recovery.ImportState(&engine.Batch{}, m.State, 1, 0, nil); !errors.Is(err, schema.ErrFormat) {
			t.Errorf("format %d gave %v", format, err)
		}
	}
}

// A backup has all that was confirmed before the time in its ID, also if its caller's clock is ahead.
func TestABackupDoesNotBeginBeforeItsTime(t *testing.T) {
	loop := arbitrate(t, memory.New())
	must(t, loop.Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) { registry.Found(tx, "secret", 1) }))
	id := time.Now().Add(300 * time.Millisecond).UTC().Format(idFormat)
	b := &bucket{objects: map[string][]byte{}}
	b.onCreate = func() {
		if time.Now().Before(began(id)) {
			t.Error("it began before the time in its ID")
		}
	}
	shard := Shard{Arbiter: loop, Store: b, PartSize: 500, Epoch: t.Context()}
	_, err := shard.BackUpShard(t.Context(), &api.BackUpShardRequest{Backup: id})
	must(t, err)

	shard.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	_, err = shard.BackUpShard(t.Context(), &api.BackUpShardRequest{Backup: time.Now().UTC().Format(idFormat)})
	if api.ReasonOf(err) != api.InvalidArgument {
		t.Fatalf("an ID that is an hour ahead of the store's clock got %v", err)
	}

	// If only this node's clock is slow, the others outvote it.
	id = time.Now().UTC().Format(idFormat)
	shard.ConfirmedTime = func(context.Context) time.Time { return time.Now() }
	_, err = shard.BackUpShard(t.Context(), &api.BackUpShardRequest{Backup: id})
	must(t, err)
}

// A node backs up the shards that it leads in these goroutines, so a panic there must not end it.
func TestAPanicFailsOnlyItsBackup(t *testing.T) {
	err := onOtherShards(t.Context(), 2, func(context.Context, uint32) error { panic("a bug") })
	if err == nil {
		t.Error("the backup has succeeded")
	}
}
