package shard

import (
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/store"
)

// uploads is the outcome of an AddLayers.
type uploads struct {
	catalog.Added
	// urlsEnd is the store's time at which the URLs must expire, or zero if no quota limits them.
	urlsEnd time.Time
}

// allowUploads ends a decision that has added or found some layers. If they count against a quota,
// it records for how long their URLs will work, so that none of them is deleted before then.
func (s *Shard) allowUploads(tx *catalog.Tx, req *api.AddLayersRequest, added catalog.Added, err error) (uploads, error) {
	allowed := uploads{Added: added}
	if err != nil || !req.Presign || added.Hold.Released || s.URLTime == nil {
		return allowed, err
	}
	life := tenants.FirstURLLife
	if req.Hold != "" {
		life = tenants.RenewedURLLife
	}
	now := s.URLTime()
	for _, l := range added.Layers {
		if l.State == schema.Open && tx.Usage().LimitsUploads(l.Payer.Namespace) {
			tx.Tenants().NoteURL(l.ID.Serial, req.Caller.GetCredential(), now.UnixMilli(), life)
			allowed.urlsEnd = now.Add(life)
		}
	}
	return allowed, nil
}

// urlLife returns for how long URLs that are signed now may work. After a slow commit that is
// negative. The caller then gets URLs that have expired, and renews them.
func (s *Shard) urlLife(u uploads) time.Duration {
	if u.urlsEnd.IsZero() {
		return store.TransferLife
	}
	return time.Duration(u.urlsEnd.UnixMilli()-s.URLTime().UnixMilli()) * time.Millisecond
}
