package engine

import "bytes"

// A QuickReader is a Reader with the reads that every call makes. Rows that are in memory answer
// them without allocating. No method keeps a slice that it is given.
type QuickReader interface {
	Reader

	// AppendValue appends the key's value to buffer.
	AppendValue(buffer, key []byte) (_ []byte, found bool, err error)

	// Count counts the keys that start with a prefix, up to a limit. The prefix is not empty.
	Count(prefix []byte, limit int) (int, error)

	// Follow reads a row, and then each row whose key step returns, until step returns nil. It
	// reports false if one of them is absent. A value is valid only during its step. Commits may
	// have to wait for Follow, so step must be quick, and must not read any rows itself.
	Follow(key []byte, step func(value []byte) (next []byte)) (found bool, err error)
}

// A Prefetcher is a Reader whose rows are in memory.
type Prefetcher interface {
	// Prefetch brings the rows at some keys into the CPU's cache.
	Prefetch(keys [][]byte)
}

// Prefetch calls the rows' Prefetch, if they have one.
func Prefetch(rows Reader, keys [][]byte) {
	if prefetcher, ok := rows.(Prefetcher); ok && len(keys) > 1 {
		prefetcher.Prefetch(keys)
	}
}

// A Skimmer is a Reader with quicker reads of many rows. Skim is a Scan of one table.
// Its rows are not from one moment, and it may leave out those that have Ended.
// As with Follow, visit must be quick, and must not read any rows itself.
type Skimmer interface {
	Prefetcher
	Skim(from, to []byte, visit func(key, value []byte) bool) error

	// FollowAll is Follow from many keys at once, which is several times as quick for each. Step is told from which
	// of them it has come, and that element of keys is then the row's. It may leave out any row, as if that were absent.
	FollowAll(keys [][]byte, step func(i int, value []byte) (next []byte)) error
}

// FollowAll calls the rows' FollowAll if they have one, and otherwise their Follow.
func FollowAll(rows Reader, keys [][]byte, step func(i int, value []byte) (next []byte)) error {
	if skimmer, ok := rows.(Skimmer); ok {
		return skimmer.FollowAll(keys, step)
	}
	for i, key := range keys {
		if _, err := Quick(rows).Follow(key, func(value []byte) []byte { return step(i, value) }); err != nil {
			return err
		}
	}
	return nil
}

// Skim calls the rows' Skim if they have one, and otherwise their Scan.
func Skim(rows Reader, from, to []byte, visit func(key, value []byte) bool) error {
	if skimmer, ok := rows.(Skimmer); ok {
		return skimmer.Skim(from, to, visit)
	}
	return rows.Scan(from, to, visit)
}

// Quick returns rows itself if that is a QuickReader, and otherwise one that uses its Get and Scan.
func Quick(rows Reader) QuickReader {
	if quick, ok := rows.(QuickReader); ok {
		return quick
	}
	return plainReader{rows}
}

type plainReader struct{ Reader }

func (r plainReader) AppendValue(buffer, key []byte) ([]byte, bool, error) {
	value, found, err := r.Get(key)
	return append(buffer, value...), found, err
}

func (r plainReader) Count(prefix []byte, limit int) (n int, err error) {
	if limit <= 0 {
		return 0, nil
	}
	err = r.Scan(prefix, PrefixEnd(prefix), func(_, _ []byte) bool {
		n++
		return n < limit
	})
	return n, err
}

func (r plainReader) Follow(key []byte, step func([]byte) []byte) (bool, error) {
	for key != nil {
		value, found, err := r.Get(key)
		if err != nil || !found {
			return false, err
		}
		key = step(value)
	}
	return true, nil
}

// PrefixEnd returns the first key after all that start with a prefix, whose first byte is printable.
func PrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
