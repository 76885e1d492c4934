package layer

import (
	"sort"
)

// A WrongChunk is the ErrCorrupt of stored bytes that do not match their chunk's checksum.
type WrongChunk struct {
	// Start and End are offsets in the layer's object.
	Start, End int64
	error
}

func (w *WrongChunk) Unwrap() error { return w.error }

// openChunk decrypts and verifies the stored bytes of a chunk. The payload uses the memory of buf, which may be stored.
func (x *index) openChunk(chunk *Chunk, buf, stored []byte) (payload []byte, err error) {
	payload, err = x.open(buf, stored)
	if err != nil || payloadSum(payload, int(chunk.Size)) != chunk.sum {
		return nil, &WrongChunk{chunk.Offset, chunk.End(), corrupt("the chunk at byte %d does not match its checksum", chunk.Offset)}
	}
	return payload, nil
}

// CheckStored verifies the chunks that lie wholly within some stored bytes of layer i, and leaves those bytes as they are.
func (c *Chain) CheckStored(i int, stored []byte, offset int64) error {
	buffer := chunkBuffers.Get().(*chunkBuffer)
	defer chunkBuffers.Put(buffer)
	x := c.indexes[i]
	first := sort.Search(len(x.chunks), func(n int) bool { return x.chunks[n].Offset >= offset })
	for n := first; n < len(x.chunks) && x.chunks[n].End() <= offset+int64(len(stored)); n++ {
		chunk := &x.chunks[n]
		if _, err := x.openChunk(chunk, buffer[:], stored[chunk.Offset-offset:chunk.End()-offset]); err != nil {
			return err
		}
	}
	return nil
}
