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

// LastListedChange returns the entry that made a shard's member list, as a cluster of format 10 has stored it in the first bucket.
// Its term may be 0. It returns zero if there is no list, or if the shard has a head, which takes the list's place.
// With neither, the bucket does not know the shard's members.
func (l *Layers) LastListedChange(ctx context.Context, shard ids.Shard) (_ engine.Position, knowsMembers bool, _ error) {
	object, _, err := l.buckets[LogBucket(shard, len(l.buckets))].Read(ctx, l.recordKey(shard))
	if err != nil || RecordIn(object, "").Head != nil {
		return engine.Position{}, true, err
	}
	origin, err := l.origin(ctx)
	if err != nil {
		return engine.Position{}, false, err
	}
	prefix := origin.root() + "members/"
	name := fmt.Sprintf("%s%d.json", prefix, shard)
	text, err := l.ReadOwn(ctx, name)
	if errors.Is(err, s3.ErrMissing) {
		return engine.Position{}, false, l.confirmUnlisted(ctx, prefix, name)
	}
	if err != nil {
		return engine.Position{}, false, err
	}
	var list struct{ Term, Version uint64 }
	if json.Unmarshal(text, &list) != nil {
		return engine.Position{}, false, fmt.Errorf("the member list %s is damaged; put it back, or see `tidemark salvage --help`", l.ownKey(name))
	}
	return engine.Position{Term: list.Term, Index: list.Version}, true, nil
}
