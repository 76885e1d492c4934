package volume

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// To retention, a volume is one writer from its opening to its closing. Its checkpoints displace its own earlier ones,
// and those from which it was opened. So they never displace those of a host that has taken over since.

// A writerRecord is what a volume remembers about itself as a writer. Once set, no field changes.
type writerRecord struct {
	Began  int64  `json:"began"`            // in Unix milliseconds
	Holder string `json:"holder,omitempty"` // that of its first checkpoint
	// Confirmed says that Began is from Client.Begin, and not from this host's clock alone.
	Confirmed bool `json:"confirmed,omitempty"`
	// Marks are those of the snapshot that was opened.
	Marks []*api.Mark `json:"marks,omitempty"`
}

// longAgo is the beginning of a writer that could not ask a node for the time.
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
	const timeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	writer, err := m.beginWriter(ctx, started)
	if err != nil {
		return writerRecord{Began: longAgo}
	}
	return writer
}

// describeWriter tells retention what the checkpoint of a generation displaces.
func (p *publisher) describeWriter(o *client.PublishOptions, generation uint64, isFork bool) {
	v := p.v
	o.Writer = strconv.FormatUint(cmp.Or(v.record.First, v.id), 10)
	o.FirstHolder = v.record.Writer.Holder
	o.Step = int64(generation)
	o.Began = time.UnixMilli(v.record.Writer.Began)
	o.BeganConfirmed = v.record.Writer.Confirmed
	o.Fork = isFork
	if !o.Fork {
		o.Marks = v.record.Writer.Marks
	}
}
