package s3

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
)

// TestCeph shows what these headers prevent.
func TestAnUploadFixesTheHeadersOfACopy(t *testing.T) {
	for where, wanted := range map[string]bool{"http://ceph:7480": true, "https://s3.eu-west-1.amazonaws.com": false} {
		bucket, err := New(config.Store{URL: where, Bucket: "bucket", Region: "eu-west-1", AccessKey: "a", SecretKey: "secret"})
		if err != nil {
			t.Fatal(err)
		}
		put, err := bucket.PresignPut("key", 5, [32]byte{}, time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		for _, header := range []string{"x-amz-acl", "x-amz-copy-source-if-match", "x-amz-copy-source-range"} {
			if signed := strings.Contains(put.URL, header); signed != wanted {
				t.Errorf("%s: %s is signed: %v, want %v", where, header, signed, wanted)
			}
		}
	}
}
