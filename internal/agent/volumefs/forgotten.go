package volumefs

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// A kernel that cannot resend requests loses the opens and releases that a server had taken when it
// died. Their handles would keep an image's hold for ever, and look just like those of a running VM.
//
// The kernel knows the difference, because it keeps a file's inode only while the file is in use or has a
// cached name. So such a server drops the names of closed volumes, and then asks whether the inode is left.

// forgottenInterval is how often the kernel is asked about the images that no volume has.
const forgottenInterval = time.Second

// dropImageName has the kernel forget the memory file's name in a volume's directory.
func (fs *FS) dropImageName(d *directory) {
	if !fs.losesRequests || d.image == nil {
		return
	}
	select {
	case <-fs.o.Pusher.DropName(d.id, d.image.content.Name(), fs.anyPathOf(d.image)):
	case <-time.After(time.Second): // it goes on in the background
	}
}

// hasOnlyLostHandles reports whether the kernel proves that a node which seems to be open is not.
func (fs *FS) hasOnlyLostHandles(node uint64) bool {
	return fs.losesRequests && fs.o.Pusher.IsForgotten(node)
}

// imageHasOnlyLostHandles is the same for the memory file of a volume that is about to be closed.
func (fs *FS) imageHasOnlyLostHandles(d *directory) bool {
	fs.dropImageName(d)
	return fs.hasOnlyLostHandles(d.image.id)
}

// anyPathOf returns the path of an image in one of its volumes, or "" if it has none.
func (fs *FS) anyPathOf(i *image) string {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if len(i.paths) == 0 {
		return ""
	}
	return i.paths[0]
}

// ReleaseForgotten releases the images that only lost handles keep, until ctx ends. Call it after BeginServing.
func (fs *FS) ReleaseForgotten(ctx context.Context) {
	for fs.losesRequests && clock.Sleep(ctx, forgottenInterval) {
		// The handles are listed first, so that one which is opened after the kernel's answer stays.
		for id, handles := range fs.o.Handles.all() {
			i, exists := fs.node(nodeID(id, "")).(*image)
			if !exists || fs.anyPathOf(i) != "" {
				continue
			}
			if fs.hasOnlyLostHandles(i.id) {
				for _, handle := range handles {
					fs.closeImage(i, handle)
				}
			}
		}
	}
}
