package volumefs

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/volume"
)

// AcceptLoss allows checkpoints of a volume again, although its files may lack what was stored in
// their mappings before an earlier mount or server ended. It first gives the volume those stores
// that the page cache still has, so that a checkpoint has what processes read.
//
// A call must not accept a loss that came after it began. Each loss is found by a new server, so a
// call accepts nothing if it is older than this server, or if its token has reached an earlier one.
func (fs *FS) AcceptLoss(ctx context.Context, v *volume.Volume, token string, isOlderThanServer bool) error {
	d := fs.directoryOf(v)
	if d == nil {
		return nil
	}
	server := fs.serverID
	if isOlderThanServer {
		server = "earlier"
	}
	if token != "" {
		err := fs.o.Notes.addDurably(acceptanceKey(v, token), server)
		if err != nil {
			return fmt.Errorf("recording that the loss is accepted: %w", err)
		}
		server = fs.o.Notes.get(acceptanceKey(v, token))
	}
	abandoned := slices.DeleteFunc(d.allFiles(), func(f *file) bool { return !f.wasAbandoned() })
	if len(abandoned) > 0 && server != fs.serverID {
		return fmt.Errorf("the agent has restarted since this call began, and %s may lack what was stored through a shared mapping until then; "+
			"check the files, and take another checkpoint with --accept-loss and a new token", fs.pathOf(abandoned[0]))
	}
	for _, f := range abandoned {
		err := fs.rescue(ctx, f)
		if err != nil {
			return fmt.Errorf("cannot save the cached pages of %s, so no loss was accepted; try again, or copy that file and remove it: %w", fs.pathOf(f), err)
		}
	}
	for _, f := range abandoned {
		fs.acceptAbandoned(f)
	}
	return nil
}

// ForgetAcceptance is for a token of AcceptLoss that has made its snapshot, and so will not come again.
func (fs *FS) ForgetAcceptance(v *volume.Volume, token string) {
	fs.o.Notes.remove(acceptanceKey(v, token))
}

// acceptanceKey is the key of a note that says which server a call of AcceptLoss has begun with.
func acceptanceKey(v *volume.Volume, token string) string {
	return fmt.Sprintf("%d.acceptance.%x", v.ID(), sha256.Sum256([]byte(token)))
}

// rescue repeats the writebacks that have failed with a server, as far as their pages are still cached.
// It leaves alone a file that is also changed past the cache, where a page that differs may be stale.
func (fs *FS) rescue(ctx context.Context, f *file) error {
	if !f.outlivedServer() || fs.o.Notes.get(lossKey(f)) != "" {
		return nil
	}
	permit := permitPrefix(f) + rand.Text()
	err := fs.o.Notes.replace(permit, "yes")
	if err != nil {
		return err
	}
	defer fs.o.Notes.remove(permit)
	if !fs.isCached(f) || f.isWrittenDirectly.Load() || fs.o.Notes.get(directKey(f)) != "" {
		return nil
	}
	return fusedev.Rescue(ctx, fs.pathOf(f), fs.o.Device, f.id, fs.o.Notes.path(permit))
}

// permitPrefix begins the key of each note that lets a rescue write a file's pages.
func permitPrefix(f *file) string { return fmt.Sprintf("%d.permit.%x.", f.directory.volume.ID(), f.id) }

// stopRescues must be called before a change that reaches the volume before it reaches the page
// cache. A rescue would take the older pages for lost stores, and undo the change.
func (fs *FS) stopRescues(f *file) {
	for _, key := range fs.o.Notes.keysWith(permitPrefix(f)) {
		fs.o.Notes.remove(key)
	}
}

// directKey is the key of a note that says that a file has been written with O_DIRECT.
func directKey(f *file) string { return fmt.Sprintf("%d.direct.%x", f.directory.volume.ID(), f.id) }

// noteDirectWrite must be called before such a write is made.
func (fs *FS) noteDirectWrite(f *file) {
	if !f.isWrittenDirectly.Load() {
		_ = fs.o.Notes.replace(directKey(f), "yes") // if it fails, the next server learns it from the next write
		f.isWrittenDirectly.Store(true)
		fs.stopRescues(f)
	}
}
