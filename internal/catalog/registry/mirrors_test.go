package registry

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/engine/tables"
)

func TestAMirrorPutsDeletionOffForHalfAnHourAtMost(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	tx := catalog.NewTx(tables.NewOverlay(memory.New()), &schema.State{}, schema.Env{Now: now.UnixMilli()})
	keep := func(name string, counter uint64, age time.Duration) {
		t.Helper()
		if err := KeepForMirror(tx, name, counter, now.Add(-age).UnixMilli()); err != nil {
			t.Fatal(err)
		}
	}
	want := func(after time.Duration, place uint64) {
		t.Helper()
		if got := tx.KeptForMirrors(now.Add(after)); got != place {
			t.Errorf("after %v, deletion stops at place %d, want %d", after, got, place)
		}
	}
	keep("behind", 10, 20*time.Minute)
	keep("ahead", 20, -24*time.Hour)
	want(9*time.Minute, 10)
	want(10*time.Minute, 20)
	want(30*time.Minute, math.MaxUint64)
	want(-time.Hour, math.MaxUint64) // The clock that set the times was wrong.
	ForgetMirror(tx, "behind")
	want(0, 20)

	for i := range schema.MaxMirrors - 1 {
		keep(fmt.Sprint(i), 30, 0)
	}
	if err := NoteMirror(tx, "one more", 0, ""); !errors.Is(err, ErrTooManyMirrors) {
		t.Errorf("one more mirror got %v", err)
	}
	keep("ahead", 40, 0)
	want(0, 30)
}
