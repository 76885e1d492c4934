package volumefs

import "github.com/tidemark/tidemark/volume"

// ImageInode returns the inode number of a mapped memory file.
func ImageInode(image *volume.Image) uint64 { return nodeID(image.ID(), "") }

// FileInodes returns the inode numbers of a volume's writable files.
func FileInodes(v *volume.Volume) []uint64 {
	var inodes []uint64
	for _, file := range v.Files() {
		inodes = append(inodes, nodeID(v.ID(), file.Name()))
	}
	return inodes
}
