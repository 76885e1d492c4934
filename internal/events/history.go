package events

import (
	"cmp"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// After a rollback of the bucket and the disks, a shard uses the same terms and indexes for other entries.
// So a place also names an ownership record, whose epoch is a random value.

// NameHistory notes in a place which head it was read from.
func NameHistory(place *api.EventPlace, head *bucketlog.Head) error {
	record, err := recovery.ParseRecord(head.Record)
	place.RecordEpoch, place.RecordNumber = record.Epoch, record.Number
	return err
}

// CheckHistory refuses a place that names a record which the shard's history lacks.
func CheckHistory(rows *schema.View, place *api.EventPlace) error {
	record := recovery.Record{Epoch: place.GetRecordEpoch(), Number: place.GetRecordNumber()}
	if record.Epoch == "" {
		return nil
	}
	if last, _ := rows.GetBytes(schema.EpochKey(record.Epoch)); !record.ShownBy(last) {
		return cmp.Or(rows.Err(), errBroken())
	}
	return nil
}
