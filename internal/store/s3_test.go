package store_test

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/internal/store/storetest"
)

func connect(t *testing.T, c config.Store) s3.Bucket {
	t.Helper()
	b, err := s3.New(c)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// scripted returns a bucket whose server is a handler.
func scripted(t *testing.T, handler http.HandlerFunc) s3.Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return connect(t, config.Store{URL: server.URL, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})
}

func TestS3OnTheLocalStore(t *testing.T) {
	storetest.Run(t, connect(t, localtest.Bucket(t)))
}

func TestS3UnderAPrefix(t *testing.T) {
	whole := localtest.Bucket(t)
	folder := whole
	folder.Prefix = "team/a b"
	bucket := connect(t, folder)
	if err := bucket.Create(t.Context(), "key", []byte("inside")); err != nil {
		t.Fatal(err)
	}
	if data, _, err := connect(t, whole).Read(t.Context(), "team/a b/key"); string(data) != "inside" {
		t.Errorf("under the prefix there is %q (%v)", data, err)
	}
	storetest.Run(t, bucket)
}

// TestS3OnConfiguredStores is run by `make conformance`.
func TestS3OnConfiguredStores(t *testing.T) {
	path := os.Getenv("TIDEMARK_CONFORMANCE_CONFIG")
	if path == "" {
		t.Skip("TIDEMARK_CONFORMANCE_CONFIG names no file with [[store]] tables")
	}
	var file struct{ Store []config.Store }
	if _, err := toml.DecodeFile(path, &file); err != nil || len(file.Store) == 0 {
		t.Fatalf("%s has no [[store]] table (%v)", path, err)
	}
	for _, c := range file.Store {
		t.Run(c.Bucket, func(t *testing.T) { storetest.Run(t, connect(t, c)) })
	}
}

func TestCurlCanTransfer(t *testing.T) {
	bucket := connect(t, localtest.Bucket(t))
	curl := func(transfer s3.Transfer, args ...string) string {
		for name, value := range transfer.Headers {
			args = append(args, "-H", name+": "+value)
		}
		out, err := exec.Command("curl", append(args, "-sS", "-m", "60", transfer.URL)...).Output()
		if err != nil {
			t.Fatalf("curl %v: %v", args, err)
		}
		return string(out)
	}
	// Above 1 MiB, curl waits for "100 Continue".
	for _, size := range []int{0, 100, 2 << 20} {
		path := filepath.Join(t.TempDir(), "layer")
		data := make([]byte, size)
		rand.Read(data)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		for _, how := range [][]string{{"-T", path}, {"-X", "PUT", "--data-binary", "@" + path}} {
			key := rand.Text()
			put, putErr := bucket.PresignPut(key, int64(size), sha256.Sum256(data), time.Hour)
			get, getErr := bucket.PresignGet(key, time.Hour)
			if err := errors.Join(putErr, getErr); err != nil {
				t.Fatal(err)
			}
			how = append(how, "-o", os.DevNull, "-w", "%{http_code} ")
			if got := curl(put, how...) + curl(put, how...); got != "200 412 " || curl(get) != string(data) {
				t.Errorf("%v with %d bytes: got %s, want 200 412 and the same bytes back", how, size, got)
			}
		}
	}
}

func TestAWrongBucketDecidesNothing(t *testing.T) {
	cluster := localtest.Start(t, local.Options{StoresOnly: true})
	right := cluster.Buckets()[0]
	noBucket := right
	noRight := right
	noBucket.Bucket = "absent"
	noRight.SecretKey = "wrong"

	storetest.WantUndecided(t.Context(), t, connect(t, noBucket))
	storetest.WantUndecided(t.Context(), t, connect(t, noRight))
	storetest.WantUndecided(t.Context(), t, scripted(t, http.NotFound))

	if err := os.Remove(filepath.Join(cluster.Stores()[0].Dir, right.Bucket)); err != nil {
		t.Fatal(err)
	}
	storetest.WantUndecided(t.Context(), t, connect(t, right))
}

func TestEachCallIsOneAttempt(t *testing.T) {
	var requests atomic.Int32
	storetest.WantUndecided(t.Context(), t, scripted(t, func(w http.ResponseWriter, _ *http.Request) {
		requests.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	if n := requests.Load(); n != 9 {
		t.Errorf("9 calls made %d requests", n)
	}
}

func TestDeleteReadsTheReplyKeyByKey(t *testing.T) {
	keys := []string{"a", "b", "c", "d", "e"}
	for _, c := range []struct {
		name, reply, gone string
		status            int
	}{
		{"mixed", `<DeleteResult><Deleted><Key>d</Key></Deleted><Deleted><Key>other</Key></Deleted>
			<Error><Key>a</Key><Code>InternalError</Code></Error><Error><Key>b</Key><Code>NoSuchKey</Code></Error>
			<Error><Key>c</Key><Code>InvalidArgument</Code></Error></DeleteResult>`, "bd", 200},
		{"contradictory", `<DeleteResult><Deleted><Key>a</Key></Deleted><Error><Key>a</Key><Code>SlowDown</Code></Error></DeleteResult>`, "", 200},
		{"no entries", `<DeleteResult></DeleteResult>`, "", 200},
		{"no body", ``, "", 200},
		{"cut short", `<DeleteResult><Deleted><Key>a</Key></Deleted><Dele`, "", 200},
		{"an error under 200", `<Error><Code>NoSuchKey</Code></Error>`, "", 200},
		{"the whole request's 404", `<Error><Code>NoSuchKey</Code></Error>`, "", 404},
	} {
		bucket := scripted(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			io.WriteString(w, c.reply)
		})
		gone := ""
		for i, err := range bucket.Delete(t.Context(), keys) {
			if err == nil {
				gone += keys[i]
			}
		}
		if gone != c.gone {
			t.Errorf("%s: %q count as gone, want %q", c.name, gone, c.gone)
		}
	}
}

func TestVerifyHashesTheBodyWithoutAWholeChecksum(t *testing.T) {
	for _, stored := range []string{"", strings.Repeat("A", 43) + "=-2"} {
		body := "bytes"
		bucket := scripted(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("X-Amz-Checksum-Sha256", stored)
			w.Header().Set("Last-Modified", "Mon, 04 Jan 2027 09:00:00 GMT")
			w.Header().Set("Content-Length", "5")
			io.WriteString(w, body)
		})
		sum := sha256.Sum256([]byte("bytes"))
		if err := bucket.Verify(t.Context(), "key", 5, sum); err != nil {
			t.Errorf("the right bytes: %v", err)
		}
		body = "other"
		if err := bucket.Verify(t.Context(), "key", 5, sum); !errors.Is(err, s3.ErrMismatch) {
			t.Errorf("other bytes: %v", err)
		}
		body = "by"
		if err := bucket.Verify(t.Context(), "key", 5, sum); err == nil || errors.Is(err, s3.ErrMismatch) {
			t.Errorf("a broken connection: got %v, want an error that decides nothing", err)
		}
	}
}
