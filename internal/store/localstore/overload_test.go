package localstore_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// Uploads that never finish take what those behind a stalled disk do: a socket
// and a file each.
func TestMoreUploadsThanFileDescriptors(t *testing.T) {
	const descriptors = 256
	limited := filepath.Join(t.TempDir(), "limited")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d && exec %q \"$@\"\n", descriptors, localtest.Binary(t))
	if err := os.WriteFile(limited, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	cluster, err := local.Start(t.Context(), local.Options{Binary: limited, Dir: t.TempDir(), StoresOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	p := cluster.Stores()[0]
	bucket, err := s3.New(cluster.Buckets()[0])
	if err != nil {
		t.Fatal(err)
	}

	put, err := bucket.PresignPut("unfinished", 1<<20, [32]byte{}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	target, _ := url.Parse(put.URL)
	head := fmt.Sprintf("%s %s HTTP/1.1\r\nHost: %s\r\n", http.MethodPut, target.RequestURI(), target.Host)
	for name, value := range put.Headers {
		head += name + ": " + value + "\r\n"
	}
	var conns []net.Conn
	for range 2 * descriptors {
		conn, err := net.Dial("tcp", p.Listen)
		if err != nil {
			t.Fatalf("%v\n%s", err, p.LogTail())
		}
		conns = append(conns, conn)
		io.WriteString(conn, head+"\r\n"+string(make([]byte, 16<<10))) // it may be turned away
	}
	last := conns[len(conns)-1]
	last.SetReadDeadline(time.Now().Add(time.Minute))
	if reply, _ := io.ReadAll(last); len(reply) > 12 && string(reply[9:12]) != "503" {
		t.Errorf("an upload too many got %q, want a 503", reply)
	}
	for _, conn := range conns {
		conn.Close()
	}

	for deadline := time.Now().Add(time.Minute); upload(bucket, "after", []byte("bytes")) != nil; time.Sleep(20 * time.Millisecond) {
		if !p.Running() || time.Now().After(deadline) {
			t.Fatalf("the store did not recover:\n%s", p.LogTail())
		}
	}
}

func TestTheStoreOutlastsALackOfDescriptors(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster, err := local.Start(t.Context(), local.Options{Binary: localtest.Binary(t), Dir: t.TempDir(), StoresOnly: true})
	check(err)
	defer cluster.Close()
	p := cluster.Stores()[0]
	bucket, err := s3.New(cluster.Buckets()[0])
	check(err)
	until := func(what string, done func() bool) {
		for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
			if !p.Running() || time.Now().After(deadline) {
				t.Fatalf("the store did not %s:\n%s", what, p.LogTail())
			}
		}
	}

	var usual unix.Rlimit
	check(unix.Prlimit(p.PID(), unix.RLIMIT_NOFILE, nil, &usual))
	check(unix.Prlimit(p.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil))
	until("run out", func() bool {
		if conn, err := net.Dial("tcp", p.Listen); err == nil {
			conn.Close()
		}
		return strings.Contains(p.LogTail(), "too many open files")
	})
	check(unix.Prlimit(p.PID(), unix.RLIMIT_NOFILE, &usual, nil))
	until("recover", func() bool { return upload(bucket, "after", []byte("bytes")) == nil })
}
