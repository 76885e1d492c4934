package volume

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// A scheduler that has crashed after a checkpoint and a close repeats both. So a volume's receipts outlast it
// by receiptLife, in closedDir. That has these entries, which are not synced, and so count only in their boot:
//
//	BOOT.NAME.ID/   the receipts of a closed volume, where NAME is the hash of its name
//	BOOT.NAME       a link to them, until another volume gets the name
const closedDir = "closed"

// closedSweepEvery is how often old entries are removed from closedDir.
const closedSweepEvery = time.Hour

// PublishedBeforeClose is Volume.Published for a volume that has been closed. An ID of 0 stands for the
// last volume that had the name.
func (m *Manager) PublishedBeforeClose(ctx context.Context, name string, id uint64, o PublishOptions) (*api.Snapshot, error) {
	return m.published(ctx, m.closedPath(name, id), o, func(ctx context.Context, snapshot string) (*api.Snapshot, error) {
		found, _, err := m.holds.host.Load().Snapshot(ctx, snapshot)
		return found, err
	})
}

func (m *Manager) closedPrefix() string { return m.options.BootID + "." }

// closedPath returns the directory of a closed volume's receipts, or for the ID 0 the link to it.
func (m *Manager) closedPath(name string, id uint64) string {
	path := filepath.Join(m.options.Dir, closedDir, m.closedPrefix()+hashedName(name))
	if id == 0 {
		return path
	}
	return path + "." + nameOf(id)
}

// keepReceipts gives the volume's receipts a second name in closedDir. They keep the first, because the close may yet fail.
//
// It ignores errors, since a close must work on a full disk. A repeat then hears that the volume is not open.
func (v *Volume) keepReceipts() {
	receipts, _ := os.ReadDir(v.receiptsPath())
	kept := v.m.closedPath(v.name, v.id)
	if len(receipts) == 0 || os.MkdirAll(kept, 0o700) != nil {
		return
	}
	for _, receipt := range receipts {
		_ = os.Link(filepath.Join(v.receiptsPath(), receipt.Name()), filepath.Join(kept, receipt.Name()))
	}
	_ = os.Symlink(filepath.Base(kept), v.m.closedPath(v.name, 0))
}

// unlinkClosed must succeed before a new volume gets a name. A token that its caller uses for every
// volume could otherwise seem to have saved this one, after it is gone.
func (m *Manager) unlinkClosed(name string) error {
	err := os.Remove(m.closedPath(name, 0))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (m *Manager) sweepClosed() {
	m.dropClosed(time.Now())
	for clock.Sleep(m.tasks.ctx, closedSweepEvery) {
		m.dropClosed(time.Now())
	}
}

// dropClosed removes the entries that are old, or of another boot. One that stays is tried again.
func (m *Manager) dropClosed(now time.Time) {
	dir := filepath.Join(m.options.Dir, closedDir)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		info, err := entry.Info()
		isOld := err == nil && now.Sub(info.ModTime()) > receiptLife
		if isOld || !strings.HasPrefix(entry.Name(), m.closedPrefix()) {
			_ = os.RemoveAll(filepath.Join(dir, entry.Name()))
		}
	}
}
