package catalog_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// Two labels that alternate are the worst case for an intersection. Its pages
// must then end early, and still miss nothing.
func TestListingsThatRunOutOfSeeks(t *testing.T) {
	s := newScript(t)
	s.run([]string{"add", "a", "-", "A"})
	var want, got []string
	s.decide(func(tx *catalog.Tx) {
		for i := range 9000 {
			words := []string{"publish", fmt.Sprint("s", i), "A", []string{"even=1", "odd=1"}[i%2]}
			if i%2053 == 0 {
				want = append(want, words[1])
				words = append(words[:3], "even=1", "odd=1")
			}
			if _, err := s.command(tx, words); err != nil {
				t.Fatal(err)
			}
		}
	})
	q := names.Query{Namespace: "n", Labels: labels([]string{"even=1", "odd=1"}), Limit: 10}
	pages := 0
	for ; pages == 0 || q.After != 0; pages++ {
		var found []schema.Snapshot
		found, q.After = names.FindSnapshots(s.order.Committed().View, q)
		for _, snapshot := range found {
			got = append(got, s.snapshotName(snapshot.ID))
		}
	}
	if !slices.Equal(got, want) || pages < 4 {
		t.Errorf("got %v in %d pages, want %v in several", got, pages, want)
	}
}
