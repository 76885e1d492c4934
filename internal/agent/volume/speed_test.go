package volume_test

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// BenchmarkDisk compares cached reads and writes of a volume's file with those of a local one.
func BenchmarkDisk(b *testing.B) {
	const size = 512 << 20
	h := newHost(b, startRepository(b, 1, 1))
	ctx := b.Context()
	plain, err := os.Create(filepath.Join(b.TempDir(), "plain"))
	must(b, err)
	defer plain.Close()
	v := create(b, h, "sandbox", map[string]int64{"stored": size, "written": size})
	stored := v.File("stored")
	written := v.File("written")
	fill := func(write func(p []byte, offset int64) (int, error)) {
		for offset := int64(0); offset < size; offset += 1 << 20 {
			data := noise(1 << 20)
			for i := range data {
				data[i] &= 0x0F // so that it has to be decompressed
			}
			_, err := write(data, offset)
			must(b, err)
		}
	}
	fill(plain.WriteAt)
	fill(func(p []byte, offset int64) (int, error) { return stored.WriteAt(ctx, p, offset) })
	publish(b, h, v)
	fill(func(p []byte, offset int64) (int, error) { return written.WriteAt(ctx, p, offset) })
	fill(func(p []byte, offset int64) (int, error) { return stored.ReadAt(ctx, p, offset) })

	for _, length := range []int64{4 << 10, 1 << 20} {
		for _, c := range []struct {
			name string
			call func(p []byte, offset int64) (int, error)
		}{
			{"read/local", plain.ReadAt},
			{"read/written", func(p []byte, offset int64) (int, error) { return written.ReadAt(ctx, p, offset) }},
			{"read/stored", func(p []byte, offset int64) (int, error) { return stored.ReadAt(ctx, p, offset) }},
			{"write/local", plain.WriteAt},
			{"write/volume", func(p []byte, offset int64) (int, error) { return written.WriteAt(ctx, p, offset) }},
		} {
			b.Run(fmt.Sprint(length>>10, "KiB/", c.name), func(b *testing.B) {
				p := noise(int(length))
				b.SetBytes(length)
				for b.Loop() {
					if _, err := c.call(p, rand.Int64N(size/length)*length); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
	b.Run("freeze", func(b *testing.B) {
		for range 1000 {
			checkpoint, err := v.Freeze()
			must(b, err)
			checkpoint.Discard()
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1000, "ns/op")
	})
}

// BenchmarkMemory has 20 volumes checkpoint at once, again and again, and reports the most heap in use.
func BenchmarkMemory(b *testing.B) {
	for _, limit := range []int64{64 << 20, 256 << 20, 1 << 40} {
		b.Run(fmt.Sprint(limit>>20, "MiB"), func(b *testing.B) {
			h := newHost(b, startRepository(b, 1, 1))
			h.options.MemoryBytes = limit
			h.restart()
			var busy sync.WaitGroup
			for i := range 20 {
				v := create(b, h, fmt.Sprint(i), map[string]int64{"disk": 0})
				busy.Go(func() { rewrite(b, h, v) })
			}
			b.ReportMetric(float64(peakHeapDuring(busy.Wait)>>20), "peak-MiB")
		})
	}
}

// rewrite takes enough checkpoints of the same 24 MiB for one to wait for a merge.
func rewrite(b *testing.B, h *host, v *volume.Volume) {
	data := make([]byte, 16*block)
	for range 4 {
		for offset := int64(0); offset < 24<<20; offset += int64(len(data)) {
			for at := 0; at < len(data); at += block {
				_, _ = cryptorand.Read(data[at:][:block/4]) // it never fails
			}
			if _, err := v.File("disk").WriteAt(b.Context(), data, offset); err != nil {
				b.Error(err)
			}
		}
		checkpoint, err := v.Freeze()
		if err == nil {
			_, err = checkpoint.Publish(h.ctx(), volume.PublishOptions{Last: true})
		}
		if err != nil {
			b.Error(err)
			return
		}
		if err := h.repository.sdk.DeleteSnapshot(b.Context(), v.Status().Snapshot); err != nil {
			b.Error(err)
		}
	}
}

func peakHeapDuring(wait func()) (peak uint64) {
	runtime.GC()
	done := make(chan struct{})
	go func() {
		wait()
		close(done)
	}()
	for {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		peak = max(peak, stats.HeapInuse)
		select {
		case <-done:
			return peak
		case <-time.After(5 * time.Millisecond):
		}
	}
}
