package beacon

import (
	"testing"
	"time"
)

func TestOnlyAChairThatKeepsLaggingBehindTheOthersIsReplaced(t *testing.T) {
	const usual = 70 * time.Millisecond
	for name, c := range map[string]struct {
		took, quickest func(batch int) time.Duration
		want           string
	}{
		"it is three times slower": {func(int) time.Duration { return 3 * usual }, func(int) time.Duration { return usual }, "b"},
		"all are slow":             {func(int) time.Duration { return 6 * usual }, func(int) time.Duration { return 5 * usual }, "c"},
		"it misses some rounds":    {func(i int) time.Duration { return usual * time.Duration(1+i%3/2) }, func(int) time.Duration { return usual }, "c"},
		"the store is near":        {func(int) time.Duration { return usual / 2 }, func(int) time.Duration { return usual / 10 }, "c"},
	} {
		var chairs Chairs
		for i := range 10 * mostLags {
			chairs.Note("x", c.quickest(i))
			chairs.Note("c", c.took(i))
		}
		if got := chairs.Choose([]string{"a", "b", "c"}, func(string) Burden { return Free }, 3, 1)[0]; got != c.want {
			t.Errorf("if %s, the chair is %s", name, got)
		}
	}
}
