package vmstate

import (
	"bytes"
	"compress/gzip"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark/tidemark/internal/base/textfile"
)

type kind int

const (
	unknown kind = iota
	state
	disk
	harmless
)

// A format is known by a mark, which begins at an offset, or up to slack bytes later.
type format struct {
	kind          kind
	mark          string
	offset, slack int
	// files is how many files it takes to have such a state, its memory and a disk.
	files int
	// isCommon says that data may well begin with the mark too.
	isCommon bool
}

// formats is searched in order, since a kernel may also have the mark of a boot sector.
var formats = []format{
	{kind: state, mark: "\x00\x00\x64\x86\x84\x19\x10\x07", slack: 24, files: 3}, // Firecracker on x86
	{kind: state, mark: "\x00\x00\xaa\xaa\x84\x19\x10\x07", slack: 24, files: 3}, // Firecracker on Arm
	{kind: state, mark: "QEVM\x00\x00\x00\x03", slack: 24, files: 2},             // QEMU, whose stream may include the memory
	{kind: state, mark: "LibvirtQemud", files: 2},
	{kind: state, mark: `{"snapshots":`, slack: 24, files: 3, isCommon: true}, // Cloud Hypervisor

	{kind: harmless, mark: "\x7fELF"},
	{kind: harmless, mark: "HdrS", offset: 514},   // Linux on x86
	{kind: harmless, mark: "ARM\x64", offset: 56}, // Linux on Arm
	{kind: harmless, mark: "07070"},               // cpio, as in an initrd
	{kind: harmless, mark: "_FVH", offset: 40},    // UEFI firmware
	{kind: harmless, mark: "\xd0\x0d\xfe\xed"},    // a device tree

	{kind: disk, mark: "\x55\xaa", offset: 510},          // a boot sector, a partition table or FAT
	{kind: disk, mark: "\x53\xef", offset: 1080},         // ext4
	{kind: disk, mark: "\xe2\xe1\xf5\xe0", offset: 1024}, // EROFS
	{kind: disk, mark: "\x10\x20\xf5\xf2", offset: 1024}, // F2FS
	{kind: disk, mark: "XFSB"},
	{kind: disk, mark: "_BHRfS_M", offset: 65600},
	{kind: disk, mark: "hsqs"},
	{kind: disk, mark: "CD001", offset: 32769},
	{kind: disk, mark: "SWAPSPACE2", offset: 4086},
	{kind: disk, mark: "LABELONE", offset: 512}, // LVM
	{kind: disk, mark: "LUKS\xba\xbe"},
	{kind: disk, mark: "QFI\xfb"}, // qcow2
	{kind: disk, mark: "KDMV"},    // VMDK
	{kind: disk, mark: "vhdxfile"},
}

func formatOf(start []byte) format {
	for _, f := range formats {
		window := start[min(len(start), f.offset):min(len(start), f.offset+f.slack+len(f.mark))]
		if bytes.Contains(window, []byte(f.mark)) {
			return f
		}
	}
	if isText(start) {
		return format{kind: harmless}
	}
	return format{}
}

// isText allows the control characters that a console's log has.
func isText(start []byte) bool {
	text, err := textfile.Decode(start)
	return err == nil && !bytes.ContainsFunc(text, func(r rune) bool { return r < '\a' || '\x10' <= r && r < '\x1b' })
}

func isBlank(start []byte) bool { return len(bytes.TrimLeft(start, "\x00")) == 0 }

// unpacked returns the first bytes inside gzip or zstd, or else its argument.
func unpacked(start []byte) []byte {
	const maxWindow, enough = 8 << 20, 4 << 10
	var inside io.Reader
	switch {
	case bytes.HasPrefix(start, []byte("\x1f\x8b")):
		reader, err := gzip.NewReader(bytes.NewReader(start))
		if err != nil {
			return start
		}
		inside = reader
	case bytes.HasPrefix(start, []byte("\x28\xb5\x2f\xfd")):
		reader, err := zstd.NewReader(bytes.NewReader(start), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxWindow))
		if err != nil {
			return start
		}
		defer reader.Close()
		inside = reader
	default:
		return start
	}
	content, err := io.ReadAll(io.LimitReader(inside, enough))
	if err != nil {
		return start
	}
	return content
}
