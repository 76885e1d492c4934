package store

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// RequestLife is how long a request may take effect after the date of its signature. Stores refuse
// a signature after 15 minutes, and the rest allows for their clocks.
const RequestLife = 20 * time.Minute

// A DeleteList names the layers of a shard for which some history may still send a DELETE (I6).
type DeleteList struct {
	Serials []uint64 // in rising order
	// Segments name the objects that have the rest of the list. Each has only layers that were deleted
	// before it was written, and so it expires RequestLife later.
	Segments []string
	// Version is that of the object which was read, or empty if the bucket said that there is none.
	Version string
}

// deleteListKey has no generation, so a restored cluster finds the list of the one that it replaces.
func (l *Layers) deleteListKey(shard ids.Shard) string {
	return l.ownKey(fmt.Sprintf("deleting/%d", shard))
}

func (l *Layers) segmentPrefix(shard ids.Shard) string {
	return l.ownKey(fmt.Sprintf("deleted/%d/", shard))
}

// ReadDeleteList returns a shard's list, without the segments that have expired. Of one that is
// damaged, it returns what can be read.
func (l *Layers) ReadDeleteList(ctx context.Context, shard ids.Shard) (DeleteList, error) {
	data, version, err := l.buckets[0].Read(ctx, l.deleteListKey(shard))
	if errors.Is(err, s3.ErrMissing) {
		return DeleteList{}, nil
	}
	serials, rest := decodeSerials(data)
	list := DeleteList{Serials: serials, Version: version}
	for _, name := range strings.Fields(string(rest)) {
		if age, valid := l.segmentAge(name); valid && age <= RequestLife {
			list.Segments = append(list.Segments, name)
		}
	}
	return list, err
}

// WriteDeleteList replaces a shard's list, on condition that it still has the list's version.
func (l *Layers) WriteDeleteList(ctx context.Context, shard ids.Shard, list DeleteList) error {
	// The random text keeps two writes from having the same version.
	data := append(encodeSerials(list.Serials), rand.Text()...)
	for _, name := range list.Segments {
		data = append(data, " "+name...)
	}
	if list.Version == "" {
		return l.buckets[0].Create(ctx, l.deleteListKey(shard), data)
	}
	_, err := l.buckets[0].Replace(ctx, l.deleteListKey(shard), data, list.Version)
	return err
}

// WriteSegment stores the serials of deleted layers, which must be in rising order, and returns a
// name for DeleteList.Segments. The name begins with the time, by whichever clock is ahead.
func (l *Layers) WriteSegment(ctx context.Context, shard ids.Shard, serials []uint64) (name string, _ error) {
	now := time.Now().Add(max(-l.ClockOffset(), 0))
	name = fmt.Sprintf("%d-%s", now.Unix(), rand.Text())
	return name, l.buckets[0].Create(ctx, l.segmentPrefix(shard)+name, encodeSerials(serials))
}

// ReadSegment returns the serials of a segment. If the store denies it, that is an error (I13).
func (l *Layers) ReadSegment(ctx context.Context, shard ids.Shard, name string) ([]uint64, error) {
	data, _, err := l.buckets[0].Read(ctx, l.segmentPrefix(shard)+name)
	serials, _ := decodeSerials(data)
	return serials, err
}

// RemoveOldSegments deletes some of a shard's segments that have long expired, whether or not a list ever named them.
func (l *Layers) RemoveOldSegments(ctx context.Context, shard ids.Shard) error {
	objects, _, err := l.buckets[0].List(ctx, l.segmentPrefix(shard), "")
	var old []string
	for _, o := range objects {
		// The margin is for a reader whose clock is slow.
		if age, valid := l.segmentAge(path.Base(o.Key)); valid && age > 2*RequestLife {
			old = append(old, o.Key)
		}
	}
	if len(old) == 0 {
		return err
	}
	return clearest(l.buckets[0].Delete(ctx, old))
}

// segmentAge returns how long ago a segment was written, at least.
func (l *Layers) segmentAge(name string) (age time.Duration, valid bool) {
	stamp, _, found := strings.Cut(name, "-")
	seconds, err := strconv.ParseInt(stamp, 10, 64)
	return l.EarliestTime().Sub(time.Unix(seconds, 0)), found && err == nil
}

// encodeSerials writes the gaps between serials that are in rising order, and then a zero.
func encodeSerials(serials []uint64) (data []byte) {
	var previous uint64
	for _, serial := range serials {
		data = binary.AppendUvarint(data, serial-previous)
		previous = serial
	}
	return append(data, 0)
}

func decodeSerials(data []byte) (serials []uint64, rest []byte) {
	var serial uint64
	for {
		gap, size := binary.Uvarint(data)
		if size <= 0 {
			return serials, nil
		}
		data = data[size:]
		if gap == 0 {
			return serials, data
		}
		serial += gap
		serials = append(serials, serial)
	}
}

// A leader can be frozen for any length of time between choosing a layer and signing its DELETE.
// Its successor may have deleted that layer meanwhile, and have taken it off the list. So the
// signature does not bear the present time, but one from before the leader's last ownership record.
// A layer that is condemned after that stays on the list for longer than the store accepts the signature.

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

// SinceLastRecord returns how long ago a shard's ownership record was written, by the first store's clock.
func (l *Layers) SinceLastRecord(ctx context.Context, shard ids.Shard) (time.Duration, error) {
	head, err := l.buckets[0].Head(ctx, l.recordKey(shard))
	return time.Since(time.UnixMilli(head.Written)) - l.ClockOffset(), err
}
