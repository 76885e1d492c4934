package agent

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// backgroundSyncEvery makes a write durable within 30 s, about as the kernel does for a local file system.
const backgroundSyncEvery = 15 * time.Second

// syncInBackground bounds what a crash takes from writers that never call fsync. Those include all who rely on
// the host's sync, of which the kernel does not tell us. It spares the disk the volumes that checkpoints keep saving.
func (a *agent) syncInBackground(ctx context.Context) {
	var before map[*volume.Volume]string // the last snapshot of each volume that had changes at the last look
	for clock.Sleep(ctx, backgroundSyncEvery) {
		now := map[*volume.Volume]string{}
		for _, v := range a.manager.Volumes() {
			if v.Broken() != nil || !v.HasChanges() {
				continue
			}
			now[v] = v.Status().Snapshot
			snapshot, hadChanges := before[v]
			if hadChanges && snapshot == now[v] && !a.locks.isHeld(captureKey(v)) {
				_ = v.Sync() // The next one tries again, and lasting damage fails the writer's own fsync.
			}
		}
		before = now
	}
}
