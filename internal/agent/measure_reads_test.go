//go:build large

package agent_test

import (
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/lab/slowstore"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A distantStore is a slow store that may also limit the downloads from each prefix.
type distantStore struct {
	perSecond       atomic.Int64
	limits          sync.Map
	served, refused atomic.Int64
}

func (s *distantStore) download(out http.ResponseWriter, r *http.Request, store http.Handler) {
	if perSecond := s.perSecond.Load(); perSecond > 0 {
		limit, _ := s.limits.LoadOrStore(path.Dir(r.URL.Path), rate.NewLimiter(rate.Limit(perSecond), int(perSecond)))
		if !limit.(*rate.Limiter).Allow() {
			s.refused.Add(1)
			time.Sleep(slowstore.Delay)
			http.Error(out, "slow down", http.StatusServiceUnavailable)
			return
		}
	}
	s.served.Add(1)
	store.ServeHTTP(out, r)
}

func newDistantWorld(t *testing.T) (*world, *distantStore) {
	store := &distantStore{}
	slow, tap := slowstore.New(), &storetap.Tap{Download: store.download}
	t.Cleanup(slow.Close)
	t.Cleanup(tap.Close)
	return startWorld(t, 1, open, func(c *config.Node) {
		for _, front := range []func(string, string) (string, error){slow.Front, tap.Front} {
			url, err := front("store1", path.Base(c.Stores[0].URL))
			if err != nil {
				t.Fatal(err)
			}
			c.Stores[0].URL = url
		}
	}), store
}

func TestMeasureColdRandomReadsOfADisk(t *testing.T) {
	w, store := newDistantWorld(t)
	data := noise(measuredDiskBytes)
	snapshot := w.push(files{"disk": data})
	for range *rounds {
		h := w.startHost()
		h.open("vm", snapshot)
		disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDONLY|unix.O_DIRECT, 0)
		w.check(err)
		store.served.Store(0)
		got := make([]byte, page)
		began := time.Now()
		for range 2000 {
			offset := rand.IntN(len(data)/page) * page
			_, err := disk.ReadAt(got, int64(offset))
			w.check(err)
			w.wantBytes("a page", got, data[offset:][:page])
		}
		t.Logf("2,000 reads took %v and %d requests", time.Since(began), store.served.Load())
		w.check(disk.Close())
		h.close("vm")
	}
}

// Eight hosts get their share of what S3 serves to 2,000. Each VM answers once it has read 3 MiB of a working set of 24 MiB.
func TestMeasureAHerd(t *testing.T) {
	const hosts = 8
	w, store := newDistantWorld(t)
	memory := noise(512 * mib)
	for offset := 0; offset < len(memory); offset += page {
		clear(memory[offset+page/3 : offset+page]) // A guest's memory compresses about as well.
	}
	var hot []int
	for _, chunk := range rand.Perm(len(memory) / (16 * page))[:24*mib/(16*page)] {
		for i := range 16 {
			hot = append(hot, (16*chunk+i)*page)
		}
	}
	builder := w.startHost()
	builder.open("template", builder.learn(w.push(files{"memory": memory, "state": noise(100)}), hot...))
	snapshot := builder.volume("checkpoint", "template", "--as-is", "--template")
	var herd []host
	for range hosts {
		herd = append(herd, w.startHost())
	}
	store.served.Store(0)
	store.perSecond.Store(5500 * hosts / 2000)
	answers := make([]time.Duration, hosts)
	began := time.Now()
	var running sync.WaitGroup
	for i, h := range herd {
		running.Go(func() {
			vm := h.resumeVM("vm", snapshot)
			for pages := range slices.Chunk(hot, 8) {
				got, err := vm.read(pages[0], page)
				w.check(err)
				w.wantBytes("a page", got, memory[pages[0]:][:page])
			}
			answers[i] = time.Since(began).Round(time.Millisecond)
		})
	}
	running.Wait()
	slices.Sort(answers)
	t.Logf("the first answers took %v; the store served %d requests, and refused %d", answers, store.served.Load(), store.refused.Load())
}
