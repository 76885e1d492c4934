package agent

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/client/agentclient"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// suspensionLife is how long the repeat of a suspension that is over gets its answer.
const suspensionLife = 24 * time.Hour

// A suspensionLog has the snapshot in which the last volume of each name was suspended. It
// needs no sync, because a lost note only makes a repeat hear that the volume is not open.
type suspensionLog struct{ dir string }

type suspension struct {
	Volume   uint64
	Snapshot string
}

func (a *agent) suspensions() suspensionLog {
	return suspensionLog{filepath.Join(a.State, "suspended")}
}

func (l suspensionLog) note(v *volume.Volume, snapshot string) error {
	if err := os.MkdirAll(l.dir, 0o700); err != nil {
		return err
	}
	text, _ := json.Marshal(suspension{v.ID(), snapshot}) // it has only plain values
	return os.WriteFile(filepath.Join(l.dir, v.Name()), text, 0o600)
}

// find returns the snapshot that is noted for a volume, or "". It takes an ID as requests have it.
func (l suspensionLog) find(name string, id uint64) string {
	var noted suspension
	text, _ := os.ReadFile(filepath.Join(l.dir, name)) // what cannot be read is no note
	if json.Unmarshal(text, &noted) != nil {
		return ""
	}
	switch id {
	case 0, agentclient.NoVolume, noted.Volume:
		return noted.Snapshot
	}
	return ""
}

func (l suspensionLog) forget(name string) error { return os.RemoveAll(filepath.Join(l.dir, name)) }

// sweepSuspensions removes the old notes of closed volumes, until ctx ends.
func (a *agent) sweepSuspensions(ctx context.Context) {
	for clock.Sleep(ctx, time.Hour) {
		notes, _ := os.ReadDir(a.suspensions().dir)
		for _, note := range notes {
			info, err := note.Info()
			isOld := err == nil && time.Since(info.ModTime()) > suspensionLife
			if isOld && a.manager.Volume(note.Name()) == nil {
				_ = a.suspensions().forget(note.Name()) // the next sweep tries again
			}
		}
	}
}
