package volume

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/client"
)

// To retention, a volume is one writer from its opening to its closing. Its checkpoints count as newer
// than its own earlier ones, and than the snapshots that were published before it was opened. They never
// count as newer than those of a host that has taken the sandbox over since, however late they come.

// A writerRecord is what a volume remembers about itself as a writer. Once set, no field changes.
// If a volume could begin again, a stale one would displace the checkpoints of its successor.
type writerRecord struct {
	Began  int64  `json:"began"`            // in Unix milliseconds
	Holder string `json:"holder,omitempty"` // that of its first checkpoint
	// Confirmed says that Began is from Client.Begin, and not from this host's clock alone.
	Confirmed bool `json:"confirmed,omitempty"`
}

// longAgo is the beginning of a writer that displaces only its own checkpoints.
const longAgo = 1

func (m *Manager) beginWriter(ctx context.Context, started time.Time) (writerRecord, error) {
	began, err := m.holds.host.Load().Client().BeginAt(ctx, started)
	if err != nil {
		return writerRecord{}, err
	}
	return writerRecord{Began: max(began.UnixMilli(), longAgo), Confirmed: true}, nil
}

// beginWriterAnyway is beginWriter for a volume that can be made while no node answers.
func (m *Manager) beginWriterAnyway(ctx context.Context, started time.Time) writerRecord {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	writer, err := m.beginWriter(ctx, started)
	if err != nil {
		return writerRecord{Began: longAgo}
	}
	return writer
}

// adoptedWriter returns the writer of a volume that the previous version opened. It begins when that version last
// wrote the volume's record, which it did after each checkpoint. The sandbox may have moved since.
func (d *disk) adoptedWriter(id uint64) writerRecord {
	const precision = 20 * time.Millisecond // of a file's time
	info, err := os.Stat(filepath.Join(d.path(volumesDir, id), recordFile))
	if err != nil {
		return writerRecord{Began: longAgo}
	}
	return writerRecord{Began: info.ModTime().Add(precision).UnixMilli()}
}

// describeWriter tells retention what the checkpoint of a generation is newer than.
func (v *Volume) describeWriter(o *client.PublishOptions, generation uint64) {
	o.Writer = strconv.FormatUint(v.id, 10)
	o.FirstHolder = v.record.Writer.Holder
	o.Step = int64(generation)
	o.Began = time.UnixMilli(v.record.Writer.Began)
	o.BeganConfirmed = v.record.Writer.Confirmed
	if v.borrowsLabel(o.Labels) {
		// A rule may count by that label, so the fork must displace only its own checkpoints.
		o.Began = time.UnixMilli(longAgo)
	}
}

// borrowsLabel reports whether a fork's checkpoint would get a label of its original's without asking for it.
func (v *Volume) borrowsLabel(labels map[string]string) bool {
	for name := range v.record.Terms.GetLabels() {
		if _, given := labels[name]; v.record.Borrowed && !given {
			return true
		}
	}
	return false
}
