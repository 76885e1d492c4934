package store

import "testing"

func TestNoGroupsNumberIsReservedTwice(t *testing.T) {
	bucket := newMemoryBucket()
	cluster := found(t, bucket)
	layers := checkedLayers(t, cluster, bucket)
	for _, step := range []struct{ lowest, want uint64 }{{2, 2}, {2, 3}, {9, 9}, {4, 10}} {
		if got, err := layers.ReserveGroup(t.Context(), 1, step.lowest); got != step.want || err != nil {
			t.Fatalf("from %d on it gave %d, %v, want %d", step.lowest, got, err, step.want)
		}
	}
	if got, err := layers.LatestGroup(t.Context(), 0); got != 0 || err != nil {
		t.Errorf("another shard has the count %d, %v", got, err)
	}
	layers.guards[0].Bucket = readDenier{bucket}
	if got, err := layers.ReserveGroup(t.Context(), 1, 2); err == nil {
		t.Errorf("after a false 404 it gave %d again", got)
	}
}
