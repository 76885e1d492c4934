package rows

import (
	"errors"
	"flag"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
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
		var applying time.Duration
		apply := func(batch *engine.Batch) {
			entry := engine.AppendCommit(nil, engine.Guard{Seq: r.Applied()}, batch)
			began := time.Now()
			_, err := r.Apply(engine.Position{Term: 1, Index: r.Applied() + 1}, entry)
			applying += time.Since(began)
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
		applying = 0
		for logged := 0; logged < size; {
			var batch engine.Batch
			for range 50 {
				workload.AddReference(&batch)
			}
			apply(&batch)
			logged += len(batch.Bytes())
		}
		b.ReportMetric(applying.Seconds(), "s-to-replay")
		b.ReportMetric(float64(r.current.Load().saved.Load().Size)/1e6, "MB-of-file")
		b.ReportMetric(float64(size)/1e6, "MB-of-log")
		check(r.Close())
	}
}
