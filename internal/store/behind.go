package store

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/ids"
)

// LogIsBehind returns an error if some bucket has a later record of a shard than its head has. A record reaches the
// head first, so the log then lacks writes that may have been confirmed.
func LogIsBehind(shard ids.Shard, records []Record) error {
	own := LogBucket(shard, len(records))
	inHead, unusable := recovery.ParseRecord(string(records[own].Data))
	if unusable != nil || records[own].Head == nil {
		return nil // The log's readers report that.
	}
	for i, stored := range records {
		other, _ := recovery.ParseRecord(string(stored.Data)) // A damaged record is zero, and proves nothing.
		if other.Generation == inHead.Generation && other.Number > inHead.Number {
			return fmt.Errorf("store %d has a later ownership record than the log, so store %d is a copy or has been rolled back", i+1, own+1)
		}
	}
	return nil
}

// CheckNotBehind is LogIsBehind for the records as they are now, while nobody writes them.
func (l *Layers) CheckNotBehind(ctx context.Context, shard ids.Shard) error {
	if len(l.buckets) == 1 {
		return nil
	}
	records, err := l.ReadRecords(ctx, shard)
	if err != nil {
		return err
	}
	if err := LogIsBehind(shard, records); err != nil {
		return fmt.Errorf("%w; give the nodes the right bucket, or see `tidemark salvage --help`", err)
	}
	return nil
}
