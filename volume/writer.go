package volume

import (
	"strconv"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// To retention, a volume is one writer from its opening to its closing. Its checkpoints count as newer
// than its own earlier ones, and than the snapshots that were published before it was opened. They never
// count as newer than those of a host that has taken the sandbox over since, however late they come.

// A writerRecord is what a volume remembers about itself as a writer. Times are in Unix milliseconds.
type writerRecord struct {
	Began int64 `json:"began"`
	// Holder and Published are those of its latest checkpoint.
	Holder    string `json:"holder,omitempty"`
	Published int64  `json:"published,omitempty"`
}

func beginWriter() writerRecord { return writerRecord{Began: time.Now().UnixMilli()} }

// under returns the record for a checkpoint by a holder. The catalog takes a volume with a new holder for
// a new writer, because it cannot tell a host that has registered again from a copy of it. That writer began where the old one ended.
func (w writerRecord) under(holder string) writerRecord {
	if holder != w.Holder {
		w.Began = max(w.Began, w.Published)
		w.Holder = holder
	}
	return w
}

// notePublished takes the snapshot of a checkpoint, which is nil if it has been deleted.
func (w *writerRecord) notePublished(snapshot *api.Snapshot) {
	w.Published = max(w.Published, snapshot.GetCreatedUnixMs(), snapshot.GetLatestCreatedUnixMs())
}

// describeWriter tells retention what the checkpoint of a generation is newer than.
func (v *Volume) describeWriter(o *client.PublishOptions, generation uint64) {
	o.Writer = strconv.FormatUint(v.id, 10)
	o.Step = int64(generation)
	o.Began = time.UnixMilli(v.record.Writer.Began)
	if v.borrowsLabel(o.Labels) {
		// A rule may count by that label, so the fork must displace only its own checkpoints.
		o.Began = time.UnixMilli(1)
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
