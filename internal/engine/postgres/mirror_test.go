package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
)

// A mirroredShard returns from Begin only when its reads come from the mirror.
type mirroredShard struct{ *shard }

func (s mirroredShard) Begin(ctx context.Context) (uint64, error) {
	epoch, err := s.shard.Begin(ctx)
	for deadline := time.Now().Add(time.Minute); err == nil && s.inMemory.Load() == nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			err = errors.New("the mirror was not loaded")
		}
	}
	return epoch, err
}

func TestAMirrorHasTheCommitsOfItsLoadAndGoesWhenItIsTooLarge(t *testing.T) {
	const rows = 20 * largestPage
	d := startDatabase(t)
	o := d.options("a", 1)
	o.Config.RowsMiB = 4
	s := d.shard(o, 0)
	key := func(i uint64) []byte { return fmt.Appendf(nil, "k%07d", i) }
	var fill engine.Batch
	for i := range uint64(rows) {
		fill.Add(engine.Put, key(i), nil)
	}
	d.check(s.Commit(d.begin(s), &fill)())

	guard := d.begin(s)
	replaceFirst := func(value string) {
		t.Helper()
		var batch engine.Batch
		batch.Add(engine.Delete, key(guard.Seq), nil)
		batch.Add(engine.Put, key(guard.Seq+rows), []byte(value))
		d.check(s.Commit(guard, &batch)())
		guard.Seq++
	}
	wantRows := func() {
		t.Helper()
		next := guard.Seq
		d.check(s.Scan([]byte("k"), []byte("l"), func(got, _ []byte) bool {
			if string(got) != string(key(next)) {
				return false
			}
			next++
			return true
		}))
		if next != guard.Seq+rows {
			t.Fatalf("after %d commits, the rows are right only up to %d", guard.Seq, next)
		}
	}
	for deadline := time.Now().Add(time.Minute); s.inMemory.Load() == nil; replaceFirst("") {
		if time.Now().After(deadline) {
			t.Fatal("the mirror was not loaded")
		}
	}
	wantRows()
	replaceFirst(strings.Repeat("v", 4<<20))
	if s.inMemory.Load() != nil || s.mirrored.Load() != 0 {
		t.Errorf("a mirror of %d bytes is kept", s.mirrored.Load())
	}
	replaceFirst("")
	wantRows()
}
