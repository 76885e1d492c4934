package bucketlog

import (
	"context"

	"github.com/tidemark/tidemark/internal/engine"
)

// These are for a reader that wants some of the entries, and no rows.

// ReadSegment returns the segments just before one, oldest first, and its own entries.
func (a Archive) ReadSegment(ctx context.Context, s Segment) (earlier []Segment, _ []engine.Entry, _ error) {
	return a.readSegment(ctx, s)
}

// PointOf returns the point from which the log continues a base.
func (a Archive) PointOf(ctx context.Context, base Base) (engine.Point, error) {
	m, err := a.readManifest(ctx, base)
	return m.Point, err
}
