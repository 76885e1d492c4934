package salvage

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A Point is a time to which a salvage can go back.
type Point struct {
	At   time.Time
	What string
}

// Points lists them, oldest first. It goes by listings, so it needs no key and notices no damage.
func Points(ctx context.Context, layers *store.Layers) (points []Point, _ error) {
	backups, err := backup.List(ctx, layers)
	if err != nil {
		return nil, err
	}
	for _, id := range backups {
		at, _ := backup.ParseID(id)
		points = append(points, Point{at, "a backup by an earlier version"})
	}
	reach, err := reachOfLogs(ctx, layers)
	if err != nil || reach.IsZero() {
		return points, err
	}
	points = append(points, Point{reach, "the start of the logs; any later time will do too"})
	salvages, err := layers.Salvages(ctx)
	for _, s := range salvages {
		if s.At.After(reach) {
			points = append(points, Point{s.At, "just before a salvage"})
		}
	}
	slices.SortStableFunc(points, func(a, b Point) int { return a.At.Compare(b.At) })
	return points, err
}

// reachOfLogs returns a time by which every shard had a base that is still there, or zero.
func reachOfLogs(ctx context.Context, layers *store.Layers) (time.Time, error) {
	const precision = time.Second // of a listing's times
	shards, err := layers.CountLogs(ctx, 1)
	if err != nil {
		return time.Time{}, err
	}
	var latest int64
	for id := range ids.Shard(shards) {
		found := false
		err := logOf(layers, nil, id).each(ctx, "", func(object s3.Object) bool {
			found = bucketlog.IsBase(object.Key)
			if found {
				latest = max(latest, object.Written)
			}
			return !found
		})
		if err != nil || !found {
			return time.Time{}, err
		}
	}
	return time.UnixMilli(latest).Add(precision), nil
}
