package rows

import (
	"errors"
	"flag"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/engine/tables"
)

var layers = flag.Int("layers", 1_000_000, "in the shard of BenchmarkRestart")

// BenchmarkRestart times one replica's checkpoint, its load, and the replay of the longest log that may follow it.
func BenchmarkRestart(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		opts := testOptions(b.TempDir())
		r, err := Open(opts)
		check(err)
		apply := func(batch *engine.Batch) {
			entry := engine.AppendCommit(nil, engine.Guard{Seq: r.Applied()}, batch)
			_, err := r.Apply(engine.Position{Term: 1, Index: r.Applied() + 1}, entry)
			check(err)
		}
		workload := enginetest.NewWorkload(*layers)
		workload.Fill(apply)

		began := time.Now()
		check(errors.Join(r.Flush(), r.Close()))
		b.ReportMetric(time.Since(began).Seconds(), "s-to-save")
		began = time.Now()
		r, err = Open(opts)
		check(err)
		b.ReportMetric(time.Since(began).Seconds(), "s-to-load")

		size := int(r.CheckpointSize())
		replay := r.Replay()
		var applying time.Duration
		for logged := 0; logged < size; logged += tables.LoadBytes {
			var segment [][]byte
			for bytes := 0; bytes < tables.LoadBytes; {
				var batch engine.Batch
				for range 50 {
					workload.AddReference(&batch)
				}
				segment = append(segment, engine.AppendCommit(nil, engine.Guard{Seq: r.Applied() + uint64(len(segment))}, &batch))
				bytes += len(batch.Bytes())
			}
			began := time.Now()
			check(replay.Apply(after(r.Applied(), segment)))
			applying += time.Since(began)
		}
		b.ReportMetric(applying.Seconds(), "s-to-replay")
		b.ReportMetric(float64(r.current.Load().saved.Load().Size)/1e6, "MB-of-file")
		b.ReportMetric(float64(size)/1e6, "MB-of-log")
		check(r.Close())
	}
}
