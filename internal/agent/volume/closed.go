package volume

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

// A scheduler that has crashed after an open, a checkpoint and a close repeats them all. So a volume's receipts
// outlast it by receipt.Life, also through a reboot, in closedDir. That has these entries:
//
//	NAME.ID/          the receipts of a closed volume, where NAME is the hash of its name
//	NAME.ID           a link to them, for an ID that the volume had before a rollback
//	NAME              a link to them, until another volume gets the name
//	NAME.open-TOKEN   a link with the fingerprint of an open, which counts once its volume is closed
const closedDir = "closed"

// closedSweepEvery is how often old entries are removed from closedDir.
const closedSweepEvery = time.Hour

// PublishedBeforeClose is Receipts.Published for a volume that has been closed. An ID of 0 stands for the
// last volume that had the name.
func (m *Manager) PublishedBeforeClose(ctx context.Context, name string, id uint64, o PublishOptions) (*api.Snapshot, error) {
	return published(ctx, receipt.Dir(m.closedPath(name, id)), nil, o, m.confirm)
}

// SuspendedBeforeClose returns the snapshot in which a closed volume was suspended, or "" if it was not. It
// fails as PublishedBeforeClose does.
func (m *Manager) SuspendedBeforeClose(ctx context.Context, name string, id uint64, o PublishOptions) (string, error) {
	r, err := receipt.Dir(m.closedPath(name, id)).Read(receipt.SuspensionKey)
	if r == nil {
		return "", err
	}
	if difference := r.Difference(o.Wanted()); difference != "" {
		return "", fmt.Errorf("%w: volume %s is closed, and was suspended in the snapshot %s, with %s",
			api.TokenMismatch, name, r.Snapshot.GetId(), difference)
	}
	_, err = m.confirm(ctx, r)
	// Where hosts need grants, a host with no hold cannot ask about a head that it has only opened.
	cannotAsk := r.Publish == nil && receipt.IsForbidden(err)
	if err != nil && !cannotAsk {
		return "", fmt.Errorf("%w; volume %s was suspended, and is closed", err, name)
	}
	return r.Snapshot.Id, nil
}

func (m *Manager) confirm(ctx context.Context, r *receipt.Receipt) (*api.Snapshot, error) {
	return r.Confirm(ctx, m.holds.host.Load())
}

// CheckTokenUnspent refuses the repeat of an open whose volume has been closed. A new volume would lack
// the first one's work, and would take its sandbox again.
func (m *Manager) CheckTokenUnspent(name string, opening *receipt.Receipt) error {
	spentOn, err := os.Readlink(m.spentPath(name, opening.Token))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case spentOn != opening.Fingerprint():
		return nil
	}
	return fmt.Errorf("%w: this token has opened volume %s, which has since been closed; to open another, use a new token", api.TokenExpired, name)
}

// CheckTokenIsNoEarlierVolumes refuses a checkpoint that may repeat one of a closed volume with v's name.
// It is for a request that does not say which of them it means, and reads all of closedDir.
func (m *Manager) CheckTokenIsNoEarlierVolumes(v *Volume, token string) error {
	if token == "" {
		return nil
	}
	dir, link := filepath.Split(m.closedPath(v.name, 0))
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), link+".") {
			continue
		}
		earlier, err := receipt.Dir(filepath.Join(dir, entry.Name())).OfToken(token)
		if err != nil {
			return err
		}
		if earlier != nil {
			return fmt.Errorf("%w: this token has saved an earlier volume called %s, as %s; to save the present one, use a new token, or give its ID, which is %d",
				api.TokenMismatch, v.name, earlier.Snapshot.GetId(), v.ID())
		}
	}
	return nil
}

// closedPath returns the directory of a closed volume's receipts, or for the ID 0 the link to it.
func (m *Manager) closedPath(name string, id uint64) string {
	path := filepath.Join(m.options.Dir, closedDir, receipt.KeyOf(name))
	if id == 0 {
		return path
	}
	return path + "." + nameOf(id)
}

func (m *Manager) spentPath(name, token string) string {
	return m.closedPath(name, 0) + ".open-" + receipt.KeyOf(token)
}

// keepReceipts gives a volume's receipts a second name in closedDir. They keep the first, because the close may yet fail.
// The volume counts as suspended only if isSaved says that it ends with no change since its last checkpoint.
//
// It ignores errors, since a close must work on a full disk. A repeat then hears that the volume is not open.
func (m *Manager) keepReceipts(id uint64, record volumeRecord, isSaved bool) {
	own := m.disk.receiptsOf(id)
	kept := receipt.Dir(m.closedPath(record.Name, id))
	parent := filepath.Dir(string(kept))
	_ = dirs.Make(parent)
	_ = os.Remove(kept.Path(receipt.SuspensionKey)) // an earlier close may have failed
	if last := record.lastReceipt(); isSaved && last.Suspends {
		_ = kept.Write(receipt.SuspensionKey, last)
	}
	_ = m.disk.fileLastReceipt(id, record)
	entries, _ := os.ReadDir(string(own))
	for _, entry := range entries {
		if key := entry.Name(); key != receipt.OpenKey {
			_ = os.Mkdir(string(kept), 0o700)
			_ = os.Link(own.Path(key), kept.Path(key))
		}
	}
	opening, _ := own.Read(receipt.OpenKey)
	_ = m.spend(record.Name, opening)
	if _, err := os.Stat(string(kept)); err == nil {
		_ = os.Symlink(filepath.Base(string(kept)), m.closedPath(record.Name, 0))
		if record.First != 0 { // The links of the volumes that it has replaced lead here.
			_ = os.Symlink(filepath.Base(string(kept)), m.closedPath(record.Name, record.First))
		}
		_ = dirs.Sync(string(kept))
	}
	_ = dirs.Sync(parent)
}

// SpendToken makes CheckTokenUnspent refuse the volume's open. That is done at the open, because a close may find the disk full.
func (rs *Receipts) SpendToken() error { return rs.v.m.spend(rs.v.name, rs.Opening()) }

// spend writes the link of an open that has a token. If the link is there, it gets a new life, which takes no room.
func (m *Manager) spend(name string, opening *receipt.Receipt) error {
	if opening == nil || opening.Token == "" {
		return nil
	}
	link := m.spentPath(name, opening.Token)
	if spentOn, _ := os.Readlink(link); spentOn == opening.Fingerprint() {
		return unix.Lutimes(link, nil)
	}
	if err := dirs.Make(filepath.Dir(link)); err != nil {
		return err
	}
	_ = os.Remove(link) // another request may have had the token
	return os.Symlink(opening.Fingerprint(), link)
}

// unlinkClosed must succeed before a new volume gets a name. A token that its caller uses for every
// volume could otherwise seem to have saved this one, after it is gone.
func (m *Manager) unlinkClosed(name string) error {
	err := os.Remove(m.closedPath(name, 0))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return dirs.Sync(filepath.Join(m.options.Dir, closedDir))
}

func (m *Manager) sweepClosed() {
	m.dropClosed(time.Now())
	for clock.Sleep(m.tasks.ctx, closedSweepEvery) {
		m.dropClosed(time.Now())
	}
}

// dropClosed removes the entries that are old. One that stays is tried again.
func (m *Manager) dropClosed(now time.Time) {
	dir := filepath.Join(m.options.Dir, closedDir)
	ofOpenVolumes := map[string]bool{}
	for _, v := range m.Volumes() {
		if opening := v.Receipts.Opening(); opening != nil {
			ofOpenVolumes[m.spentPath(v.name, opening.Token)] = true
		}
	}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		info, err := entry.Info()
		isOld := err == nil && now.Sub(info.ModTime()) > receipt.Life
		if isOld && !ofOpenVolumes[path] {
			_ = os.RemoveAll(path)
		}
	}
}
