package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// RequestLife is how long a request may take effect after the date of its signature. Stores refuse
// a signature after 15 minutes, and the rest allows for their clocks.
const RequestLife = 20 * time.Minute

// A leader can be frozen for any length of time between choosing a layer and signing its DELETE, and a salvage
// may bring that layer back meanwhile. So the signature does not bear the present time, but one from before the
// leader's last ownership record. No DELETE then takes effect later than RequestLife after that record (I6).

// signingDates has a time for each bucket. The zero value has times that every store refuses.
type signingDates map[int]time.Time

// presentDates returns the present time for each bucket, or the store's own time if that is earlier.
func (l *Layers) presentDates() signingDates {
	dates := signingDates{}
	for i, bucket := range l.buckets {
		ahead := max(bucket.ClockOffset(), 0)
		if ahead > s3.ClockLimit {
			ahead = 0 // If that were true, the store would refuse the record.
		}
		dates[i] = time.Now().Add(-ahead)
	}
	return dates
}

type signingDatesKey struct{}

// Backdate returns a context in which Delete dates its signatures from before the last ownership
// record that this node has written for a shard. Call it before reading which layers are doomed.
func (l *Layers) Backdate(ctx context.Context, shard ids.Shard) context.Context {
	stored, _ := l.beforeRecords.Load(shard)
	dates, _ := stored.(signingDates)
	return context.WithValue(ctx, signingDatesKey{}, dates)
}

// datedFor returns the context for one bucket's DELETEs.
func datedFor(ctx context.Context, bucket int) context.Context {
	dates, backdated := ctx.Value(signingDatesKey{}).(signingDates)
	if !backdated {
		return ctx
	}
	return s3.WithSigningDate(ctx, dates[bucket])
}

// RemoveDeleteLists deletes the lists in which formats 9 and 10 announced a shard's DELETEs.
func (l *Layers) RemoveDeleteLists(ctx context.Context, shard ids.Shard) error {
	prefix := l.ownKey(fmt.Sprintf("deleted/%d/", shard))
	segments, err := s3.NamesUnder(ctx, l.buckets[0], prefix)
	if err != nil {
		return err
	}
	keys := []string{l.ownKey(fmt.Sprintf("deleting/%d", shard))}
	for _, name := range segments {
		keys = append(keys, prefix+name)
	}
	for some := range slices.Chunk(keys, 1000) {
		if err := clearest(l.buckets[0].Delete(ctx, some)); err != nil {
			return err
		}
	}
	return nil
}
