package cli

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidemark/tidemark/files"
)

// warnOfBackingFiles names each pushed qcow2 image whose backing file was not pushed with it.
// That is allowed, since the parent may have that file, or every host.
func warnOfBackingFiles(out io.Writer, pushed []files.File) {
	for _, f := range pushed {
		backing := backingFileOf(f.Path)
		isPushed := slices.ContainsFunc(pushed, func(other files.File) bool { return other.Name == filepath.Clean(backing) })
		if backing != "" && !isPushed {
			fmt.Fprintf(out, "tidemark: %q is a qcow2 overlay on %q, which this push has not stored; it needs that very file wherever it is restored\n", f.Name, backing)
		}
	}
}

// backingFileOf returns "" unless a file is a qcow2 image that has one.
func backingFileOf(path string) string {
	const magic, longestName = "QFI\xfb", 1023
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	var header struct {
		Magic      [4]byte
		Version    uint32
		NameOffset int64
		NameLength uint32
	}
	if binary.Read(file, binary.BigEndian, &header) != nil || string(header.Magic[:]) != magic {
		return ""
	}
	name := make([]byte, min(header.NameLength, longestName))
	if _, err := file.ReadAt(name, header.NameOffset); err != nil || header.NameOffset == 0 {
		return ""
	}
	return string(name)
}
