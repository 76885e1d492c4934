package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/storetap"
)

func TestBucket(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 1, time.Hour)
	t.Run("hosts cannot delete", func(t *testing.T) { hostsCannotDelete(enter(t, cluster)) })
	t.Run("doctor", func(t *testing.T) { doctor(enter(t, cluster)) })
	t.Run("doctor finds flaws", func(t *testing.T) { doctorFindsFlaws(enter(t, cluster)) })
}

func (w *world) hostsKey() config.Store {
	settings, err := config.LoadLocalStore(w.cluster.Stores()[0].Config)
	w.check(err)
	key := w.store.Store
	key.AccessKey = settings.HostAccessKey
	key.SecretKey = settings.HostSecretKey
	return key
}

func hostsCannotDelete(w *world) {
	s := w.publish("", 1)
	key := s.layers[0].Key
	hosts, err := s3.New(w.hostsKey())
	w.check(err)
	body, err := hosts.Open(w.ctx, key)
	w.check(err)
	w.check(body.Close())
	_, read := hosts.Open(w.ctx, "tidemark/repository.json")
	_, _, listed := hosts.List(w.ctx, "", "")
	for verb, err := range map[string]error{
		"delete": hosts.Delete(w.ctx, []string{key})[0], "write": hosts.Create(w.ctx, key+"x", nil),
		"list": listed, "read outside layers/": read,
	} {
		if err == nil {
			w.Errorf("the hosts' key could %s", verb)
		}
	}
	w.restore(s)
}

func doctor(w *world) {
	run := func(code int, hosts config.Store) string {
		cmd := w.command(localtest.Binary(w), "doctor", "--config", w.cluster.Nodes()[0].Config)
		cmd.Env = append(cmd.Env, "TIDEMARK_HOST_ACCESS_KEY="+hosts.AccessKey, "TIDEMARK_HOST_SECRET_KEY="+hosts.SecretKey)
		return w.run(cmd, code)
	}
	if out := run(0, w.hostsKey()); !strings.Contains(out, "ok      hosts cannot delete") {
		w.Errorf("doctor said:\n%s", out)
	}
	if out := run(5, w.store.Store); !strings.Contains(out, "FAILED  hosts cannot delete") {
		w.Errorf("of hosts that have the nodes' key, doctor said:\n%s", out)
	}
	if left, _ := filepath.Glob(objectPath(w.store, "tidemark/doctor/*")); len(left) > 0 {
		w.Errorf("doctor left %v", left)
	}
}

// doctorFindsFlaws puts a proxy before the store that makes it fall short in one way.
func doctorFindsFlaws(w *world) {
	replace := func(r *http.Response, status int, body string) {
		r.StatusCode = status
		r.Body = io.NopCloser(bytes.NewBufferString(body))
		r.Header.Set("Content-Length", fmt.Sprint(len(body)))
	}
	excuse := func(method string, status int) func(*http.Response) {
		return func(r *http.Response) {
			if r.Request.Method == method && r.StatusCode == status {
				replace(r, http.StatusOK, "")
			}
		}
	}
	ignore := func(condition string) func(*http.Response) {
		return func(r *http.Response) {
			if r.Request.Header.Get(condition) != "" {
				excuse("PUT", http.StatusPreconditionFailed)(r)
			}
		}
	}
	const expiry = `<LifecycleConfiguration><Rule><ID>old</ID><Status>Enabled</Status><Filter><Prefix>layers/a</Prefix></Filter>
		<Expiration><Days>90</Days></Expiration></Rule></LifecycleConfiguration>`
	answer := func(query string, status int, body string) func(*http.Response) {
		return func(r *http.Response) {
			if r.Request.URL.Query().Has(query) {
				replace(r, status, body)
			}
		}
	}
	for want, flaw := range map[string]func(*http.Response){
		"a PUT can be create-only":                     ignore("If-None-Match"),
		"a PUT can be conditional on the ETag":         ignore("If-Match"),
		"no lifecycle rule takes objects away":         answer("lifecycle", http.StatusOK, expiry),
		"this machine's clock agrees with the store's": func(r *http.Response) { r.Header.Set("Date", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)) },
		"a PUT is bound to its checksum":               excuse("PUT", http.StatusBadRequest),
		"strangers and presigned URLs cannot delete":   excuse("DELETE", http.StatusForbidden),
		"the checksum is kept":                         func(r *http.Response) { r.Header.Del("X-Amz-Checksum-Sha256") },
		"versioning is off":                            answer("versioning", http.StatusOK, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"),
		"nodes can list":                               answer("list-type", http.StatusForbidden, ""),
		"nodes can delete":                             answer("delete", http.StatusForbidden, ""),
	} {
		flawed := w.store.Store
		flawed.URL = startTap(w, &storetap.Tap{Reply: flaw}, w.store.URL)
		var failed []string
		for _, f := range store.Examine(w.ctx, flawed, nil) {
			if f.Err != nil {
				failed = append(failed, f.Check)
			}
		}
		if len(failed) != 1 || failed[0] != want {
			w.Errorf("these checks failed: %q; want only %q", failed, want)
		}
	}
}
