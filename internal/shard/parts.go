package shard

import (
	"crypto/sha256"
	"encoding/hex"
	"math/bits"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/parts"
)

const (
	// A part's size is a power of two, and one PUT carries at most 5 GiB.
	minPartSize = 64 << 10
	maxPartSize = 4 << 30
	// maxSmallParts is how many parts a layer may have, unless they are of the
	// largest size. It bounds the URLs in a pin's reply.
	maxSmallParts = 32
	// maxParts is for all layers of a request, so that their URLs fit in a reply.
	maxParts = ids.MaxParts
)

// partShift checks a layer's size and the size of its parts.
func (f *form) partShift(l *api.LayerSpec) uint8 {
	size := l.GetSize()
	part := l.GetPartSize()
	switch {
	case part == 0:
		if size < 0 || size > maxLayerSize {
			f.reject("layers.size", "use 0 to %d bytes, or upload in parts", int64(maxLayerSize))
		}
	case part < minPartSize || part > maxPartSize || part&(part-1) != 0:
		f.reject("layers.part_size", "use 0, or a power of two from %d to %d", minPartSize, int64(maxPartSize))
	case size <= part || size > maxParts*part:
		f.reject("layers.size", "use enough for 2 to %d parts", maxParts)
	case size > maxSmallParts*part && part < maxPartSize:
		f.reject("layers.part_size", "use at most %d parts, or parts of %d bytes", maxSmallParts, int64(maxPartSize))
	default:
		return uint8(bits.TrailingZeros64(uint64(part)))
	}
	return 0
}

// checkParts makes sure that each layer's checksum is that of its parts. So the fingerprint and the
// row need only the layer's checksum to cover those of all its parts.
func (f *form) checkParts(layers []*api.LayerSpec, specs []schema.Spec) {
	total := 0
	for i, spec := range specs {
		declared := len(layers[i].GetPartSha256())
		total += declared
		if declared == 0 && spec.PartShift == 0 {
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

// spreadParts marks the layers in parts that ask to be spread over prefixes, if the buckets allow that.
func (s *Shard) spreadParts(layers []*api.LayerSpec, specs []schema.Spec) {
	for i, l := range layers {
		if l.GetSpread() && specs[i].PartShift != 0 && s.Store.CanSpread() {
			specs[i].PartShift |= schema.SpreadParts
		}
	}
}

// partSums decodes the checksums of a layer's parts. It returns nil if any is malformed.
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

// presignUpload allows the upload of each of a layer's objects.
func (s *Shard) presignUpload(l schema.Layer, declared *api.LayerSpec) (*api.Transfer, error) {
	sums := [][sha256.Size]byte{l.Spec.SHA256}
	if l.Spec.PartShift != 0 {
		sums = partSums(declared)
	}
	puts, err := s.Store.PresignPut(l, sums)
	return transferReply(puts), err
}
