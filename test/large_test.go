//go:build large

package test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/local/localtest"
)

var (
	throughputMiB    = flag.Int("mib", 2048, "the size of TestThroughput's file")
	throughputRounds = flag.Int("rounds", 5, "how often TestThroughput repeats each copy")
	throughputData   = flag.String("data", "noise,compressible,mixed", "what TestThroughput copies")
)

// compressibleBytes is how much of each MiB compresses to about a half. The rest is noise.
var compressibleBytes = map[string]int{"noise": 0, "mixed": 512 << 10, "compressible": 1 << 20}

func (w *world) largeFile(mib int, data string) string {
	compressible, known := compressibleBytes[data]
	w.expect(known, "an unknown kind of data")
	f, err := os.CreateTemp(w.TempDir(), "")
	w.check(err)
	random := rand.NewChaCha8([32]byte{})
	buf := make([]byte, 1<<20)
	for range mib {
		random.Read(buf)
		for i := 0; i < compressible; i += 256 {
			copy(buf[i+128:i+256], buf[i:])
		}
		_, err := f.Write(buf)
		w.check(err)
	}
	w.check(errors.Join(f.Sync(), f.Close()))
	return f.Name()
}

func (w *world) digest(path string) []byte {
	f, err := os.Open(path)
	w.check(err)
	defer f.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, f)
	w.check(err)
	return sum.Sum(nil)
}

// unhurried runs a command with no deadline but the test's, and also returns its peak memory in MiB.
func (w *world) unhurried(args ...string) (string, int64) {
	cmd := exec.CommandContext(w.Context(), localtest.Binary(w), args...)
	cmd.Env = w.command("tidemark").Env
	return w.run(cmd, 0), cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss >> 10
}

func largeWorld(t *testing.T) *world {
	w := enter(t, startCluster(t, 3, 2, time.Hour))
	w.ctx = t.Context()
	t.Cleanup(func() { w.ctx = context.Background() })
	return w
}

func TestSixGiB(t *testing.T) {
	w := largeWorld(t)
	measured := func(args ...string) string {
		began := time.Now()
		out, peak := w.unhurried(args...)
		t.Logf("%-7s %5.1f s, %d MiB of memory at most", args[0], time.Since(began).Seconds(), peak)
		w.expect(peak < 512, "too much memory")
		return out
	}
	path := w.largeFile(6<<10, "noise")
	dir := w.TempDir()
	base := measured("push", "disk="+path)
	w.expect(w.chain(base)[0].Spec.Size > 6<<30, "a smaller layer")

	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	w.check(err)
	for offset := int64(0); offset < 6<<30; offset += 1 << 20 {
		_, err := f.WriteAt([]byte("changed"), offset)
		w.check(err)
	}
	w.check(f.Close())
	child := measured("push", "--parent", base, "disk="+path)
	w.expect(w.chain(child)[1].Spec.Size < 25<<20, "more than the 24 MiB of changed blocks")
	want := w.digest(path)
	w.check(os.Remove(path))

	restore := func(snapshot string) {
		measured("restore", snapshot, dir)
		w.expect(bytes.Equal(w.digest(filepath.Join(dir, "disk")), want), "other bytes")
		w.check(os.Remove(filepath.Join(dir, "disk")))
	}
	restore(child)
	w.check(w.sdk.DeleteSnapshot(w.ctx, base))
	restore(measured("squash", child))
}

// A plain copies a file with an S3 client and nothing else: in one request, or
// in as many at once as the SDK makes. It hashes nothing, and starts no process.
type plain struct {
	*world
	s3       *minio.Client
	size     int64
	parallel bool
}

const plainPart, plainWidth = 8 << 20, 16

// objects visits the key and the range of each object of the copy, side by side.
func (p plain) objects(visit func(key string, offset, length int64) error) error {
	step := p.size
	if p.parallel {
		step = plainPart
	}
	var group errgroup.Group
	group.SetLimit(plainWidth)
	for offset := int64(0); offset < p.size; offset += step {
		group.Go(func() error { return visit(fmt.Sprint("plain/", offset), offset, min(step, p.size-offset)) })
	}
	return group.Wait()
}

func (p plain) upload(path string) {
	f, err := os.Open(path)
	p.check(err)
	defer f.Close()
	p.check(p.objects(func(key string, offset, length int64) error {
		options := minio.PutObjectOptions{DisableContentSha256: true, DisableMultipart: true}
		_, err := p.s3.PutObject(p.ctx, p.store.Bucket, key, io.NewSectionReader(f, offset, length), length, options)
		return err
	}))
}

func (p plain) remove() {
	p.check(p.objects(func(key string, _, _ int64) error {
		return p.s3.RemoveObject(p.ctx, p.store.Bucket, key, minio.RemoveObjectOptions{})
	}))
}

// download syncs the file, as a restore does.
func (p plain) download(path string) {
	f, err := os.Create(path)
	p.check(err)
	err = p.objects(func(key string, offset, _ int64) error {
		body, _, _, err := minio.Core{Client: p.s3}.GetObject(p.ctx, p.store.Bucket, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		_, err = io.CopyBuffer(io.NewOffsetWriter(f, offset), body, make([]byte, 256<<10))
		return err
	})
	p.check(errors.Join(err, f.Sync(), f.Close()))
}

// TestThroughput prints its figures, and asserts none. The copies take turns,
// so that all meet the same machine.
func TestThroughput(t *testing.T) {
	w := largeWorld(t)
	s3, err := minio.New(strings.TrimPrefix(w.store.URL, "http://"),
		&minio.Options{Creds: credentials.NewStaticV4(w.store.AccessKey, w.store.SecretKey, ""), Region: "us-east-1"})
	w.check(err)
	for data := range strings.SplitSeq(*throughputData, ",") {
		path := w.largeFile(*throughputMiB, data)
		dir := w.TempDir()
		restored := filepath.Join(dir, "disk")
		rates := map[string][]float64{}
		timed := func(name string, f func()) {
			began := time.Now()
			f()
			rates[name] = append(rates[name], float64(*throughputMiB)/time.Since(began).Seconds())
			_ = os.Remove(restored) // only a download makes it
		}
		for range *throughputRounds {
			for way, parallel := range map[string]bool{"one request": false, "parallel": true} {
				p := plain{w, s3, int64(*throughputMiB) << 20, parallel}
				timed("up, "+way, func() { p.upload(path) })
				timed("down, "+way, func() { p.download(restored) })
				p.remove()
			}
			var snapshot string
			timed("up, tidemark", func() { snapshot, _ = w.unhurried("push", "disk="+path) })
			timed("down, tidemark", func() { w.unhurried("restore", snapshot, dir) })
			chain := w.chain(snapshot)
			w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot))
			w.waitUntilGone(chain...)
		}
		load, _ := os.ReadFile("/proc/loadavg")
		fmt.Printf("%d MiB, %s, load average %.5s; MiB/s as median (least to most)\n", *throughputMiB, data, load)
		printRates(rates)
		w.check(os.Remove(path))
	}
}

func printRates(rates map[string][]float64) {
	for _, direction := range []string{"up", "down"} {
		var medians []float64
		for _, way := range []string{"one request", "parallel", "tidemark"} {
			r := slices.Sorted(slices.Values(rates[direction+", "+way]))
			medians = append(medians, r[len(r)/2])
			fmt.Printf("  %-4s %-11s %5.0f (%.0f to %.0f)\n", direction, way, r[len(r)/2], r[0], r[len(r)-1])
		}
		fmt.Printf("  %-4s tidemark has %.0f%% of the faster plain copy; round by round:", direction, 100*medians[2]/max(medians[0], medians[1]))
		for i, rate := range rates[direction+", tidemark"] {
			fmt.Printf(" %.0f", 100*rate/max(rates[direction+", one request"][i], rates[direction+", parallel"][i]))
		}
		fmt.Println()
	}
}
