package test

import (
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"

// TestHostileCallers waits out the node's real timeouts, for all its callers at once.
func TestHostileCallers(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	node := w.cluster.Nodes()[0]
	host := w.issue(certs.Order{Role: certs.Host, Name: "a"})
	user := w.issue(certs.Order{Role: certs.User, Name: "u", Namespaces: []string{"u"}})
	doomed := w.issue(certs.Order{Role: certs.Host, Name: "b"})
	const upgrade = "GET /trunk HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: tidemark-trunk/4\r\nTidemark-Protocol: 4\r\n\r\n"
	const stalledPost = "POST " + api.RepositoryServiceGetNameProcedure + " HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 1048576\r\n\r\n"
	stranger := &tls.Config{RootCAs: host.ClientTLS().RootCAs}
	strangerOverHTTP2 := &tls.Config{RootCAs: stranger.RootCAs, NextProtos: []string{"h2"}}

	mustEnd := map[string]net.Conn{
		"an idle stranger":           w.say(node, stranger, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n"),
		"an idle stranger on HTTP/2": w.say(node, strangerOverHTTP2, http2Preface),
		"a stalled body":             w.say(node, host.ClientTLS(), stalledPost),
		"a stalled frame":            w.say(node, host.ClientTLS(), upgrade+"\x00\x01\x00\x00\x00\x00\x00\x01\x02"),
		"a revoked trunk":            w.say(node, doomed.ClientTLS(), upgrade),
	}
	idleMux := w.say(node, host.ClientTLS(), upgrade)
	w.revoke(doomed)

	// Decoded, each of these requests would take about fifty times its size.
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	fmt.Fprintf(zipper, `{"layers":[%s{}]}`, strings.Repeat("{},", 340_000))
	w.check(zipper.Close())
	bomb := &api.AddLayersRequest{Layers: make([]*api.LayerSpec, 500_000)}
	for caller, want := range map[*bearer]string{user: "may not call", host: "more than 4096 values"} {
		_, text := w.ask(caller.http, http.MethodPost, node.URL+api.RepositoryServiceAddLayersProcedure, zipped.String(), "Content-Encoding", "gzip")
		if !strings.Contains(text, want) {
			w.Errorf("JSON from a %s got %.200s", caller.Role, text)
		}
		line := w.muxTo(node, caller.http)
		onMux(w, line.Release, &api.ReleaseRequest{})
		if _, err := line.AddLayers(w.ctx, bomb); !strings.Contains(fmt.Sprint(err), want) {
			w.Errorf("the trunk of a %s got %.200v", caller.Role, err)
		}
	}

	// One user fills its share of the memory with requests that never end.
	// They are sent side by side, because the node ends each of them after 20 s.
	var senders sync.WaitGroup
	for range 14 {
		senders.Go(func() {
			for range 10 {
				w.say(node, user.ClientTLS(), stalledPost+strings.Repeat(" ", 600<<10))
			}
		})
	}
	senders.Wait()
	eventually(w, "status names the user", func() bool {
		status, _ := w.command(localtest.Binary(w), "status").CombinedOutput() // it fails if there is a problem
		return bytes.Contains(status, []byte(user.ID))
	})
	w.restore(w.publish("", 1))

	for name, conn := range mustEnd {
		if !endsWithin(conn, time.Minute) {
			w.Errorf("the node has not hung up on %s", name)
		}
	}
	if endsWithin(idleMux, time.Second) {
		w.Error("the node has hung up on a host's idle trunk")
	}
}

// Pings of HTTP/2 reach no handler, so no admission of calls can limit them.
func TestAFloodOfPingsIsReadSlowly(t *testing.T) {
	t.Parallel()
	const (
		ping           = "\x00\x00\x08\x06\x00\x00\x00\x00\x00flooding"
		bytesPerSecond = 1 << 20
	)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	host := w.issue(certs.Order{Role: certs.Host, Name: "a"})
	stranger := &tls.Config{RootCAs: host.ClientTLS().RootCAs, NextProtos: []string{"h2"}}
	pings := strings.Repeat(ping, 100)
	began := time.Now()
	var answered atomic.Int64
	var flood sync.WaitGroup
	for range 8 {
		conn := w.say(w.cluster.Nodes()[0], stranger, http2Preface)
		flood.Go(func() {
			for answered.Load() < 3*bytesPerSecond {
				_, writeErr := io.WriteString(conn, pings)
				n, readErr := io.CopyN(io.Discard, conn, int64(len(pings)))
				if err := errors.Join(writeErr, readErr); err != nil {
					t.Errorf("after %d bytes of pings: %v", answered.Load(), err)
					return
				}
				answered.Add(n)
			}
		})
	}
	flood.Wait()
	if took := time.Since(began); took < 2500*time.Millisecond {
		t.Errorf("the node answered %d bytes of pings in only %v", answered.Load(), took)
	}
}

// say opens a connection, and sends text on it.
func (w *world) say(node *local.Process, as *tls.Config, text string) net.Conn {
	conn, err := tls.Dial("tcp", strings.TrimPrefix(node.URL, "https://"), as)
	w.check(err)
	w.Cleanup(func() { conn.Close() })
	_, err = io.WriteString(conn, text)
	w.check(err)
	return conn
}

func endsWithin(conn net.Conn, d time.Duration) bool {
	_ = conn.SetReadDeadline(time.Now().Add(d)) // if this fails, so does the read
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}
