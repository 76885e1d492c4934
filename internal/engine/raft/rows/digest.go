package rows

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

const (
	// digestBytes bounds the work of one digest, however large the shard is.
	digestBytes = 1 << 20
	keptDigests = 8
)

// A Digest is a checksum of the rows in [From, Next). Next is nil if the range reaches the last
// row.
type Digest struct {
	cluster.Digest
	From, Next []byte
}

type digests struct {
	busy   sync.Mutex
	mu     sync.Mutex
	recent []Digest
}

// Digests returns the last few digests, the newest last.
func (r *Rows) Digests() []Digest {
	r.digests.mu.Lock()
	defer r.digests.mu.Unlock()
	return r.digests.recent
}

// startDigest checksums the rows as they are now, in the background. A replica that is replaying
// its log skips some.
func (r *Rows) startDigest(index uint64, from []byte) {
	if !r.digests.busy.TryLock() {
		return
	}
	view, err := r.View()
	if err != nil {
		r.digests.busy.Unlock()
		return
	}
	digest := Digest{From: append([]byte(nil), from...)}
	go func() {
		defer r.opts.Breaker.Catch()
		defer r.digests.busy.Unlock()
		defer view.Close()
		sum := xxhash.New()
		size := 0
		sizes := make([]byte, 0, 2*binary.MaxVarintLen64)
		err := view.scan(digest.From, func(key, value []byte) bool {
			if size >= digestBytes {
				digest.Next = bytes.Clone(key)
				return false
			}
			if bytes.Equal(key, stateKey) {
				value = value[:stateWithoutTerm] // so that replicas agree during an upgrade
			}
			size += len(key) + len(value)
			sum.Write(binary.AppendUvarint(binary.AppendUvarint(sizes, uint64(len(key))), uint64(len(value))))
			sum.Write(key)
			sum.Write(value)
			return true
		})
		if err != nil {
			return
		}
		digest.Digest = cluster.Digest{Index: index, Sum: sum.Sum64()}
		r.digests.mu.Lock()
		defer r.digests.mu.Unlock()
		r.digests.recent = append(r.digests.recent[max(0, len(r.digests.recent)+1-keptDigests):], digest)
	}()
}
