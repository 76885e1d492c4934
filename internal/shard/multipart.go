package shard

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"math/bits"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/parts"
	"github.com/tidemark/tidemark/internal/store"
)

const (
	// These are the powers of two within S3's limits on a part.
	minPartSize, maxPartSize = 8 << 20, 4 << 30
	// maxParts is for all layers of a request, so that their URLs fit in a reply.
	maxParts = 512
)

// partShift checks a layer's size and the size of its parts.
func (f *form) partShift(l *api.LayerSpec) uint8 {
	switch size, part := l.GetSize(), l.GetPartSize(); {
	case part == 0:
		if size < 0 || size > maxLayerSize {
			f.reject("layers.size", "use 0 to %d bytes, or upload in parts", int64(maxLayerSize))
		}
	case part < minPartSize || part > maxPartSize || part&(part-1) != 0:
		f.reject("layers.part_size", "use 0, or a power of two from %d to %d", minPartSize, int64(maxPartSize))
	case size <= part || size > maxParts*part:
		f.reject("layers.size", "use enough for 2 to %d parts", maxParts)
	default:
		return uint8(bits.TrailingZeros64(uint64(part)))
	}
	return 0
}

// checkParts makes sure that each layer's checksum is that of its parts. So
// the fingerprint and the row, which have only the former, stand for them all.
func (f *form) checkParts(layers []*api.LayerSpec, specs []catalog.Spec) {
	total := 0
	for i, spec := range specs {
		declared := len(layers[i].GetPartSha256())
		if total += declared; declared == 0 && spec.PartShift == 0 {
			continue
		}
		if sums := partSums(layers[i]); spec.PartShift == 0 || len(sums) != parts.Count(spec.Size, spec.PartSize()) {
			f.reject("layers.part_sha256", "give part_size, and each part's SHA-256 as 64 hex digits")
		} else if parts.Join(sums) != spec.SHA256 {
			f.reject("layers.sha256", "with parts, give the SHA-256 of their SHA-256s")
		}
	}
	if total > maxParts {
		f.reject("layers.part_sha256", "use at most %d parts in one request", maxParts)
	}
}

// partSums returns nil if any is malformed.
func partSums(l *api.LayerSpec) (sums [][sha256.Size]byte) {
	for _, text := range l.GetPartSha256() {
		sum, err := hex.DecodeString(text)
		if err != nil || len(sum) != sha256.Size {
			return nil
		}
		sums = append(sums, [sha256.Size]byte(sum))
	}
	return sums
}

// presignParts returns nil if there is nothing left to upload. It comes after
// the decision, so a store that fails here decides nothing.
func (s *Shard) presignParts(ctx context.Context, l catalog.Layer, declared *api.LayerSpec) (*api.Transfer, error) {
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	m, err := s.Store.PresignParts(ctx, l, partSums(declared))
	if errors.Is(err, store.ErrExists) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	reply := transferReply(m.Complete)
	reply.Upload = m.ID
	for _, part := range m.Parts {
		reply.Parts = append(reply.Parts, transferReply(part))
	}
	return reply, nil
}
