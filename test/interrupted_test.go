package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// Code 3 tells a script that its snapshot is gone. A restore that takes only the command's own holder and layer must not say that.
func TestACommandThatARestoreInterruptsDoesNotCallItsSnapshotGone(t *testing.T) {
	t.Parallel()
	var beforeUpload atomic.Pointer[func()]
	tap := &storetap.Tap{Request: func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if f := beforeUpload.Load(); f != nil && r.Method == http.MethodPut && storetap.Presigned(r) {
			(*f)()
		}
		store.ServeHTTP(w, r)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	original := w.pushText(w.pushText("", "1").Id, "2")
	backup := w.cli(0, "backup", "take")
	restore := sync.OnceFunc(func() { w.restoreFrom(backup) })
	beforeUpload.Store(&restore)
	w.wantText(w.cli(1, "squash", original.Id), "run it again")

	w.wantText(w.cli(1, "restore", original.Id, t.TempDir()), "does not know that holder")
	w.host = w.register("restored", "first")
	w.cli(3, "squash", original.Id, "--onto", "app:none")
	w.cli(0, "squash", original.Id)
	w.cli(3, "squash", original.Id)
}

// Code 4 tells a script not to ask again. A change whose beginning a restore has lost is refused, but the next one is not.
func TestAChangeThatARestoreInterruptsCanBeAskedForAgain(t *testing.T) {
	t.Parallel()
	var beforeSetting atomic.Pointer[func()]
	w := startIntercepted(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/SetName") {
			if f := beforeSetting.Swap(nil); f != nil {
				(*f)()
			}
		}
		node.ServeHTTP(w, r)
	})
	first := w.pushText("", "1").Id
	second := w.pushText(first, "2").Id
	w.cli(0, "name", "set", "app:main", first)
	backup := w.cli(0, "backup", "take")
	restored := make(chan struct{})
	restore := func() {
		defer close(restored)
		w.restoreFrom(backup)
		time.Sleep(time.Second) // The SDK sends a change again by itself only if it is refused at once.
	}
	beforeSetting.Store(&restore)
	w.wantText(w.cli(1, "name", "set", "app:main", second), "run it again")
	<-restored
	w.cli(0, "name", "set", "app:main", second)
}

// A forced start may lose a push's new layer, and keep its holder and its parent.
func TestAPushWhoseLayerIsLostDoesNotCallItsParentGone(t *testing.T) {
	t.Parallel()
	var forgets atomic.Bool
	w := startIntercepted(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if forgets.Load() && strings.HasSuffix(r.URL.Path, "/Publish") {
			_ = connect.NewErrorWriter().Write(w, r, api.Errorf(api.NotFound, "no such layer"))
			return
		}
		node.ServeHTTP(w, r)
	})
	parent := w.pushText("", "1")
	disk := "disk=" + w.file([]byte("2"))
	forgets.Store(true)
	w.wantText(w.cli(1, "push", "--parent", parent.Id, disk), "run it again")
	w.cli(3, "push", "--parent", "app:none", disk)
}

// The check of the bucket takes several writes, and one lost reply among them fails it.
func TestARestoreOutlastsASpellOfLostReplies(t *testing.T) {
	t.Parallel()
	var toLose atomic.Int64
	tap := &storetap.Tap{Request: func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/probes/") && toLose.Add(-1) >= 0 {
			store.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		store.ServeHTTP(w, r)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	backup := w.cli(0, "backup", "take")
	w.killAll()
	toLose.Store(4)
	w.restoreFrom(backup)
}

// startIntercepted starts one node, and hands each call that is made to it to a function.
func startIntercepted(t *testing.T, intercept func(w http.ResponseWriter, r *http.Request, node http.Handler)) *world {
	front := func(name, listen string) (string, error) {
		if !strings.HasPrefix(name, "node") {
			return "http://" + listen, nil
		}
		node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/trunk" { // Each call is then a request of its own.
				http.NotFound(w, r)
				return
			}
			intercept(w, r, node)
		}))
		t.Cleanup(server.Close)
		return server.URL, nil
	}
	return enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: front}))
}

// A squash gets in between two steps of rm. The data then lives on, so rm must fail, and leave it its name.
func TestAnRmThatASquashOvertakesLeavesTheName(t *testing.T) {
	t.Parallel()
	type step struct {
		call string
		do   func()
	}
	var before atomic.Pointer[step]
	w := startIntercepted(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if s := before.Load(); s != nil && strings.HasSuffix(r.URL.Path, s.call) && before.CompareAndSwap(s, nil) {
			s.do()
		}
		node.ServeHTTP(w, r)
	})
	for _, call := range []string{"/ListNames", "/DeleteSnapshot"} {
		name := "app:" + token()
		original := w.pushText(w.pushText("", "1").Id, "2").Id
		w.check(w.sdk.MoveName(w.ctx, name, "", original))
		copied := w.cli(0, "squash", "--keep", original)
		before.Store(&step{call, func() {
			var err error
			if call == "/ListNames" {
				err = w.sdk.MoveName(w.ctx, name, original, copied)
			} else {
				err = w.sdk.Replace(w.ctx, original, copied)
			}
			if err != nil {
				t.Errorf("the squash's step failed: %v", err)
			}
		}})
		w.cli(4, "rm", "--now", "--yes", name)
		w.wantFiles(name, map[string][]byte{"disk": []byte("2")})
	}
}
