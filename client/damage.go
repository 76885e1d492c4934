package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
)

const (
	// A Hold reports a layer at most once in reportEvery, however many of its reads fail.
	reportEvery = 30 * time.Second
	// reportTimeout is how long a read that has failed waits for the cluster to hear of it.
	reportTimeout = 2 * time.Second
)

// ReportDamage has the cluster read Chain()[i] back, so that it confirms no more snapshots on a damaged layer.
// Call it if bytes from ReadRange fail your own check, as package layer does. The Hold itself reports
// each ErrMissing and ErrCorrupt. A report that no node hears within 2 s is dropped.
func (h *Hold) ReportDamage(ctx context.Context, i int) {
	if i < 0 || i >= len(h.layers) {
		return
	}
	h.signing.Lock()
	isDue := time.Since(h.reported[i]) >= reportEvery
	if isDue {
		if h.reported == nil {
			h.reported = map[int]time.Time{}
		}
		h.reported[i] = time.Now()
	}
	h.signing.Unlock()
	if !isDue {
		return
	}
	// Another read that has met the same damage may cancel ctx at any moment.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
	defer cancel()
	_, _ = h.c.rpc.GetLayer(ctx, &api.GetLayerRequest{Layer: h.layers[i].Id, Suspect: true, CitedHolds: []string{h.ID()}})
}

// readFailed returns the error for a read of Chain()[i], and reports any sign of damage.
func (h *Hold) readFailed(ctx context.Context, i int, err error) error {
	if errors.Is(err, ErrMissing) || errors.Is(err, ErrCorrupt) {
		h.ReportDamage(ctx, i)
	}
	return fmt.Errorf("reading layer %s: %w", h.layers[i].Id, err)
}
