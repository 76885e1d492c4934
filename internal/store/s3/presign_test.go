package s3

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/config"
)

func TestPresignedURLsAreThoseOfMinio(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, where := range []string{"http://127.0.0.1:7400", "http://store:80", "https://[::1]:443", "https://s3.eu-west-1.amazonaws.com"} {
			bucket, err := New(config.Store{URL: where, Bucket: "bucket", Region: "eu-west-1", AccessKey: "a+b/c", SecretKey: "secret"})
			if err != nil {
				t.Fatal(err)
			}
			s := bucket.(*Client)
			for _, c := range []struct {
				method, key string
				query       url.Values
				headers     map[string]string
			}{
				{"GET", "layers/r/0/a/0-1", nil, nil},
				{"HEAD", "a b+c%/é?", nil, askForChecksum},
				{"PUT", "key", url.Values{"uploadId": {"a/b=+"}, "partNumber": {"7"}}, boundTo(5, [32]byte{0xff})},
			} {
				time.Sleep(13 * time.Hour) // the key changes each day
				headers := http.Header{}
				for name, value := range c.headers {
					headers.Set(name, value)
				}
				want, err := s.core.PresignHeader(t.Context(), c.method, s.bucket, c.key, time.Hour, c.query, headers)
				if err != nil {
					t.Fatal(err)
				}
				if got, err := s.presign(c.method, c.key, c.query, c.headers, time.Hour); err != nil || got.URL != want.String() {
					t.Errorf("got %s (%v)\nwant %s", got.URL, err, want)
				}
			}
		}
	})
}

func BenchmarkPresignPut(b *testing.B) {
	bucket, err := New(config.Store{URL: "http://127.0.0.1:7400", Bucket: "bucket", AccessKey: "a", SecretKey: "s"})
	for b.Loop() && err == nil {
		_, err = bucket.PresignPut("layers/0123456789abcdef/0/a/0-0000000000001", 8192, [32]byte{}, time.Hour)
	}
	if err != nil {
		b.Fatal(err)
	}
}

func TestAWrongClockSignsByTheStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, err := New(config.Store{URL: "http://store", Bucket: "bucket", AccessKey: "a", SecretKey: "secret"})
		if err != nil {
			t.Fatal(err)
		}
		for offset, correction := range map[time.Duration]time.Duration{time.Minute: 0, 2 * time.Hour: -2 * time.Hour, -2 * time.Hour: 2 * time.Hour} {
			bucket.(*Client).transport.last.Store(&clockReading{date: time.Now().Add(-offset).Round(0), at: time.Now()})
			get, err := bucket.PresignGet("key", time.Hour)
			want := "X-Amz-Date=" + time.Now().Add(correction).UTC().Format("20060102T150405Z")
			if err != nil || !strings.Contains(get.URL, want) {
				t.Errorf("%v ahead of the store: got %s, %v; want %s", offset, get.URL, err, want)
			}
		}
	})
}
