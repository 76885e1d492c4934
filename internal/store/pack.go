package store

import (
	"crypto/sha256"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// PackGets is PresignGet for a whole chain, and builds no URL. It returns nil if a bucket cannot sign in that way.
func (l *Layers) PackGets(chain []schema.Entry) (*api.PackedURLs, error) {
	p := &api.PackedURLs{Places: make([]uint32, 0, len(chain)), Signatures: make([]byte, 0, len(chain)*sha256.Size)}
	// These have the bucket and the signer of each place.
	buckets := make([]int, 0, 4)
	signers := make([]*s3.GetSigner, 0, 4)
	key := make([]byte, 0, 96)
	for i := range chain {
		e := &chain[i]
		bucket := e.ID.Bucket(len(l.guards))
		place := slices.Index(buckets, bucket)
		if place < 0 {
			signer, err := s3.SignGets(l.guards[bucket].Bucket)
			if signer == nil {
				return nil, err
			}
			place = len(buckets)
			buckets = append(buckets, bucket)
			signers = append(signers, signer)
			p.Prefixes = append(p.Prefixes, signer.BeforeKey)
			p.Queries = append(p.Queries, signer.AfterKey)
		}
		for n := range e.Spec.Objects() {
			if n == 0 {
				key = l.repository.AppendKey(key[:0], e.ID)
			} else {
				key = append(key[:0], l.repository.PartKey(e.ID, e.Spec.PartNumber(n))...)
			}
			p.Places = append(p.Places, uint32(place))
			p.Signatures = signers[place].Append(p.Signatures, key)
		}
	}
	for _, signer := range signers {
		signer.Release()
	}
	return p, nil
}
