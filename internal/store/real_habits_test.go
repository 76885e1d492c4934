package store

import (
	"context"
	"testing"
)

// A creatingBucket ignores If-Match if there is no object, as MinIO 2025-01-20 does.
type creatingBucket struct{ *memoryBucket }

func (b creatingBucket) Replace(ctx context.Context, key string, data []byte, _ string) (string, error) {
	return "", b.Create(ctx, key, data)
}

func TestTheProbeOfARightLeavesNoObject(t *testing.T) {
	b := newMemoryBucket()
	wantError(t, "the probe", putBeside(t.Context(), creatingBucket{b}, "layers/r/0/a/key"), nil)
	if len(b.objects) > 0 {
		t.Errorf("it has left %v", b.objects)
	}
}
