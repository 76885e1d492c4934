package s3

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
)

// Nothing is sent, because the test's dialer only notes where to.
func TestAmazonsEndpointIsTheConfiguredOne(t *testing.T) {
	for _, c := range []struct{ host, region, bucket, want string }{
		{"s3.eu-west-1", "", "bucket", "bucket.s3.eu-west-1"},
		{"s3.eu-west-1", "", "with.dots", "s3.eu-west-1"},
		{"s3.dualstack.eu-west-1", "", "bucket", "bucket.s3.dualstack.eu-west-1"},
		{"s3.dualstack.eu-west-1", "", "with.dots", "s3.dualstack.eu-west-1"},
		{"s3-fips.us-east-2", "", "bucket", "bucket.s3-fips.us-east-2"},
		{"s3.xx-new-1", "", "bucket", "bucket.s3.xx-new-1"},
		{"s3", "", "bucket", "bucket.s3"},
		{"s3", "", "with.dots", "s3.us-east-1"},
		{"s3", "eu-west-1", "bucket", "bucket.s3.eu-west-1"},
	} {
		bucket, err := New(config.Store{URL: "https://" + c.host + ".amazonaws.com", Region: c.region, Bucket: c.bucket, AccessKey: "a", SecretKey: "s"})
		if err != nil {
			t.Fatal(err)
		}
		s := bucket.(*Client)
		var dialled []string
		s.transport.Proxy = nil
		s.transport.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
			dialled = append(dialled, address)
			return nil, errors.ErrUnsupported
		}
		_, _, _ = s.Read(t.Context(), "key")
		_, _, _ = s.List(t.Context(), "", "")
		get, _ := s.PresignGet("key", time.Hour)
		want := c.want + ".amazonaws.com"
		if !strings.HasPrefix(get.URL, "https://"+want+"/") || !slices.Equal(dialled, []string{want + ":443", want + ":443"}) {
			t.Errorf("%+v: it dialled %v, and signed %s", c, dialled, get.URL)
		}
	}
	if _, err := New(config.Store{URL: "https://s3.xx-new-1.amazonaws.com", Bucket: "with.dots", AccessKey: "a", SecretKey: "s"}); err == nil {
		t.Error("a bucket whose requests would go to another region was accepted")
	}
}
