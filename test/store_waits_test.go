package test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// enterBehindTap starts one node, whose store is behind the tap.
func enterBehindTap(t *testing.T, tap *storetap.Tap, tokenWindow time.Duration) *world {
	t.Parallel()
	t.Cleanup(tap.Close)
	return enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.TokenWindow = tokenWindow
	}}))
}

func unavailableIf(applies func(*http.Request) bool) storetap.Hook {
	return func(out http.ResponseWriter, r *http.Request, store http.Handler) {
		if applies(r) {
			http.Error(out, "the test says no", http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(out, r)
	}
}

func TestADraftIsPublishedAfterATokenWindowWithoutAnAnswer(t *testing.T) {
	const window = 10 * time.Second
	var isDown atomic.Bool
	w := enterBehindTap(t, &storetap.Tap{Request: unavailableIf(func(r *http.Request) bool {
		return isDown.Load() && r.Method != http.MethodPut && strings.Contains(r.URL.Path, "/layers/")
	})}, window)
	draft := w.add("", randomLayers(1)...)
	isDown.Store(true)
	w.check(draft.Upload(w.ctx))
	_, err := draft.Publish(w.within(time.Second), "", nil)
	w.expect(err != nil, "a publish without the store")
	time.Sleep(window + window/2)
	isDown.Store(false)
	for range 3 {
		if _, err = draft.Publish(w.ctx, "", nil); err == nil {
			return
		}
	}
	t.Errorf("the Draft is held and uploaded, and each publish gets %v", err)
}

// timeOutWithoutDownloads runs a command on a snapshot that cannot be downloaded.
func timeOutWithoutDownloads(t *testing.T, command string, args ...string) (code int, output string) {
	w := enterBehindTap(t, &storetap.Tap{Download: unavailableIf(func(*http.Request) bool { return true })}, time.Hour)
	snapshot := w.cli(0, "push", "disk="+w.file([]byte("data")))
	cmd := w.command(localtest.Binary(t), append([]string{command, "--timeout", "3s", snapshot}, args...)...)
	said, err := cmd.CombinedOutput()
	w.expect(err != nil, "success without the store")
	return cmd.ProcessState.ExitCode(), string(said)
}

func TestAnAttachThatTimesOutExitsLikeOtherCommands(t *testing.T) {
	if code, output := timeOutWithoutDownloads(t, "attach"); code != 7 {
		t.Errorf("it exited with %d: %s", code, output)
	}
}

func TestACommandThatTimesOutReportsNoFailedRelease(t *testing.T) {
	if _, output := timeOutWithoutDownloads(t, "restore", t.TempDir()); strings.Contains(output, "releasing hold") {
		t.Errorf("the catalog is well, and restore says: %s", output)
	}
}

func TestAnUploadWaitsForABucketsQuota(t *testing.T) {
	var isFull atomic.Bool
	w := enterBehindTap(t, &storetap.Tap{Request: func(out http.ResponseWriter, r *http.Request, store http.Handler) {
		if isFull.Load() && storetap.Presigned(r) {
			http.Error(out, "<Error><Code>QuotaExceeded</Code></Error>", http.StatusForbidden)
			return
		}
		store.ServeHTTP(out, r)
	}}, time.Hour)
	isFull.Store(true)
	draft := w.add("", randomLayers(1)...)
	defer time.AfterFunc(5*time.Second, func() { isFull.Store(false) }).Stop()
	if err := draft.Upload(w.within(timeout)); err != nil {
		t.Errorf("the upload got %v", err)
	}
}

func TestOneLostReplyToAHeadHoldsUpNoPublish(t *testing.T) {
	var losesNext, isWaiting atomic.Bool
	var repeats atomic.Int32
	w := enterBehindTap(t, &storetap.Tap{Request: func(out http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/owners/") && losesNext.Swap(false) {
			store.ServeHTTP(httptest.NewRecorder(), r)
			isWaiting.Store(true)
			<-r.Context().Done()
			isWaiting.Store(false)
			return
		}
		store.ServeHTTP(out, r)
	}, Reply: func(reply *http.Response) {
		if isWaiting.Load() && reply.StatusCode == http.StatusPreconditionFailed {
			repeats.Add(1)
		}
	}}, time.Hour)
	for range 30 { // The node learns how long a write takes.
		w.publish("", 1)
	}
	losesNext.Store(true)
	w.restore(w.publish("", 1))
	if repeats.Load() > 2 {
		t.Errorf("the node went on waiting while %d repeats said that the head had changed", repeats.Load())
	}
}
