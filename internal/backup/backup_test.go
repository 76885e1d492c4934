package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// Real backups are read by TestStoredDataOpens, in package test.

type objects struct {
	Store
	byName map[string][]byte
}

func (o objects) ReadOwn(_ context.Context, name string) ([]byte, error) {
	if o.byName[name] == nil {
		return nil, s3.ErrMissing
	}
	return o.byName[name], nil
}

func TestADamagedBackupIsRefused(t *testing.T) {
	encoder, _ := zstd.NewWriter(nil) // it has no options that could be wrong
	part := encoder.EncodeAll([]byte("rows"), nil)
	hash := fmt.Sprintf("%x", sha256.Sum256(part))
	whole := map[string][]byte{
		"backups/ID/0/" + hash: part,
		"backups/done/ID":      encoder.EncodeAll(fmt.Appendf(nil, `{"state": "Cg==", "parts": [{"sha256": %q}]}`, hash), nil),
	}
	read := func(byName map[string][]byte) error {
		return Read(t.Context(), objects{byName: byName}, "ID", 0, func(*engine.Batch) error { return nil })
	}
	if err := read(whole); err != nil {
		t.Fatal(err)
	}
	for name, data := range whole {
		flipped := slices.Clone(data)
		flipped[len(data)/2] ^= 1
		for i, wrong := range [][]byte{nil, data[:len(data)/2], flipped, encoder.EncodeAll([]byte("{}"), nil)} {
			harmed := maps.Clone(whole)
			harmed[name] = wrong
			if err := read(harmed); !errors.Is(err, ErrDamaged) {
				t.Errorf("with damage %d to %s, it gave %v", i, name, err)
			}
		}
	}
}
