package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// LastListedChange returns the entry that made a shard's member list, as a cluster of format 9 or 10 has stored it in the first bucket.
// Its term may be 0. It returns zero if there is no list, or if the shard has a head, which takes the list's place.
func (l *Layers) LastListedChange(ctx context.Context, shard ids.Shard) (engine.Position, error) {
	object, _, err := l.buckets[LogBucket(shard, len(l.buckets))].Read(ctx, l.recordKey(shard))
	if err != nil || RecordIn(object, "").Head != nil {
		return engine.Position{}, err
	}
	origin, err := l.origin(ctx)
	if err != nil {
		return engine.Position{}, err
	}
	prefix := origin.root() + "members/"
	name := fmt.Sprintf("%s%d.json", prefix, shard)
	text, err := l.ReadOwn(ctx, name)
	if errors.Is(err, s3.ErrMissing) {
		return engine.Position{}, l.confirmUnlisted(ctx, prefix, name)
	}
	if err != nil {
		return engine.Position{}, err
	}
	var list struct{ Term, Version uint64 }
	if json.Unmarshal(text, &list) != nil {
		return engine.Position{}, fmt.Errorf("the member list %s is damaged; put it back, or make sure that no node has an old disk, and delete it", l.ownKey(name))
	}
	return engine.Position{Term: list.Term, Index: list.Version}, nil
}
