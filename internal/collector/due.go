package collector

import (
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

const (
	// dryRunLooksAhead covers the time between a dry run and the resume that relies on it.
	dryRunLooksAhead = time.Hour
	// maxDue is how many snapshots, and how many sandboxes, a shard names in a dry run.
	maxDue = 1000
)

// describeDue says what will leave the trash by some time, and which sandboxes will have expired.
func describeDue(v *schema.View, by int64) (due []string) {
	at := func(unixMilli int64) string { return time.UnixMilli(unixMilli).UTC().Format(time.RFC3339) }
	trashed := catalog.DueTrash(v, by, maxDue+1)
	for i, serial := range trashed {
		t, found := v.Trashed(serial)
		if i == maxDue {
			due = append(due, "more snapshots leave the trash; see tidemark ls --deleted")
		} else if found {
			due = append(due, fmt.Sprintf("snapshot %v in %s leaves the trash for good after %s", t.Snapshot.ID, t.Snapshot.Namespace, at(t.Until)))
		}
	}
	for i, k := range v.Keys(schema.SandboxDueKey(0, 0), schema.SandboxDueKey(by, 0), maxDue+1) {
		switch box, found := v.Sandbox(k.LastSerial()); {
		case i == maxDue:
			due = append(due, "more sandboxes expire or leave the trash; see tidemark sandbox list, and tidemark ls --deleted")
		case !found:
		case box.Stage == schema.SandboxLive:
			due = append(due, fmt.Sprintf("sandbox %v (%v) expires with its checkpoints after %s, once it has no writer", box.Name, box.ID, at(box.Due())))
		case box.Stage == schema.SandboxTrashed:
			due = append(due, fmt.Sprintf("sandbox %v (%v) leaves the trash for good after %s, with its checkpoints", box.Name, box.ID, at(box.Due())))
		default:
			due = append(due, fmt.Sprintf("sandbox %v (%v) is deleted for good, and its checkpoints follow", box.Name, box.ID))
		}
	}
	return due
}
