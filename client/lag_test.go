package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// If the store has really lost an upload, its sender must get a final refusal in the end, so that it stores the data again.
func TestADraftStopsDoubtingTheStoreInTheEnd(t *testing.T) {
	for _, age := range []time.Duration{storeLag - 50*time.Millisecond, 2 * storeLag} {
		d := &Draft{uploadedAt: time.Now().Add(-age)}
		err := d.outlastDenials(t.Context(), func(ctx context.Context, uploaded bool) error {
			if !uploaded {
				return api.LayerNotSealed
			}
			<-ctx.Done()
			return ctx.Err()
		})
		if !errors.Is(err, api.LayerNotSealed) {
			t.Errorf("%v after the upload, got the error %v", age, err)
		}
	}
}
