package s3

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
)

func clientOf(t *testing.T, url string) *Client {
	bucket, err := New(config.Store{URL: url, Bucket: "bucket", Prefix: "a team", AccessKey: "a", SecretKey: "s"})
	if err != nil {
		t.Fatal(err)
	}
	return bucket.(*Client)
}

func TestGlanceAgreesWithHead(t *testing.T) {
	for _, start := range []func(*httptest.Server){(*httptest.Server).Start, (*httptest.Server).StartTLS} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			folder, name := path.Split(r.URL.Path)
			if name == "absent" || folder != "/bucket/a team/" || r.Header.Get("X-Amz-Checksum-Mode") != "ENABLED" {
				w.WriteHeader(http.StatusNotFound)
				return
			}
			w.Header().Set("Content-Length", fmt.Sprint(len(name)))
			w.Header().Set("Etag", `"`+name+`"`)
			w.Header().Set("Last-Modified", "Fri, 08 Jan 2027 12:00:00 GMT")
			if name == "summed" {
				w.Header()["x-amz-checksum-sha256"] = []string{base64.StdEncoding.EncodeToString([]byte(strings.Repeat("s", 32)))}
			}
		}))
		var conns atomic.Int32
		server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			conns.Add(1)
			return ctx
		}
		start(server)
		defer server.Close()
		s := clientOf(t, server.URL)
		s.glances.tls = server.Client().Transport.(*http.Transport).TLSClientConfig
		s.transport.TLSClientConfig = s.glances.tls

		keys := []string{"summed", "absent", "plain"}
		for range 2 {
			for i, got := range Glance(t.Context(), s, keys) {
				want, err := s.Head(t.Context(), keys[i])
				if (got == nil) != (err != nil) || got != nil && *got != want {
					t.Errorf("%s: got %+v, want %+v (%v)", keys[i], got, want, err)
				}
			}
		}
		if len(s.glances.idle) != 1 || conns.Load() > 4 {
			t.Errorf("%d connections were opened, and %d kept", conns.Load(), len(s.glances.idle))
		}
	}
}

func TestGlanceTrustsOnlyPlainReplies(t *testing.T) {
	const plain = "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n"
	for replies, want := range map[string]int{
		plain + plain:                2,
		plain:                        1,
		plain + plain[:len(plain)-2]: 1,
		"HTTP/1.1 200 OK\r\nContent-Length: 1\r\nConnection: close\r\n\r\n" + plain: 1,
		"HTTP/1.1 100 Continue\r\n\r\n" + plain + plain:                             0,
		"HTTP/1.1 503 Slow Down\r\nContent-Length: 1\r\n\r\n" + plain:               0,
		"HTTP/1.1 404 Not Found\r\nContent-Length: 4\r\n\r\nbody" + plain:           0,
		"HTTP/1.1 200 OK\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\n":      0,
	} {
		ours, theirs := net.Pipe()
		go io.Copy(io.Discard, theirs)
		conn := &glanceConn{Conn: ours, replies: bufio.NewReader(strings.NewReader(replies))}
		heads := make([]*Head, 2)
		err := conn.exchange(heads)
		ours.Close()
		for i, head := range heads {
			if (head != nil) != (i < want) || (err == nil) != (want == 2) && want > 0 {
				t.Errorf("%q: head %d is %v, and the error %v", replies, i, head, err)
			}
		}
	}
}

func TestOnlyANearStoreGetsPipelinedRequests(t *testing.T) {
	for takes, want := range map[time.Duration]int{20 * time.Millisecond: 1, time.Millisecond: 4, 50 * time.Microsecond: maxRunLength} {
		var g glanceConns
		conn, _ := net.Pipe()
		g.giveBack(&glanceConn{Conn: conn}, takes)
		if got := g.runLength(); got != want {
			t.Errorf("a store that takes %v gets runs of %d", takes, got)
		}
		for range maxFailedRuns {
			g.noteRun(false)
		}
		if got := g.runLength(); got != 1 {
			t.Errorf("a store that answers only a run's first request gets runs of %d", got)
		}
	}
}
