package shipper

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// trimEvery is how often the bucket is listed, unless a head has let go of a base.
const trimEvery = time.Hour

// boundary returns the name before which objects are needless, or "" if none are. No later head names
// one of those, since each is made from the one that it replaces. Nothing is needless merely because no
// head names it: a later leader may be about to (G15). The caller has locked mu.
func (s *Shipper) boundary() string {
	if s.confirmed == nil || len(s.confirmed.Bases) < 2 {
		return ""
	}
	oldest := s.confirmed.Bases[0]
	return bucketlog.Boundary(oldest.Lineage, oldest.At.Index)
}

// trim deletes a page of needless objects.
func (s *Shipper) trim(ctx context.Context) (time.Duration, error) {
	s.mu.Lock()
	boundary := s.boundary()
	s.mu.Unlock()
	rest := min(trimEvery, max(s.Keep, time.Second))
	if boundary == "" || !s.MayDelete() {
		return rest, nil
	}
	objects, more, err := s.Store.List(ctx, s.trimmedTo)
	if err != nil {
		return 0, err
	}
	var doomed []string
	var last string
	for _, object := range objects {
		if object.Key >= boundary {
			more = false
			break
		}
		last = object.Key
		// The bases' ages protect only the log that the head knows of, and not one whose head was lost.
		_, ours := bucketlog.LineageOf(object.Key)
		if ours && s.Now().Sub(time.UnixMilli(object.Written)) >= s.Keep {
			doomed = append(doomed, object.Key)
		}
	}
	if len(doomed) > 0 {
		if err := s.Store.Delete(ctx, doomed); err != nil {
			return 0, err
		}
	}
	if !more || last == "" {
		s.trimmedTo = ""
		return rest, nil
	}
	s.trimmedTo = last
	return 0, nil
}
