package s3

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
)

// answering returns a bucket whose requests all reach a handler, whatever their host.
func answering(t *testing.T, c config.Store, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	c.URL = "http://store.test"
	c.Bucket = "bucket"
	c.AccessKey = "a"
	c.SecretKey = "s"
	bucket, err := New(c)
	if err != nil {
		t.Fatal(err)
	}
	s := bucket.(*Client)
	s.transport.Proxy = nil
	s.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", server.Listener.Addr().String())
	}
	return s
}

func TestAddressingAndPrefix(t *testing.T) {
	for addressing, want := range map[string]string{
		"":                             "store.test/bucket/team/key",
		config.AddressingPath:          "store.test/bucket/team/key",
		config.AddressingVirtualHosted: "bucket.store.test/team/key",
	} {
		s := answering(t, config.Store{Addressing: addressing, Prefix: "team"}, func(_ http.ResponseWriter, r *http.Request) {
			if got := r.Host + r.URL.Path; got != want {
				t.Errorf("%q: a %s went to %s, want %s", addressing, r.Method, got, want)
			}
		})
		created := s.Create(t.Context(), "key", nil)
		_, replaced := s.Replace(t.Context(), "key", nil, "v")
		if err := errors.Join(created, replaced); err != nil {
			t.Error(err)
		}
		if get, err := s.PresignGet("key", time.Hour); !strings.HasPrefix(get.URL, "http://"+want+"?") {
			t.Errorf("%q: a URL is %s (%v), want %s", addressing, get.URL, err, want)
		}
	}
}

func TestRegion(t *testing.T) {
	c := config.Store{URL: "https://s3.eu-west-1.amazonaws.com", Bucket: "bucket", AccessKey: "a", SecretKey: "s"}
	bucket, err := New(c)
	if err != nil {
		t.Fatal(err)
	}
	if get, _ := bucket.PresignGet("key", time.Hour); strings.Count(get.URL, "eu-west-1") != 2 {
		t.Errorf("the URL's region is not used for both host and signature: %s", get.URL)
	}
	c.Region = "us-east-1"
	if _, err := New(c); !errors.Is(err, ErrRegion) {
		t.Errorf("a region that is not the URL's: %v", err)
	}
	redirected := answering(t, config.Store{}, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		w.WriteHeader(http.StatusMovedPermanently)
	})
	if _, _, err := redirected.Read(t.Context(), "key"); !errors.Is(err, ErrRegion) || !strings.Contains(err.Error(), "eu-west-1") {
		t.Errorf("a bucket in another region: %v", err)
	}
}

func TestGoogleIsRefused(t *testing.T) {
	if _, err := New(config.Store{URL: "https://storage.googleapis.com", Bucket: "bucket"}); !errors.Is(err, ErrUnfit) {
		t.Errorf("got %v", err)
	}
}

func TestReplaceLearnsThatETagsMustBeBare(t *testing.T) {
	var sent []string
	s := answering(t, config.Store{}, func(w http.ResponseWriter, r *http.Request) {
		sent = append(sent, r.Header.Get("If-Match"))
		if r.Header.Get("If-Match") != "right" {
			w.WriteHeader(http.StatusPreconditionFailed)
		}
	})
	for _, version := range []string{"right", "stale", "right"} {
		if _, err := s.Replace(t.Context(), "key", nil, version); (err == nil) != (version == "right") {
			t.Errorf("with the %s version: %v", version, err)
		}
	}
	if got := strings.Join(sent, " "); got != `"right" right stale right` {
		t.Errorf("If-Match was: %s", got)
	}
}

func TestRepliesThatShowVersioning(t *testing.T) {
	const rule = `<Rule><ID>r</ID><Status>Enabled</Status><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration></Rule>`
	for _, c := range []struct {
		name, status, rules, version string
		check, write, delete         error
	}{
		{"enabled", "Enabled", rule, "v1", ErrVersioned, ErrVersioned, ErrVersioned},
		{"suspended, and old versions stay", "Suspended", "", "null", ErrVersioned, nil, ErrVersioned},
		{"suspended, and old versions go", "Suspended", rule, "null", nil, nil, nil},
		{"enabled again since the check", "Suspended", rule, "v1", nil, ErrVersioned, ErrVersioned},
	} {
		s := answering(t, config.Store{}, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("X-Amz-Version-Id", c.version)
			switch query := r.URL.Query(); {
			case query.Has("versioning"):
				io.WriteString(w, "<VersioningConfiguration><Status>"+c.status+"</Status></VersioningConfiguration>")
			case query.Has("lifecycle"):
				io.WriteString(w, "<LifecycleConfiguration>"+c.rules+"</LifecycleConfiguration>")
			case query.Has("delete"):
				io.WriteString(w, "<DeleteResult><Deleted><Key>key</Key><DeleteMarker>true</DeleteMarker><DeleteMarkerVersionId>"+
					c.version+"</DeleteMarkerVersionId></Deleted></DeleteResult>")
			}
		})
		wantError(t, c.name+": check", s.CheckVersioning(t.Context()), c.check)
		wantError(t, c.name+": create", s.Create(t.Context(), "key", nil), c.write)
		_, replaced := s.Replace(t.Context(), "key", nil, "v")
		wantError(t, c.name+": replace", replaced, c.write)
		wantError(t, c.name+": delete", s.Delete(t.Context(), []string{"key"})[0], c.delete)
	}
}

func TestARefusalShowsTheClockToo(t *testing.T) {
	s := answering(t, config.Store{}, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", time.Now().Add(2*time.Hour).UTC().Format(http.TimeFormat))
		w.WriteHeader(http.StatusForbidden)
	})
	_, _, err := s.Read(t.Context(), "key")
	if offset := s.ClockOffset().Round(time.Hour); err == nil || offset != -2*time.Hour {
		t.Errorf("the offset is %v after %v", offset, err)
	}
}

func wantError(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestExpressOneZoneIsRefused(t *testing.T) {
	_, err := New(config.Store{URL: "https://s3.us-west-2.amazonaws.com", Bucket: "fast--usw2-az1--x-s3", AccessKey: "a", SecretKey: "s"})
	if !errors.Is(err, ErrUnfit) {
		t.Errorf("got %v", err)
	}
}

func TestIntelligentTieringIsHarmfulOnlyWithAnArchiveTier(t *testing.T) {
	const rule = `<LifecycleConfiguration><Rule><ID>cheap</ID><Status>Enabled</Status>
		<Transition><Days>1</Days><StorageClass>INTELLIGENT_TIERING</StorageClass></Transition></Rule></LifecycleConfiguration>`
	for tiering, harmful := range map[string]bool{
		"<Status>Enabled</Status>":  true,
		"<Status>Disabled</Status>": false,
		"<Status>Enabled</Status><Filter><Prefix>layers/</Prefix></Filter>": true,
		"<Status>Enabled</Status><Filter><Prefix>photos/</Prefix></Filter>": false,
	} {
		s := answering(t, config.Store{}, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("lifecycle") {
				io.WriteString(w, rule)
				return
			}
			io.WriteString(w, "<List><IntelligentTieringConfiguration>"+tiering+"</IntelligentTieringConfiguration></List>")
		})
		if err := s.CheckRules(t.Context()); (err != nil) != harmful {
			t.Errorf("%s: got %v", tiering, err)
		}
	}
}

func TestADeletedObjectIsNotReplacedOnAStoreThatWouldAllowIt(t *testing.T) {
	s := answering(t, config.Store{}, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead && r.URL.Path == "/bucket/deleted" {
			w.WriteHeader(http.StatusNotFound)
		}
		w.Header().Set("Content-Length", "0")
	})
	if err := s.ProbeMissingKey(t.Context(), "probe"); !errors.Is(err, ErrReplacesMissing) {
		t.Errorf("the probe found: %v", err)
	}
	for key, want := range map[string]error{"deleted": ErrStale, "present": nil} {
		if _, err := s.Replace(t.Context(), key, []byte("new"), "version"); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", key, err, want)
		}
	}
}
