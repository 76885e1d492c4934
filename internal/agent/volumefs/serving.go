package volumefs

import (
	"errors"
	iofs "io/fs"
	"os"
	"path/filepath"
)

// A kernel that cannot resend requests fails those that a server had taken when it died, and no
// later server learns which they were. The page cache may then differ from the volume. It has the
// pages of a failed writeback as if they had arrived, and reports that error only until some process
// has seen it. It may also have the bytes of a failed write, or those under a hole that was punched.

// A link has the name undrained from before such a server takes its first request until it has
// answered its last. It is renamed and not removed, because a server must start on a full disk.
const (
	undrained = "undrained"
	drained   = "drained"
)

func (fs *FS) servingLink(name string) string { return filepath.Join(fs.o.Handles.dir, name) }

// BeginServing must succeed before the server takes a request. It allows for any requests that have
// failed with the last server. If resends is false, the next server does the same, unless this one
// calls EndServing.
func (fs *FS) BeginServing(resends bool) error {
	_, err := os.Lstat(fs.servingLink(undrained))
	if !errors.Is(err, iofs.ErrNotExist) {
		fs.allowForFailedRequests()
		if resends {
			fs.EndServing()
		}
		return nil
	}
	if resends {
		return nil
	}
	err = os.Rename(fs.servingLink(drained), fs.servingLink(undrained))
	if err != nil {
		return os.Symlink("yes", fs.servingLink(undrained))
	}
	return nil
}

func (fs *FS) allowForFailedRequests() {
	for _, node := range fs.nodes.Range {
		f, isFile := node.(*file)
		if !isFile {
			continue
		}
		err := fs.abandonOpenWriters(f)
		if err != nil {
			fs.o.Log.Error("cannot record that a file may lack mapped stores; the next server tries again", "file", fs.pathOf(f), "error", err)
			fs.hasUnrecordedLoss = true
		}
		// The cache may have the only copy of lost stores, so it stays until their loss is accepted.
		if !f.wasAbandoned() && fs.o.Notes.get(lossKey(f)) == "" {
			fs.o.Pusher.Invalidate(f.id, 0, 0)
		}
	}
}

// EndServing records that no request will fail when this server ends.
func (fs *FS) EndServing() {
	if !fs.hasUnrecordedLoss {
		_ = os.Rename(fs.servingLink(undrained), fs.servingLink(drained)) // if it fails, the next server assumes the worst
	}
}
