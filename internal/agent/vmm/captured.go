package vmm

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"

	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

// capturedFile lists the pages in which a volume's memory may differ from the file that its VM
// maps. If such a page stops being dirty, as after MADV_DONTNEED, the VM sees the mapped file's
// bytes again, and the next checkpoint must record that as a change.
//
// The list is a file of the volume, so that it lasts exactly as long as the captured pages do. It
// contains the head of the mapped chain, a newline, a pageSet, and a checksum of those. A fork
// inherits the list but ignores it, because the fork maps a different head.
const capturedFile = ".tidemark.captured"

// MaxMemory is the size of the largest memory file. A capture needs a few pageSets of it, which
// have 32 MiB each at this size.
const MaxMemory = 1 << 40

func readCaptured(ctx context.Context, v *volume.Volume) (pageSet, error) {
	image := v.Mapped()
	set := newPageSet(image.Size())
	file := v.File(capturedFile)
	if file == nil {
		return set, nil
	}
	data, err := readAtMost(ctx, file, int64(len(set))+pageSize) // a page is enough for the head and the checksum
	if err != nil {
		return nil, err
	}
	body := data[:max(0, len(data)-crc32.Size)]
	intact := bytes.Equal(data, withChecksum(body))
	head, pages, _ := bytes.Cut(body, []byte("\n"))
	switch {
	case intact && string(head) != image.Head():
		return set, nil
	case intact && len(pages) == len(set):
		return pages, nil
	default:
		// The list was forgotten, or the agent was killed while it wrote it. Capturing every page is
		// slow, but correct.
		set.add(0, image.Size())
		return set, nil
	}
}

// maxRevertedRuns bounds the memory for the extents of reverted pages, since the list may be a stranger's.
const maxRevertedRuns = 1 << 20

// revertedPages returns the pages that a checkpoint must take from the mapped file. Those were captured before, and
// are no longer dirty. If they are too scattered it returns all that are not dirty, which is slow but correct.
func revertedPages(before, dirty pageSet, fileSize int64) pageSet {
	reverted := before.without(dirty)
	if reverted.runs() <= maxRevertedRuns {
		return reverted
	}
	reverted.add(0, fileSize)
	return reverted.without(dirty)
}

// ForgetCaptured makes the next capture of a QEMU record every page. That is necessary once anybody
// else has written to the volume's memory.
func ForgetCaptured(v *volume.Volume) error {
	_, err := v.CreateFile(capturedFile)
	if errors.Is(err, fs.ErrExist) {
		return v.File(capturedFile).Truncate(0)
	}
	return err
}

func writeCaptured(checkpoint *volume.Checkpoint, image *volume.Image, set pageSet) error {
	return checkpoint.SetFile(capturedFile, encodeCaptured(image, set))
}

// writeCapturedNow is writeCaptured for a volume that has not been frozen yet.
func writeCapturedNow(ctx context.Context, v *volume.Volume, set pageSet) error {
	file, err := v.CreateFile(capturedFile)
	if errors.Is(err, fs.ErrExist) {
		file = v.File(capturedFile)
	}
	if file == nil {
		return err
	}
	content := encodeCaptured(v.Mapped(), set)
	size := int64(len(content))
	err = file.Add(ctx, []layer.Extent{{Length: size}}, bytes.NewReader(content))
	if err != nil || file.Size() == size {
		return err
	}
	return file.Truncate(size)
}

func encodeCaptured(image *volume.Image, set pageSet) []byte {
	return withChecksum(append([]byte(image.Head()+"\n"), set...))
}

func withChecksum(body []byte) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(body), crc32.ChecksumIEEE(body))
}
