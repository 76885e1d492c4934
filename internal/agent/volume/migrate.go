package volume

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/types/known/anypb"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/receipt"
)

// This file takes over what agents kept before package receipt, and before synced writes outlasted a reboot.

// migrate gives a record with checkpoints the receipt that it lacks. Nothing says whether they had changes, so they count as work.
func (r *volumeRecord) migrate() {
	if r.Last == nil && r.Base.Generation > 0 {
		r.Last = r.lastReceipt()
		r.Work = r.Last
	}
}

// migrateWork gives that receipt its request, from the journal. Where hosts need grants, a host without holds can ask in no other way.
func (a *adoption) migrateWork(r *volumeRecord) {
	if r.Work == nil || r.Work.Publish != nil {
		return
	}
	if request := a.publishes()[r.Base.Chain.Owner]; request != nil && request.Head == headOf(r.Base.Chain.Layers) {
		work := *r.Work
		work.SetPublish(request)
		r.Work = &work
	}
}

// migrateClosed takes this boot's ID off the names in closedDir. The entries of
// other boots were never synced, and are left for the sweep. So is one that cannot be renamed.
func (m *Manager) migrateClosed() {
	dir := filepath.Join(m.options.Dir, closedDir)
	prefix := m.options.BootID + "."
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		name, isOld := strings.CutPrefix(entry.Name(), prefix)
		if !isOld {
			continue
		}
		old := filepath.Join(dir, entry.Name())
		if target, err := os.Readlink(old); err == nil {
			_ = os.Symlink(strings.TrimPrefix(target, prefix), filepath.Join(dir, name))
			_ = os.Remove(old)
		} else {
			_ = os.Rename(old, filepath.Join(dir, name))
		}
	}
}

// migrateFiles passes each file of a directory in Options.AgentDir to move, and then removes it. They are named after volumes.
// A file that cannot be moved goes too, since it would be stale by the next start. Its call's repeat is then refused.
func (m *Manager) migrateFiles(name string, move func(volume string, text []byte) error) {
	if m.options.AgentDir == "" {
		return
	}
	dir := filepath.Join(m.options.AgentDir, name)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		text, err := os.ReadFile(path)
		if err == nil {
			err = move(entry.Name(), text)
		}
		if err := errors.Join(err, os.Remove(path)); err != nil {
			m.log.Warn("an earlier version's record of a call cannot be taken over", "path", path, "error", err)
		}
	}
	_ = os.Remove(dir) // it is absent after the first start
}

// migrateSuspension must come before the volumes are adopted. It syncs nothing, because VMs are waiting, and the note was not synced either.
func (m *Manager) migrateSuspension(name string, text []byte) error {
	var note struct {
		Volume   uint64
		Snapshot string
	}
	if err := json.Unmarshal(text, &note); err != nil {
		return err
	}
	record, err := m.disk.readVolume(note.Volume)
	if err == errUnused {
		kept := m.closedPath(name, note.Volume)
		err := receipt.Dir(kept).Create(receipt.SuspensionKey, &receipt.Receipt{Snapshot: &api.Snapshot{Id: note.Snapshot}, Suspends: true})
		_ = os.Symlink(filepath.Base(kept), m.closedPath(name, 0)) // it exists if the volume had tokens
		return err
	}
	if err != nil || record.Snapshot != note.Snapshot {
		return err
	}
	record.Last = record.lastReceipt()
	record.Last.Suspends = true
	return m.disk.write(volumesDir, note.Volume, record)
}

// migrateOpening must come after the volumes are adopted. The text has a message's name, a newline, and the message.
func (m *Manager) migrateOpening(name string, text []byte) error {
	v := m.Volume(name)
	if v == nil {
		return nil
	}
	kind, encoded, _ := bytes.Cut(text, []byte("\n"))
	r := &receipt.Receipt{Call: &anypb.Any{TypeUrl: string(kind), Value: encoded}}
	call, err := r.Call.UnmarshalNew()
	if err != nil {
		return err
	}
	if call, has := call.(interface{ GetToken() string }); has {
		r.Token = call.GetToken()
	}
	return v.Receipts.dir().Create(receipt.OpenKey, r)
}

// migrateMemory gives a record the name of its memory file. If the disk is full, the disk gets that with the record's next change.
func (m *Manager) migrateMemory(id uint64, record *volumeRecord, image *Image) {
	if record.Memory == "" {
		record.Memory = image.file
		_ = m.disk.write(volumesDir, id, *record)
	}
}
