package bucketlog

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
)

// These are for a mirror, which keeps a shard's writes in objects of its own.

// CountParts returns how many parts a base has, and the point from which the log continues it.
func (a Archive) CountParts(ctx context.Context, base Base) (int, engine.Point, error) {
	m, err := a.readManifest(ctx, base)
	return len(m.Parts), m.Point, err
}

// ReadPart returns the rows in one part of a base. The first is 0.
func (a Archive) ReadPart(ctx context.Context, base Base, n int) (*engine.Batch, error) {
	m, err := a.readManifest(ctx, base)
	if err != nil {
		return nil, err
	}
	if n >= len(m.Parts) {
		return nil, fmt.Errorf("the base %s has no part %d", base.Name, n)
	}
	contents, err := a.read(ctx, m.Parts[n])
	return engine.BatchOf(contents), err
}

// SealCopy is SealOther under the key of the log's new objects. OpenOther undoes it.
func (a Archive) SealCopy(name string, writes *engine.Batch) ([]byte, error) {
	return a.seal(name, "", writes.Bytes())
}
