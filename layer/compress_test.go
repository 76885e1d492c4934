package layer

import (
	"bytes"
	"errors"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestAFrameChecksItsDecodedBytes(t *testing.T) {
	var c compressor
	data := bytes.Repeat(noise(100), 100)
	for _, e := range []effort{quick, thorough} {
		frame := must(c.compress(nil, data, e))
		if !bytes.Equal(must(decoder().DecodeAll(frame, nil)), data) {
			t.Error("the frame has other bytes")
		}
		frame[bytes.Index(frame, data[:50])] ^= 1
		if _, err := decoder().DecodeAll(frame, nil); !errors.Is(err, zstd.ErrCRCMismatch) {
			t.Errorf("a wrong literal: got %v", err)
		}
	}
}
