package shipper

import "testing"

func TestTheBacklogCountsEachEntryOnceUntilItIsShipped(t *testing.T) {
	const limit = 2000
	w := newWorld(t)
	l := w.elect()
	for range 2 {
		l.run(1, 1)
		l.commit(5)
		for range 100 {
			if l.UnshippedReaches(limit) {
				t.Fatal("five small entries reach the limit")
			}
		}
		l.commit(100)
		if !l.UnshippedReaches(limit) {
			t.Fatal("a hundred more do not reach it")
		}
	}
}
