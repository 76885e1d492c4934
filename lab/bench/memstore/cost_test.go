package memstore

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// BenchmarkNodesRequests measures what one object costs a node and the store together. Run it with -cpu 1.
func BenchmarkNodesRequests(b *testing.B) {
	store, _ := start(b, b.TempDir(), Settings{})
	bucket := connect(b, store)
	ctx := b.Context()
	var keys []string
	for i := range s3.PageSize {
		keys = append(keys, fmt.Sprintf("layers/0123456789abcdef/0/a/l0-%016d", i))
		check(b, bucket.Create(ctx, keys[i], nil))
	}
	measure := func(name string, objects int, request func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				request()
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*objects), "µs/object")
		})
	}
	measure("Head", 1, func() { _, _ = bucket.Head(ctx, keys[0]) })
	measure("Glance/1", 1, func() { s3.Glance(ctx, bucket, keys[:1]) })
	measure("Glance/32", 32, func() { s3.Glance(ctx, bucket, keys[:32]) })
	measure("PresignPut", 1, func() { _, _ = bucket.PresignPut(keys[0], 8192, [32]byte{}, s3.TransferLife) })
	measure("List", s3.PageSize, func() { _, _, _ = bucket.List(ctx, "layers/", "") })
	measure("Delete/100", 100, func() { bucket.Delete(ctx, keys[:100]) })
}
