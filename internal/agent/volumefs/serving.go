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

// A link beside a mount's handles says how its last server has ended. It has the suffix undrained from
// before such a server takes its first request until it has answered its last, and then drained.
// A full disk may have no room for the link, so without resends only drained shows that no request has failed.
const (
	undrained = ".undrained"
	drained   = ".drained"
)

// MayHaveFailedRequests reports whether requests may have failed with the last server of a mount.
// It can tell of an earlier mount only until LoadHandles is called with the same dir.
func MayHaveFailedRequests(dir, mountID string, resends bool) bool {
	if resends {
		_, err := os.Lstat(filepath.Join(dir, mountID+undrained))
		return !errors.Is(err, iofs.ErrNotExist)
	}
	_, err := os.Lstat(filepath.Join(dir, mountID+drained))
	return err != nil
}

func (fs *FS) servingLink(suffix string) string { return fs.o.Handles.dir + suffix }

// BeginServing must succeed before the server takes a request. It allows for any requests that have
// failed with the last server. If resends is false, the next server does the same, unless this one
// calls EndServing.
func (fs *FS) BeginServing(resends bool) error {
	fs.losesRequests = !resends
	if MayHaveFailedRequests(filepath.Dir(fs.o.Handles.dir), fs.o.Handles.mountID, resends) {
		fs.allowForFailedRequests()
	}
	if resends {
		fs.EndServing()
		return nil
	}
	err := os.Rename(fs.servingLink(drained), fs.servingLink(undrained))
	if errors.Is(err, iofs.ErrNotExist) {
		_ = os.Symlink("yes", fs.servingLink(undrained)) // if it fails, drained is missing all the same
		return nil
	}
	if err != nil {
		return os.Remove(fs.servingLink(drained))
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
		// The cache may have the only copy of lost stores, which AcceptLoss saves.
		if !f.wasAbandoned() && fs.o.Notes.get(lossKey(f)) == "" {
			fs.o.Pusher.Invalidate(f.id, 0, 0)
		}
	}
}

// EndServing records that no request will fail when this server ends.
func (fs *FS) EndServing() {
	if fs.hasUnrecordedLoss {
		return
	}
	err := os.Rename(fs.servingLink(undrained), fs.servingLink(drained))
	if err != nil {
		_ = os.Symlink("yes", fs.servingLink(drained)) // if it fails, the next server assumes the worst
	}
}
