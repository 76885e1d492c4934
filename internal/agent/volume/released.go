package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

const (
	// releasedPrefix begins the name of each file of released holds. The boot's ID and a number follow.
	releasedPrefix = "released-"
	// releasedFiles is the number of files over which the IDs are spread, so that a search reads few of them.
	releasedFiles = 256
)

// releasedHolds remembers the holds that this directory's Managers have released, because a
// salvage can bring them back. A hold that merely has no record here may not be released,
// since it can belong to another agent with the same holder.
//
// A salvage can go back to any time, so the IDs are kept for as long as their holder lasts, which
// is one boot. They are not synced, because a machine that reboots fences its earlier holder.
type releasedHolds struct{ dir, boot string }

func (r releasedHolds) prefix() string { return releasedPrefix + r.boot + "." }

func (r releasedHolds) fileOf(hold string) string {
	return fmt.Sprint(r.prefix(), crc32.ChecksumIEEE([]byte(hold))%releasedFiles)
}

func (r releasedHolds) add(hold string) error { return r.appendTo(r.fileOf(hold), hold) }

func (r releasedHolds) appendTo(name, id string) error {
	file, err := os.OpenFile(filepath.Join(r.dir, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	// With a mark at each end, a write that is cut short cannot pass for another hold's ID.
	_, err = file.WriteString("\n" + id + ";")
	return errors.Join(err, file.Close())
}

// has reports whether a hold has been released.
func (r releasedHolds) has(hold string) (bool, error) {
	text, err := os.ReadFile(filepath.Join(r.dir, r.fileOf(hold)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return bytes.Contains(text, []byte("\n"+hold+";")), nil
}

// placesFile has the places that were freed, which a salvage can bring back too.
func (r releasedHolds) placesFile() string { return r.prefix() + "places" }

func (r releasedHolds) addPlace(place client.SandboxWriter) error {
	return r.appendTo(r.placesFile(), formatPlace(place))
}

func (r releasedHolds) places() ([]client.SandboxWriter, error) {
	text, err := os.ReadFile(filepath.Join(r.dir, r.placesFile()))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var places []client.SandboxWriter
	for line := range strings.SplitSeq(string(text), "\n") {
		line, isWhole := strings.CutSuffix(line, ";")
		if place, isPlace := parsePlace(line); isWhole && isPlace {
			places = append(places, place)
		}
	}
	return places, err
}

// forgetEarlierBoots ignores errors, since a file that stays only takes room until the next try.
func (r releasedHolds) forgetEarlierBoots() {
	entries, _ := os.ReadDir(r.dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), releasedPrefix) && !strings.HasPrefix(entry.Name(), r.prefix()) {
			_ = os.Remove(filepath.Join(r.dir, entry.Name()))
		}
	}
}

// refuseReturned fails if a grant has led to a hold that was released, and that the catalog has brought
// back. The grant has been used, and releaseReturned would end the hold while a volume needs it.
func (h *holds) refuseReturned(kept client.Kept) error {
	released, err := h.released.has(grantedHoldOf(kept))
	if released {
		err = client.ErrGrantUsed
	}
	if err != nil {
		h.releaseUseless(kept)
	}
	return err
}

func (h *holds) noteRelease(hold string) {
	if h.playsDead.Load() {
		return
	}
	if err := h.released.add(hold); err != nil {
		h.log.Warn("a hold's release was not recorded, so a salvage could bring the hold back", "hold", hold, "error", err)
	}
}

// releaseReturned releases again the holds that the catalog has brought back. If it has lost a volume's last
// checkpoints, such a hold may be all that keeps the layers that are left. So call this only if no volume is at risk.
func (m *Manager) releaseReturned(ctx context.Context) error {
	host := m.holds.host.Load()
	for hold, err := range host.Holds(ctx) {
		if err != nil {
			return err
		}
		released, err := m.holds.released.has(hold.Id)
		if released {
			_, err = host.Client().Raw().Release(ctx, &api.ReleaseRequest{Hold: hold.Id, Durable: true})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
