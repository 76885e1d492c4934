package localstore_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// BenchmarkLifeOfAnObject reports the rate of each kind of request, and the
// store's CPU time for one. Each round uploads, verifies, reads and deletes a
// set of 8 KiB layers, so later rounds meet a file system that has had churn.
//
//	go test -run - -bench Life -benchtime 5x ./internal/store/localstore
func BenchmarkLifeOfAnObject(b *testing.B) {
	const objects, batch = 20_000, 100
	cluster := localtest.Start(b, local.Options{StoresOnly: true})
	bucket, err := s3.New(cluster.Buckets()[0])
	if err != nil {
		b.Fatal(err)
	}
	data := make([]byte, 8<<10)
	rand.Read(data)
	sum := sha256.Sum256(data)
	keys := make([]string, objects)
	phases := []struct {
		name      string
		step      int
		do        func(i int) error
		wall, cpu time.Duration
	}{
		{name: "put", step: 1, do: func(i int) error { return upload(bucket, keys[i], data) }},
		{name: "head", step: 1, do: func(i int) error { return bucket.Verify(b.Context(), keys[i], int64(len(data)), sum) }},
		{name: "get", step: 1, do: func(i int) error {
			get, err := bucket.PresignGet(keys[i], time.Hour)
			return errors.Join(err, send(http.MethodGet, get, nil))
		}},
		{name: "delete", step: batch, do: func(i int) error { return errors.Join(bucket.Delete(b.Context(), keys[i:i+batch])...) }},
	}
	serial := uint64(0)
	for b.Loop() {
		for i := range keys {
			serial++
			keys[i] = ids.Repository("bench").Key(ids.Layer{Shard: ids.Shard(i % 4), Serial: serial})
		}
		for n := range phases {
			p := &phases[n]
			var requests errgroup.Group
			requests.SetLimit(128)
			began := time.Now()
			used := cpuTime(b, cluster.Stores()[0])
			for i := 0; i < objects; i += p.step {
				requests.Go(func() error { return p.do(i) })
			}
			if err := requests.Wait(); err != nil {
				b.Fatal(err)
			}
			p.wall += time.Since(began)
			p.cpu += cpuTime(b, cluster.Stores()[0]) - used
		}
	}
	for _, p := range phases {
		b.ReportMetric(float64(serial)/p.wall.Seconds(), p.name+"/s")
		b.ReportMetric(float64(p.cpu.Microseconds())/float64(serial), "cpu-µs/"+p.name)
	}
}

func cpuTime(b *testing.B, p *local.Process) time.Duration {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID()))
	if err != nil {
		b.Fatal(err)
	}
	fields := strings.Fields(string(stat))
	user, _ := strconv.Atoi(fields[13])
	system, _ := strconv.Atoi(fields[14])
	return time.Duration(user+system) * 10 * time.Millisecond
}

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

func upload(bucket s3.Bucket, key string, data []byte) error {
	put, err := bucket.PresignPut(key, int64(len(data)), sha256.Sum256(data), time.Hour)
	return errors.Join(err, send(http.MethodPut, put, data))
}

func send(method string, t s3.Transfer, body []byte) error {
	req, err := http.NewRequest(method, t.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	for name, value := range t.Headers {
		req.Header.Set(name, value)
	}
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if _, err := io.Copy(io.Discard, resp.Body); err != nil || resp.StatusCode == http.StatusOK {
		return err
	}
	return errors.New(resp.Status)
}
