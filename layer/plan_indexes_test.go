package layer

import (
	"errors"
	"fmt"
	"runtime"
	"testing"
)

func TestOnlyIndexesThatAMergeShrinksAreMerged(t *testing.T) {
	const files, layers = 20, 9
	pool := NewIndexPool(1 << 20)
	var same, distinct stack
	for turn := range layers {
		var rewritten, added []Input
		for i := range files {
			rewritten = append(rewritten, Input{Name: fmt.Sprint(i), Size: int64(turn), Whole: true})
			added = append(added, Input{Name: fmt.Sprint(turn, "-", i), Whole: true})
		}
		same.push(t, rewritten...)
		distinct.push(t, added...)
	}
	if from, ok := PlanIndexMerge(distinct.open(t), pool); ok {
		t.Errorf("a merge from layer %d would free nothing", from)
	}
	if _, ok := PlanIndexMerge(same.open(t), NewIndexPool(2<<20)); ok {
		t.Error("a chain that takes less than half of the pool is merged")
	}
	from, ok := PlanIndexMerge(same.open(t), pool)
	if !ok || from == 0 {
		t.Fatalf("the plan is %d, %v", from, ok)
	}
	merged, _ := same.merged(t, from)
	if before, after := same.open(t).PoolCost(), merged.open(t).PoolCost(); after > before*2/3 {
		t.Errorf("the indexes went from %d bytes to %d", before, after)
	}
}

func TestAChainThatIsAloneMayTakeThePoolsCeiling(t *testing.T) {
	o := OpenOptions{Pool: NewIndexPool(2 << 20)}
	large, other, tooLarge := &stack{}, &stack{}, &stack{}
	large.scattered(100_000) // 2.5 MiB
	other.scattered(10_000)
	tooLarge.scattered(200_000)
	if _, err := OpenWith(t.Context(), tooLarge, o); !errors.Is(err, ErrIndexTooLarge) {
		t.Errorf("above the ceiling, got the error %v", err)
	}
	neighbour := must(OpenWith(t.Context(), other, o))
	if _, err := OpenWith(t.Context(), large, o); !errors.Is(err, ErrIndexTooLarge) {
		t.Errorf("beside another chain, got the error %v", err)
	}
	runtime.KeepAlive(neighbour)
	if _, err := OpenWith(t.Context(), large, o); err != nil {
		t.Errorf("alone, got the error %v", err)
	}
}
