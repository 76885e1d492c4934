package files

import (
	"context"

	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/layer"
)

// A hedgedSource repeats a read that is late, so that one stalled connection does not hold up a whole restore.
type hedgedSource struct {
	layer.Source
	reads hedge.Transfers
}

// openHedged is layer.OpenWith with hedged reads. A cache hedges by itself.
func openHedged(ctx context.Context, source layer.Source, o layer.OpenOptions) (*layer.Chain, error) {
	if _, isCached := source.(layer.RetryingSource); !isCached {
		o.Key = layer.KeyOf(source)
		source = &hedgedSource{Source: source}
	}
	return layer.OpenWith(ctx, source, o)
}

// ReadRange implements layer.Source.
func (s *hedgedSource) ReadRange(ctx context.Context, i int, p []byte, offset int64) error {
	repeated, err := hedge.Transfer(ctx, &s.reads, int64(len(p)), func(ctx context.Context, _ *hedge.Try) ([]byte, error) {
		if !hedge.IsRepeat(ctx) {
			return nil, s.Source.ReadRange(ctx, i, p, offset)
		}
		own := make([]byte, len(p))
		return own, s.Source.ReadRange(ctx, i, own, offset)
	})
	copy(p, repeated)
	return err
}

// ReportDamage implements layer.ReportingSource.
func (s *hedgedSource) ReportDamage(ctx context.Context, i int) { layer.ReportDamage(ctx, s.Source, i) }
