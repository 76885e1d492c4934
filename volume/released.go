package volume

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// releasedFileBytes is the size at which a file of released holds is put aside. It has room for about
// 100,000 of them.
const releasedFileBytes = 4 << 20

// releasedHolds remembers the holds that this directory's Managers have released, because a restore
// or a forced start can bring them back. A hold that merely has no record here may not be released,
// since it can belong to another agent with the same holder.
//
// The IDs are in two files, of which the older is dropped when the newer is full. They are not
// synced, because a machine that reboots fences its earlier holder.
type releasedHolds struct {
	path string
	mu   sync.Mutex
}

func (r *releasedHolds) add(hold string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	info, err := os.Stat(r.path)
	if err == nil && info.Size() >= releasedFileBytes {
		if err := os.Rename(r.path, r.path+".old"); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	// With a mark at each end, a write that is cut short cannot pass for another hold's ID.
	_, err = file.WriteString("\n" + hold + ";")
	return errors.Join(err, file.Close())
}

func (r *releasedHolds) read() (map[string]bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	released := map[string]bool{}
	for _, path := range []string{r.path + ".old", r.path} {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for line := range strings.SplitSeq(string(text), "\n") {
			if hold, whole := strings.CutSuffix(line, ";"); whole {
				released[hold] = true
			}
		}
	}
	return released, nil
}

// has reports whether a hold has been released. It is quicker than read.
func (r *releasedHolds) has(hold string) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, path := range []string{r.path, r.path + ".old"} {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
		if bytes.Contains(text, []byte("\n"+hold+";")) {
			return true, nil
		}
	}
	return false, nil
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
	if err := h.released.add(hold); err != nil {
		h.log.Warn("a hold's release was not recorded, so a restore could bring the hold back", "hold", hold, "error", err)
	}
}

// releaseReturned releases again the holds that the catalog has brought back.
func (h *holds) releaseReturned(ctx context.Context) error {
	released, err := h.released.read()
	if err != nil || len(released) == 0 {
		return err
	}
	host := h.host.Load()
	for hold, err := range host.Holds(ctx) {
		if err != nil {
			return err
		}
		if !released[hold.Id] {
			continue
		}
		if _, err := host.Client().Raw().Release(ctx, &api.ReleaseRequest{Hold: hold.Id}); err != nil {
			return err
		}
	}
	return nil
}
