package volume

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/backlog"
	"github.com/tidemark/tidemark/internal/agent/receipt"
)

// A lineageRecord is the part of a volume's record that says where it has come from, and where it can go back to.
type lineageRecord struct {
	// Opened is the last generation of what the volume was opened on. Its own changes are in later ones.
	Opened uint64 `json:"opened,omitempty"`
	// Follows is the capture that it was opened on, until that has an outcome.
	Follows *captureRef `json:"follows,omitempty"`
	// Start is where it was forked or opened. A rollback does not change that.
	Start *startRecord `json:"start,omitempty"`
	// Checkpoints has the IDs of those of its snapshots that end in layers of its base, by their last layers.
	Checkpoints map[string]string `json:"checkpoints,omitempty"`
	// SaveAs is PublishOptions.SaveAs for as long as it writes no sandbox.
	SaveAs string `json:"save_as,omitempty"`

	// Replaces is the ID that it had before its last rollback, and First is the one before any.
	Replaces uint64 `json:"replaces,omitempty"`
	First    uint64 `json:"first,omitempty"`
	// Rollback is what that rollback's capture asks for, if it has needed one. That is of the generation Opened.
	Rollback *receipt.Wanted `json:"rollback,omitempty"`
}

// A captureRef names a generation of a volume's overlay.
type captureRef struct {
	Volume     uint64 `json:"volume"`
	Generation uint64 `json:"generation"`
}

// A startRecord has either a Head or a Capture.
type startRecord struct {
	Head     string `json:"head,omitempty"`
	Snapshot string `json:"snapshot,omitempty"`
	// Chain keeps the layers of a fork's start, since its snapshot is its parent's to delete.
	Chain *chainRecord `json:"chain,omitempty"`
	// Capture is where the fork has its links to a capture that is not durable.
	Capture *captureRef `json:"capture,omitempty"`
}

func (r *volumeRecord) hasUnsavedRollback() bool {
	return r.Rollback != nil && r.Base.Generation < r.Opened
}

// nextCheckpoint needs a place. After a rollback whose own capture has failed, any later checkpoint
// would carry the rollback out, so each says so until one is saved.
func (r *volumeRecord) nextCheckpoint() *api.SandboxCheckpoint {
	checkpoint := r.Sandbox.NextCheckpoint()
	checkpoint.RollsBack = r.hasUnsavedRollback()
	return checkpoint
}

// saveAs returns the name of the sandbox that a checkpoint is to create, or "".
func (r *volumeRecord) saveAs(o PublishOptions) string {
	if o.SaveAs == "" && r.Sandbox == nil {
		return r.SaveAs
	}
	return o.SaveAs
}

// noteCheckpoint is given the record's new base, and its snapshot unless that has been deleted.
func (r *volumeRecord) noteCheckpoint(snapshot *api.Snapshot, base []*api.Layer) {
	kept := map[string]string{}
	for _, l := range base {
		if id := r.Checkpoints[l.Id]; id != "" {
			kept[l.Id] = id
		}
	}
	if snapshot != nil {
		kept[headOf(base)] = snapshot.Id
	}
	r.Checkpoints = kept
}

// lineage returns the volumes that v has replaced and that still exist, oldest first, and then v. Receipts move in that direction.
func (v *Volume) lineage() []*Volume {
	v.m.mu.Lock()
	defer v.m.mu.Unlock()
	var volumes []*Volume
	for w := v; w != nil; w = v.m.replaced[w.replaces] {
		volumes = append(volumes, w)
	}
	slices.Reverse(volumes)
	return volumes
}

func waitingIn(volumes []*Volume) (waiting []*backlog.Capture) {
	for _, v := range volumes {
		waiting = append(waiting, v.Captures.backlog.Waiting()...)
	}
	return waiting
}

// allVolumes is Volumes, with those that have been replaced.
func (m *Manager) allVolumes() []*Volume {
	m.mu.Lock()
	defer m.mu.Unlock()
	volumes := slices.AppendSeq(slices.Collect(maps.Values(m.replaced)), maps.Values(m.volumes))
	return slices.DeleteFunc(volumes, func(v *Volume) bool { return v == nil })
}

// Successor returns the volume of a name if that has an ID, or had it before a rollback. Otherwise it returns nil.
func (m *Manager) Successor(name string, id uint64) *Volume {
	v := m.Volume(name)
	if v == nil || id == v.id {
		return v
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if first := v.record.First; first != 0 && first <= id && id < v.id { // IDs only rise.
		return v
	}
	return nil
}
