package engine

import (
	"encoding/binary"
	"errors"
)

// CommitBytes is the size at which a batch is full. The decision that fills it may pass that size,
// and one background decision may follow.
const CommitBytes = 512 << 10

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
	for rest := b.data; len(rest) > 0; {
		op := Op(rest[0])
		key, afterKey, keyOK := cut(rest[1:])
		value, afterValue, valueOK := cut(afterKey)
		if !keyOK || !valueOK || op < Put || op > Delete {
			return errors.New("corrupt batch")
		}
		if err := visit(op, key, value); err != nil {
			return err
		}
		rest = afterValue
	}
	return nil
}

func cut(data []byte) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil, nil, false
	}
	end := n + int(size)
	return data[n:end:end], data[end:], true
}
