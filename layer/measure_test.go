package layer

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

var guestDir = flag.String("guest", "", "a `directory` with a real guest's disk and memory, and its memory.before one command")

// cpuTime returns the least processor time that f takes in five runs, since a busy machine only adds to it.
func cpuTime(f func()) time.Duration {
	now := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	var times []time.Duration
	for range 5 {
		began := now()
		f()
		times = append(times, now()-began)
	}
	return slices.Min(times)
}

func chunksOf(m *Image, offsets []int64) (chunks []*Chunk, stored int64) {
	for _, offset := range offsets {
		for p := range m.Pieces(offset, BlockSize) {
			if p.Chunk != nil {
				chunks = append(chunks, p.Chunk)
			}
		}
	}
	chunks = SortChunks(chunks)
	for _, c := range chunks {
		stored += int64(c.Stored)
	}
	return chunks, stored
}

// TestMeasureChunkSizes prints the table of journal/layer-format-2.md.
func TestMeasureChunkSizes(t *testing.T) {
	if *guestDir == "" {
		t.Skip("it only prints, and needs -guest")
	}
	load := func(name string) []byte { return must(os.ReadFile(filepath.Join(*guestDir, name))) }
	memory := load("memory")
	before := load("memory.before")
	disk := load("disk")
	var everyPage, written []int64
	for at := int64(0); at < int64(len(memory)); at += BlockSize {
		everyPage = append(everyPage, at)
		if !bytes.Equal(memory[at:][:BlockSize], before[at:][:BlockSize]) {
			written = append(written, at)
		}
	}
	inputs := []Input{named("memory", memory), named("disk", disk)}
	fmt.Printf("Each file alone takes %d and %d bytes. The command wrote %d pages.\n",
		must(build(t, inputs[0])).Size, must(build(t, inputs[1])).Size, len(written))
	fmt.Println("| chunk KiB | encrypted | layer MiB | index KiB | build s | decode memory s | one chunk µs | faults | their MiB | their ms |")
	for _, row := range []struct {
		kib     int
		encrypt bool
	}{{16, false}, {32, false}, {64, false}, {64, true}, {128, false}, {256, false}} {
		b := newBuilder(t)
		b.Workers = 4
		b.chunkSize = row.kib << 10
		b.Encrypt = row.encrypt
		var o *Object
		building := cpuTime(func() { o = must(b.Build(t.Context(), inputs...)) })
		var s stack
		s.addObject(o)
		chain := s.open(t)
		decode := func(chunks []*Chunk) time.Duration {
			return cpuTime(func() { must(0, chain.Read(t.Context(), chunks, func(*Chunk, []byte) error { return nil })) })
		}
		every, _ := chunksOf(chain.Image("memory"), everyPage)
		faults, faulted := chunksOf(chain.Image("memory"), written)
		fill := decode(every)
		fmt.Printf("| %d | %t | %.1f | %d | %.2f | %.3f | %d | %d | %.1f | %d |\n", row.kib, row.encrypt, float64(o.Size)/(1<<20), chain.indexes[0].tailSize>>10,
			building.Seconds(), fill.Seconds(), fill.Microseconds()/int64(len(every)), len(faults), float64(faulted)/(1<<20), decode(faults).Milliseconds())
		if row.kib<<10 == ChunkSize && !row.encrypt {
			defer printWindows(faults)
		}
	}
}

// printWindows counts the requests that faults take if each fetches the aligned window around its chunk.
func printWindows(faults []*Chunk) {
	for window := int64(64 << 10); window <= 512<<10; window *= 2 {
		var requests, fetched, end int64
		for _, c := range faults {
			if c.End() > end {
				start := max(end, c.Offset/window*window)
				end = (c.End() + window - 1) / window * window
				requests++
				fetched += end - start
			}
		}
		fmt.Printf("With a window of %d KiB they take %d requests and %.1f MiB.\n", window>>10, requests, float64(fetched)/(1<<20))
	}
}
