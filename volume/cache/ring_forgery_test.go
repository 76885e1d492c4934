package cache

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/layer"
)

// forgedChunk returns a chunk that depends on n, though its blocks' checksums do
// not: any message that is followed by its own checksum has the same one.
func forgedChunk(n int64) []byte {
	body := bytes.Repeat([]byte{byte(n)}, block-4)
	forged := binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, castagnoli))
	return bytes.Repeat(forged, layer.MaxChunkSize/block)
}

func TestTheRingNeverGivesOneGuestsBlocksToAnother(t *testing.T) {
	const chunks = 41 // more than the ring has room for
	r := newCache(t, t.TempDir(), Options{DiskBytes: ringShare * ringStep}).ring
	var forged [chunks][]byte
	for n := range forged {
		forged[n] = forgedChunk(int64(n))
	}
	var latest atomic.Int64
	var done atomic.Bool
	var readers sync.WaitGroup
	readers.Go(func() {
		got := make([]byte, block)
		for !done.Load() {
			n := latest.Load()
			if r.read(chunkID{offset: n}, got, layer.MaxChunkSize-block) && !bytes.Equal(got, forged[n][:block]) {
				t.Errorf("chunk %d had the bytes of chunk %d", n, got[0])
				return
			}
		}
	})
	for i := range int64(2000) {
		latest.Store(i % chunks)
		r.add(chunkID{offset: i % chunks}, forged[i%chunks])
	}
	done.Store(true)
	readers.Wait()
}
