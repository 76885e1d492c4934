package volumefs

import "github.com/tidemark/tidemark/internal/agent/volume"

// ImageInode returns the inode number of a mapped memory file.
func ImageInode(image *volume.Image) uint64 { return nodeID(image.ID(), "") }

// FileInodes returns the inode numbers of those writable files of a volume that a process may have
// open.
func (fs *FS) FileInodes(v *volume.Volume) []uint64 {
	d := fs.directoryOf(v)
	if d == nil {
		return nil
	}
	var inodes []uint64
	for _, f := range d.allFiles() {
		inodes = append(inodes, f.id)
	}
	return inodes
}
