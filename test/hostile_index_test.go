// The race detector multiplies a program's memory, so make test runs this file without it.

//go:build !race

package test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/layer"
)

// indexOnlyLayer returns a layer with no data. Its file "scattered" has so many single blocks
// of zeros, each of which takes two bytes of the index, and its file "state" is empty.
func indexOnlyLayer(extents int) client.Source {
	const wholeFile = 1 // the mode in which holes are zeros
	file := func(name string, extents int) []byte {
		b := binary.AppendUvarint(nil, uint64(len(name)))
		b = append(b, name...)
		b = binary.AppendUvarint(b, wholeFile)
		b = binary.AppendUvarint(b, uint64(2*block*extents))
		b = binary.AppendUvarint(b, uint64(extents))
		return append(b, bytes.Repeat([]byte{1, 1<<2 + 1}, extents)...) // a gap of one block, and one block of zeros
	}
	noKeysNoChunksTwoFiles := []byte{0, 0, 2}
	tail := slices.Concat(noKeysNoChunksTwoFiles, file("scattered", extents), file("state", 0))
	tail = binary.BigEndian.AppendUint32(tail, uint32(len(tail)))
	tail = append(tail, "TMF2"...)
	sum := layer.SumOf(tail)
	descriptor := binary.BigEndian.AppendUint32(sum[:], uint32(len(tail)))
	descriptor = binary.BigEndian.AppendUint32(descriptor, 0) // no block has data
	return client.Bytes("files2:"+base64.RawURLEncoding.EncodeToString(descriptor), tail)
}

// The test is not parallel, because a command's peak memory is at least that of the process which started it.
func TestHostileIndexesCostARestoreLessThanOneGiB(t *testing.T) {
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	restore := func(extents, code int) (output, dir string) {
		source := indexOnlyLayer(extents)
		snapshot, err := w.add("", source, source, source, source).Publish(w.ctx, w.namespace(), nil)
		w.check(err)
		dir = w.TempDir()
		cmd := w.command(localtest.Binary(w), "restore", snapshot.Id, dir, "state")
		output = w.run(cmd, code)
		peakMiB := cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss >> 10
		t.Logf("four layers of %d extents took %d MiB", extents, peakMiB)
		w.expect(peakMiB <= 1024, "more than 1 GiB of memory")
		return output, dir
	}

	// This chain uses nearly all of the budget.
	_, dir := restore(7_400_000, 0)
	w.wantDir(dir, map[string][]byte{"state": {}})

	output, dir := restore(16<<20, 4)
	w.wantText(output, layer.ErrIndexTooLarge.Error())
	_, err := os.Stat(filepath.Join(dir, "state"))
	w.expect(errors.Is(err, os.ErrNotExist), "a file from a chain that was refused")
}
