package store

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// An origin tells a cluster from the others that have had the repository. The generation alone
// does not, because the number of a restore that was undone is used again.
type origin struct {
	generation int
	restore    []byte // as it is stored; nil for the first cluster
}

func (l *Layers) origin(ctx context.Context) (origin, error) {
	if l.generation == 0 {
		return origin{}, nil
	}
	name := restoreName(l.generation)
	restore, err := l.ReadOwn(ctx, name)
	if errors.Is(err, s3.ErrMissing) {
		// The bucket was rolled back, and an operator must still be able to take it over.
		err = l.confirmUnlisted(ctx, restorePrefix, name)
	}
	return origin{generation: l.generation, restore: restore}, err
}

// decode returns zero for the first cluster.
func (o origin) decode() (restore Restore, err error) {
	if o.restore != nil {
		err = json.Unmarshal(o.restore, &restore)
	}
	return restore, err
}

// root begins the names of the objects that belong to this cluster alone.
func (o origin) root() string {
	if o.generation == 0 {
		return ""
	}
	sum := sha256.Sum256(o.restore)
	return fmt.Sprintf("restored/%d-%x/", o.generation, sum[:8])
}

// servedMark names the object which says that a shard has served in this cluster.
func (o origin) servedMark(shard ids.Shard) string {
	return fmt.Sprintf("%sserved/%d", o.root(), shard)
}

// wrote reports whether this cluster wrote a shard's ownership record in the first bucket. A record
// that its restore has found there is another's, whatever generation it names.
func (o origin) wrote(shard ids.Shard, value string) (bool, error) {
	restore, err := o.decode()
	if err != nil {
		return false, err
	}
	if int(shard) < len(restore.Records) && slices.Contains(restore.Records[shard], value) {
		return false, nil
	}
	record, err := recovery.ParseRecord(value)
	return err == nil && record.Generation == o.generation, err
}

// Founded reports whether a shard has served in this cluster. From then on, empty disks mean that the
// shard's data was lost, not that the shard is new. Its ownership record shows that, and so do its
// mark and its claims of serials, in case the record is gone, damaged or another cluster's.
// If a false 404 makes this return false, a new shard is created, but the record then stops it
// (I13).
func (l *Layers) Founded(ctx context.Context, shard ids.Shard) (bool, error) {
	records, err := l.ReadRecords(ctx, shard)
	if err != nil {
		return false, err
	}
	origin, err := l.origin(ctx)
	if err != nil {
		return false, err
	}
	var damage error
	if first := records[LogBucket(shard, len(records))].Data; first != nil {
		var own bool
		if own, damage = origin.wrote(shard, string(first)); own {
			return true, nil
		}
	}
	_, err = l.ReadOwn(ctx, origin.servedMark(shard))
	if !errors.Is(err, s3.ErrMissing) {
		return err == nil, err
	}
	claimed, err := l.hasClaimedSerials(ctx, origin, shard)
	if claimed || err != nil {
		return claimed, err
	}
	return false, damage
}

// hasClaimedSerials reports whether a shard has claimed a block. It does that only after its first record, and stores nothing without one.
// Claims do not name their cluster. A salvage carries every shard over, but a restore of row formats up to 10 left some to be founded again.
func (l *Layers) hasClaimedSerials(ctx context.Context, o origin, shard ids.Shard) (bool, error) {
	restore, err := o.decode()
	bySalvage := restore.At != 0
	if err != nil || o.generation != 0 && !bySalvage {
		return false, err
	}
	claims, err := l.ListOwn(ctx, serialsPrefix(shard))
	return len(claims) > 0, err
}

// noteServing makes sure that a shard has its mark. It asks the bucket only once for each shard.
func (l *Layers) noteServing(ctx context.Context, shard ids.Shard) error {
	if _, marked := l.marked.Load(shard); marked {
		return nil
	}
	origin, err := l.origin(ctx)
	if err == nil {
		err = l.createServedMark(ctx, origin, shard)
	}
	if err == nil {
		l.marked.Store(shard, true)
	}
	return err
}

func (l *Layers) createServedMark(ctx context.Context, origin origin, shard ids.Shard) error {
	err := l.CreateOwn(ctx, origin.servedMark(shard), []byte("served\n"))
	if errors.Is(err, s3.ErrExists) {
		return nil
	}
	return err
}

// WroteRecord reports whether this cluster wrote an ownership record, and not one from before or after a salvage.
func (l *Layers) WroteRecord(ctx context.Context, shard ids.Shard, value string) (bool, error) {
	origin, err := l.origin(ctx)
	if err != nil {
		return false, err
	}
	return origin.wrote(shard, value)
}

// ReadFirstRecord returns a shard's ownership record from the first bucket. It returns false if that
// is another cluster's, is damaged, or is certainly not there.
func (l *Layers) ReadFirstRecord(ctx context.Context, shard ids.Shard) (_ recovery.Record, found bool, _ error) {
	object, _, err := l.buckets[0].Read(ctx, l.recordKey(shard))
	if errors.Is(err, s3.ErrMissing) {
		return recovery.Record{}, false, l.confirmNoRecord(ctx, shard)
	}
	if err != nil {
		return recovery.Record{}, false, err
	}
	value := string(RecordIn(object, "").Data)
	record, err := recovery.ParseRecord(value)
	if err != nil {
		return recovery.Record{}, false, nil // The shard starts, and its leader reports the damage.
	}
	own, err := l.WroteRecord(ctx, shard, value)
	return record, own, err
}

// confirmNoRecord checks a 404 for a record. Old disks start if there is none, so that answer must be certain.
func (l *Layers) confirmNoRecord(ctx context.Context, shard ids.Shard) error {
	if err := l.confirmUnlisted(ctx, recordPrefix, recordName(shard)); err != nil {
		return err
	}
	// The node may not have checked its buckets yet, and a wrong one has no record either.
	err := l.guards[0].checkMarker(ctx)
	if errors.Is(err, s3.ErrMissing) {
		err = l.guards[0].checkTraces(ctx)
	}
	return err
}
