package retention

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestAWriterIsFollowedAcrossLabelsIfTheFamiliesDoNotFitInMemory(t *testing.T) {
	const machines, bystanders, now = 20, 1000, 10_000
	shard := &crowdedShard{}
	save := func(writer string, date int64, label string) {
		shard.snapshots = append(shard.snapshots, &api.Snapshot{
			Id: ids.Snapshot{Serial: uint64(len(shard.snapshots) + 1)}.String(), CreatedUnixMs: date,
			Labels: map[string]string{"job": label}, Writer: writer, Marks: []*api.Mark{{Writer: writer, Step: date}},
		})
	}
	for i := range machines {
		save(fmt.Sprint("vm-", i), 1, fmt.Sprint("boot-", i))
		save(fmt.Sprint("twin-", i), now-2, fmt.Sprint("boot-", i))
		save(fmt.Sprint("vm-", i), now-1, fmt.Sprint("work-", i))
	}
	for i := range bystanders {
		save(fmt.Sprint("other-", i), int64(2+i), fmt.Sprint("other-", i))
	}
	for name, test := range map[string]struct {
		rule *api.RetentionRule
		due  int
	}{
		"a branch that has just grown is not abandoned": {&api.RetentionRule{KeepLast: 2, AbandonedAfterMs: 100}, 0},
		"a later step displaces an earlier one":         {&api.RetentionRule{KeepLast: 1}, machines},
	} {
		for _, memory := range []int{DefaultSizes.Memory, 600_000} {
			var found findings
			l := &listing{cluster: shard, sizes: Sizes{Batch: 16, Memory: memory}, rule: test.rule, now: now}
			must(0, l.run(t.Context(), wholeShards([]uint32{0}), &found))
			if len(found.due) != test.due || l.incomplete {
				t.Errorf("%s: with %d bytes, %d snapshots are due, want %d; incomplete: %v", name, memory, len(found.due), test.due, l.incomplete)
			}
		}
	}
}
