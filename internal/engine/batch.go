package engine

import (
	"encoding/binary"
	"errors"
)

// CommitBytes is the size at which a batch is full. The decision that fills it may pass that size,
// and one background decision may follow.
const CommitBytes = 512 << 10

// ErrCorruptBatch means that a batch's bytes are not a list of writes.
var ErrCorruptBatch = errors.New("corrupt batch")

// An Op is a kind of write.
type Op byte

// The values are stored in logs, and must not change.
const (
	Put    Op = 1
	Delete Op = 2
)

// A Batch is a list of writes, which take effect in order. The zero value is
// an empty batch.
type Batch struct {
	data []byte
}

// BatchOf returns the batch that had these Bytes.
func BatchOf(data []byte) *Batch { return &Batch{data} }

// Bytes returns the batch in encoded form.
func (b *Batch) Bytes() []byte { return b.data }

// Add appends a write, and copies key and value.
func (b *Batch) Add(op Op, key, value []byte) {
	b.data = append(b.data, byte(op))
	b.data = append(binary.AppendUvarint(b.data, uint64(len(key))), key...)
	b.data = append(binary.AppendUvarint(b.data, uint64(len(value))), value...)
}

// Each visits the writes in order, until visit fails.
func (b *Batch) Each(visit func(op Op, key, value []byte) error) error {
	for at := 0; at < len(b.data); {
		op, key, value, next := b.At(at)
		if next == 0 {
			return ErrCorruptBatch
		}
		if err := visit(op, key, value); err != nil {
			return err
		}
		at = next
	}
	return nil
}

// At returns the write that begins at an offset in Bytes, and the offset after it. That is 0 if the write is corrupt.
func (b *Batch) At(offset int) (op Op, key, value []byte, next int) {
	data := b.data
	op = Op(data[offset])
	if op < Put || op > Delete {
		return 0, nil, nil, 0
	}
	const short = 0x80 // Nearly all lengths are below this, and so take one byte.
	if keyAt := offset + 2; keyAt <= len(data) && data[keyAt-1] < short {
		keyEnd := keyAt + int(data[keyAt-1])
		if keyEnd < len(data) && data[keyEnd] < short {
			if end := keyEnd + 1 + int(data[keyEnd]); end <= len(data) {
				return op, data[keyAt:keyEnd:keyEnd], data[keyEnd+1 : end : end], end
			}
		}
	}
	key, afterKey, keyOK := cut(data[offset+1:])
	value, afterValue, valueOK := cut(afterKey)
	if !keyOK || !valueOK {
		return 0, nil, nil, 0
	}
	return op, key, value, len(data) - len(afterValue)
}

func cut(data []byte) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil, nil, false
	}
	end := n + int(size)
	return data[n:end:end], data[end:], true
}
