package bucketlog_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/bucketlog/logtest"
)

// A farBucket is 20 ms away.
type farBucket struct{ *logtest.Bucket }

func (b farBucket) Read(ctx context.Context, name string) ([]byte, error) {
	time.Sleep(20 * time.Millisecond)
	return b.Bucket.Read(ctx, name)
}

// layerRows returns three rows for each of some layers. They compress to about as much as a real catalog's.
func layerRows(first, layers int) *engine.Batch {
	var batch engine.Batch
	for serial := first; serial < first+layers; serial++ {
		key, value := binary.BigEndian.AppendUint64([]byte("l"), uint64(serial)), make([]byte, 110)
		rand.Read(value[:48])
		batch.Add(engine.Put, key, value)
		batch.Add(engine.Put, append(key, key...), nil)
		batch.Add(engine.Put, append(key, 's'), value[40:])
	}
	return &batch
}

// BenchmarkLoad loads 20 million layers, as 18 shards side by side, and throws the rows away.
// Each log is as large as its base, which is the worst case.
func BenchmarkLoad(b *testing.B) {
	const shards, layers, perPart, perSegment = 18, 20_000_000 / 18, 18_000, 280
	bucket := new(logtest.Bucket)
	archive := bucketlog.Archive{Repository: "repo", Bucket: farBucket{bucket}, Keys: logtest.Keys("root")}
	writer := archive.NewBase(1, "w", engine.Point{}, 0)
	for first := 0; first < layers; first += perPart {
		part, err := writer.Part(layerRows(first, perPart), 3*perPart)
		must(b, err)
		bucket.Set(part.Name, part.Data)
	}
	base, list, err := writer.Finish()
	must(b, err)
	bucket.Set(list.Name, list.Data)
	head := bucketlog.Head{Lineage: 1, Bases: []bucketlog.Base{base}}
	var chain []bucketlog.Segment
	for i := range layers {
		head.End.Index++
		head.Tail = append(head.Tail, engine.Entry{At: head.End, Data: engine.AppendCommit(nil, engine.Guard{Seq: uint64(i)}, layerRows(layers+i, 1))})
		if n := len(chain); len(head.Tail) == perSegment {
			segment, object, err := archive.SealSegment(1, "w", chain[n-min(n&-n, 256):], head.TailStart(), head.Tail)
			must(b, err)
			bucket.Set(object.Name, object.Data)
			head.Segment, head.Tail, chain = segment, nil, append(chain, segment)
		}
	}
	for b.Loop() {
		var loads sync.WaitGroup
		for range shards {
			loads.Go(func() {
				if _, err := archive.Load(b.Context(), head, func(*engine.Batch) error { return nil }); err != nil {
					b.Error(err)
				}
			})
		}
		loads.Wait()
	}
	b.ReportMetric(float64(shards*base.Stored)/1e9, "GB-of-bases")
	b.ReportMetric(float64(shards*len(chain)), "segments")
}
