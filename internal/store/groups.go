package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A groupCount is the object that has the highest number that any claim has taken for a shard's group (G3).
// It is apart from the head, so that no number is used again if the head is lost, or an earlier one is put back.
type groupCount struct {
	key     string
	version string // "" if there is no object
	latest  uint64
}

func (l *Layers) readGroupCount(ctx context.Context, shard ids.Shard) (count groupCount, _ error) {
	origin, err := l.origin(ctx)
	if err != nil {
		return count, err
	}
	count.key = l.ownKey(fmt.Sprintf("%sgroups/%d", origin.root(), shard))
	text, version, err := l.guards[0].Read(ctx, count.key)
	if errors.Is(err, s3.ErrMissing) {
		return count, nil
	}
	count.version = version
	_, _ = fmt.Sscan(string(text), &count.latest) // A damaged count is replaced, since the head has the number too.
	return count, err
}

// LatestGroup returns the last number that ReserveGroup has taken for a shard, or 0.
func (l *Layers) LatestGroup(ctx context.Context, shard ids.Shard) (uint64, error) {
	count, err := l.readGroupCount(ctx, shard)
	return count.latest, err
}

// ReserveGroup takes a number for a shard's next group, from lowest on. It fails if another call overtakes it.
func (l *Layers) ReserveGroup(ctx context.Context, shard ids.Shard, lowest uint64) (uint64, error) {
	count, err := l.readGroupCount(ctx, shard)
	if err != nil {
		return 0, err
	}
	group := max(count.latest+1, lowest)
	text := fmt.Appendln(nil, group, rand.Text()) // No rival writes the same bytes.
	if count.version == "" {
		return group, l.buckets[0].Create(ctx, count.key, text)
	}
	_, err = l.buckets[0].Replace(ctx, count.key, text, count.version)
	return group, err
}
