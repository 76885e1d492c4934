package volume_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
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
