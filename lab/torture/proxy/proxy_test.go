package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/transport/mux"
	"github.com/tidemark/tidemark/lab/torture/history"
)

// A fault that silently did nothing would make every run pass, so these tests
// show that each one happens.

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newNetwork(t *testing.T) *Network {
	record := must(history.Create(filepath.Join(t.TempDir(), "history")))
	n := New(1, record)
	t.Cleanup(func() {
		n.Close()
		record.Close()
	})
	return n
}

func TestCallsSuffer(t *testing.T) {
	a := []string{"a"}
	b := []string{"b"}
	for name, c := range map[string]struct {
		cut         Cut
		disturbance Disturbance
		// How often the request had arrived when the caller returned, and after healing.
		answered     bool
		early, total int32
	}{
		"nothing":             {answered: true, early: 1, total: 1},
		"a cut of others":     {cut: Cut{From: []string{Clients}, To: b}, answered: true, early: 1, total: 1},
		"a reset on the way":  {cut: Cut{From: a, To: b, Reset: true}},
		"silence on the way":  {cut: Cut{From: a, To: b}},
		"silence coming back": {cut: Cut{From: b, To: a}, early: 1, total: 1},
		"a lost request":      {disturbance: Disturbance{MessageFault: LoseRequest, Share: 1, Delay: 0}},
		"a lost reply":        {disturbance: Disturbance{MessageFault: LoseReply, Share: 1, Delay: 0}, early: 1, total: 1},
		"a late request":      {disturbance: Disturbance{MessageFault: DelayRequest, Share: 1, Delay: time.Hour}, total: 1},
		"a late reply":        {disturbance: Disturbance{MessageFault: DelayReply, Share: 1, Delay: time.Hour}, early: 1, total: 1},
		"a repeat":            {disturbance: Disturbance{MessageFault: Repeat, Share: 1, Delay: time.Hour}, answered: true, early: 1, total: 2},
	} {
		for way, prepare := range map[string]way{"plain": plainly, "on a trunk": onAMux} {
			t.Run(name+", "+way, func(t *testing.T) {
				t.Parallel()
				var arrived atomic.Int32
				n := newNetwork(t)
				call := prepare(t, n, &arrived)
				n.Cut(c.cut)
				n.Disturb(c.disturbance)
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				err := call(ctx)
				if early := arrived.Load(); (err == nil) != c.answered || early != c.early {
					t.Errorf("arrived %d times, and the caller got error %v", early, err)
				}
				if c.cut.From == nil { // healing a cut races with the caller's leaving
					n.Heal()
				}
				if total := arrived.Load(); total != c.total {
					t.Errorf("arrived %d times in all, want %d", total, c.total)
				}
			})
		}
	}
}

// A way prepares a call from node a to node b, which counts its arrivals.
type way func(t *testing.T, n *Network, arrived *atomic.Int32) (call func(context.Context) error)

// nodeA is an HTTP client that says who it is.
type nodeA struct{ url string }

func (a nodeA) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set(api.FromHeader, a.url)
	return http.DefaultClient.Do(r)
}

func twoNodes(t *testing.T, n *Network, b http.Handler) (urlOfB string, a nodeA) {
	backend := httptest.NewServer(b)
	t.Cleanup(backend.Close)
	return must(n.FrontNode("b", backend.Listener.Addr().String())), nodeA{must(n.FrontNode("a", "unused"))}
}

func plainly(t *testing.T, n *Network, arrived *atomic.Int32) func(context.Context) error {
	url, a := twoNodes(t, n, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { arrived.Add(1) }))
	return func(ctx context.Context) error {
		_, err := a.Do(must(http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader("x"))))
		return err
	}
}

func onAMux(t *testing.T, n *Network, arrived *atomic.Int32) func(context.Context) error {
	url, a := twoNodes(t, n, mux.NewHandler(new(mux.Client), func(context.Context, string, http.Header, func(context.Context) error) (string, error) {
		arrived.Add(1)
		return "", nil
	}))
	client := mux.NewClient(url, a)
	t.Cleanup(client.Close)
	call := func(ctx context.Context) error {
		_, err := client.Release(ctx, &api.ReleaseRequest{Hold: "x"})
		return err
	}
	for deadline := time.Now().Add(time.Minute); call(t.Context()) != nil; { // b takes no plain calls
		if time.Now().After(deadline) {
			t.Fatal("no trunk gets through the proxy")
		}
	}
	arrived.Store(0)
	return call
}

func TestACutStallsAStreamUntilItEnds(t *testing.T) {
	echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprintln(conn, "ready")
		io.Copy(conn, buffered)
	}))
	defer echo.Close()
	n := newNetwork(t)
	conn := must(net.Dial("tcp", strings.TrimPrefix(must(n.FrontNode("b", echo.Listener.Addr().String())), "http://")))
	defer conn.Close()
	fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: b\r\nUpgrade: raft\r\n\r\n")
	lines := bufio.NewReader(conn)
	must(lines.ReadString('\n'))

	end := n.Cut(Cut{From: []string{"b"}, To: []string{Clients}})
	fmt.Fprintln(conn, "hello")
	conn.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
	if line, err := lines.ReadString('\n'); err == nil {
		t.Fatalf("%q came through the cut", line)
	}
	end()
	conn.SetReadDeadline(time.Time{})
	if line := must(lines.ReadString('\n')); line != "hello\n" {
		t.Fatalf("got %q", line)
	}
}

func TestTheStoreMisbehaves(t *testing.T) {
	account := localtest.Bucket(t)
	n := newNetwork(t)
	ctx := t.Context()
	url := must(n.FrontStore("store", strings.TrimPrefix(account.URL, "http://"), func() config.Store { return account }))
	s3 := must(minio.NewCore(strings.TrimPrefix(url, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(account.AccessKey, account.SecretKey, ""), Region: "us-east-1", MaxRetries: 1}))
	put := func(ctx context.Context, key string) error {
		_, err := s3.Client.PutObject(ctx, account.Bucket, key, strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err
	}
	list := func() (minio.ListBucketV2Result, error) {
		return s3.ListObjectsV2(account.Bucket, "", "", "", "", 1000)
	}
	deleteAll := func() (failed int) {
		objects := make(chan minio.ObjectInfo, 100)
		for _, object := range must(list()).Contents {
			objects <- object
		}
		close(objects)
		for range s3.RemoveObjects(ctx, account.Bucket, objects, minio.RemoveObjectsOptions{}) {
			failed++
		}
		return failed
	}
	during := func(m MessageFault, share float64, happened func() bool) {
		t.Helper()
		defer n.Disturb(Disturbance{MessageFault: m, Share: share, Delay: time.Hour})()
		if !happened() {
			t.Errorf("mishap %d did not happen", m)
		}
	}
	count := func() int { return len(must(list()).Contents) }
	for i := range 19 {
		must(0, put(ctx, fmt.Sprint("key", i*7919)))
	}

	during(SlowDown, 1, func() bool { return put(ctx, "refused") != nil })
	during(LosePutReply, 1, func() bool { return put(ctx, "unconfirmed") != nil && count() == 20 })
	during(ShortListing, 1, func() bool { return count() == 2 && must(list()).IsTruncated })
	during(BrokenListing, 1, func() bool {
		_, err := list()
		return err != nil
	})
	during(StaleListing, 1, func() bool { return put(ctx, "new") == nil && count() == 20 })
	must(0, s3.RemoveObject(ctx, account.Bucket, "new", minio.RemoveObjectOptions{}))
	for messageFault, key := range map[MessageFault]string{DenyLayer: "layers/a", DenyOwnObject: "tidemark/a"} {
		must(0, put(ctx, key))
		during(messageFault, 1, func() bool {
			_, err := s3.StatObject(ctx, account.Bucket, key, minio.StatObjectOptions{})
			return minio.ToErrorResponse(err).StatusCode == http.StatusNotFound
		})
		must(s3.StatObject(ctx, account.Bucket, key, minio.StatObjectOptions{}))
		must(0, s3.RemoveObject(ctx, account.Bucket, key, minio.RemoveObjectOptions{}))
	}
	during(FailKeys, 0.5, func() bool { return deleteAll() > 0 && count() > 0 && count() < 20 })
	during(LoseDeleteReply, 1, func() bool { return deleteAll() > 0 && count() == 0 })
	must(0, put(ctx, "doomed"))
	during(LateDelete, 1, func() bool { return deleteAll() > 0 && count() == 1 })
	during(LatePut, 1, func() bool { return put(ctx, "late") != nil && count() == 1 })
	n.Heal()
	if left := must(list()).Contents; len(left) != 1 || left[0].Key != "late" {
		t.Errorf("after the late requests the bucket has %v", left)
	}
}
