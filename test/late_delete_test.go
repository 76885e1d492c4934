package test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// In these tests a snapshot is deleted after the backup, and a DELETE of its layer is still on its way
// after the restore. Nothing may be granted on an object that this DELETE can take (P1, P2, I6).

// A lateDelete is a proxy that keeps the first DELETE of a layer, so that a test can deliver it later.
type lateDelete struct {
	answer  storetap.Hook // serves that request for now
	deliver atomic.Pointer[func()]
	denying atomic.Bool // the store says that it has no layers, also in its listings
}

func (d *lateDelete) serve(reply http.ResponseWriter, req *http.Request, store http.Handler) {
	if d.denying.Load() && req.Method != http.MethodPut && strings.Contains(req.URL.Path, "/layers/") {
		http.Error(reply, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		return
	}
	if d.denying.Load() && strings.Contains(req.URL.Query().Get("prefix"), "layers/") {
		_, _ = io.WriteString(reply, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		return
	}
	body, _ := io.ReadAll(req.Body)
	req.Body = io.NopCloser(bytes.NewReader(body))
	if req.URL.Query().Has("delete") && bytes.Contains(body, []byte("layers/")) && !bytes.Contains(body, []byte("/absent")) {
		late := req.Clone(context.Background())
		late.Body = io.NopCloser(bytes.NewReader(body))
		deliver := func() { store.ServeHTTP(httptest.NewRecorder(), late) }
		isFirst := d.deliver.CompareAndSwap(nil, &deliver)
		if isFirst {
			d.answer(reply, req, store)
			return
		}
	}
	store.ServeHTTP(reply, req)
}

// deleteAfterABackup deletes a snapshot, and then another. It returns a way to put a copy of the first one's object back.
func (d *lateDelete) deleteAfterABackup(t *testing.T) (w *world, template saved, backup string, putBack func()) {
	w = enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: d.serve}, c.Stores[0].URL)
	}}))
	template = w.publish("", 1)
	backup = w.cli(0, "backup", "take")
	putBack = w.keepCopy(template.layers[0])
	for _, s := range []saved{template, w.publish("", 1)} {
		w.delete(s)
		w.waitUntilGone(s.layers...)
		eventually(w, "the deletion is confirmed", func() bool { return w.collector(0).Condemned == 0 })
	}
	w.killAll()
	return w, template, backup, putBack
}

func TestACopyIsNotGrantedWhileADeleteOfItsLayerHasNoAnswer(t *testing.T) {
	t.Parallel()
	for name, answer := range map[string]storetap.Hook{
		"TimedOut": func(reply http.ResponseWriter, _ *http.Request, _ http.Handler) {
			http.Error(reply, "the gateway timed out", http.StatusGatewayTimeout)
		},
		"Overtaken": func(_ http.ResponseWriter, req *http.Request, _ http.Handler) { <-req.Context().Done() },
		"Repeated":  func(reply http.ResponseWriter, req *http.Request, store http.Handler) { store.ServeHTTP(reply, req) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := &lateDelete{answer: answer}
			w, template, backup, putBack := d.deleteAfterABackup(t)
			putBack()
			file := localtest.SalvageFile(w, w.cluster.Nodes()[0].Config, 5*time.Second)
			salvage, report := w.runSalvageUntil("waiting", file, "--to", backup)
			w.check(salvage.Process.Signal(syscall.SIGSTOP))
			(*d.deliver.Load())()
			w.check(errors.Join(salvage.Process.Signal(syscall.SIGCONT), salvage.Wait()))
			w.wantText(report.String(), template.Id+" is not whole")
			localtest.StartSalvaged(w, w.cluster)
			w.wantText(w.cli(5, "fsck"), template.Head)
			w.host = w.register(t.Name(), "first")
			w.wantError(w.pinOnce(template.Id), api.Unavailable)

			// No DELETE is left, so a copy counts, also in a second salvage.
			putBack()
			w.restore(template)
			w.restoreFrom(backup)
			w.cli(0, "fsck")
			w.host = w.register(t.Name(), "first")
			w.restore(template)
		})
	}
}

func TestAFalse404DuringASalvageDropsNothing(t *testing.T) {
	t.Parallel()
	d := &lateDelete{answer: func(reply http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(reply, "the gateway timed out", http.StatusGatewayTimeout)
	}}
	w, template, backup, putBack := d.deleteAfterABackup(t)
	putBack()
	d.denying.Store(true)
	w.restoreFrom(backup)
	w.wantText(w.cli(5, "fsck"), template.Head)
	d.denying.Store(false)
	w.host = w.register(t.Name(), "first")
	w.restore(template)
}

// A leader that has been frozen cannot know whether a salvage has brought its layers back. So it dates each
// DELETE from before its last ownership record, and the store refuses one that comes too long after that.
func TestADeleteIsDatedFromBeforeTheLastOwnershipRecord(t *testing.T) {
	t.Parallel()
	const signedAs = "20060102T150405Z"
	var recordsStopped atomic.Pointer[time.Time]
	var signed atomic.Value
	serve := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		body, _ := io.ReadAll(req.Body)
		req.Body = io.NopCloser(bytes.NewReader(body))
		deletes := req.URL.Query().Has("delete") && bytes.Contains(body, []byte("layers/")) && !bytes.Contains(body, []byte("/absent"))
		if deletes {
			recordsStopped.CompareAndSwap(nil, new(time.Now()))
		}
		stopped := recordsStopped.Load()
		writesRecord := req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/owners/") && !strings.Contains(req.URL.Path, "/next/")
		if writesRecord && stopped != nil && signed.Load() == nil || deletes && time.Since(*stopped) < 2*time.Second {
			http.Error(reply, "the gateway timed out", http.StatusGatewayTimeout)
			return
		}
		if deletes {
			signed.CompareAndSwap(nil, req.Header.Get("X-Amz-Date"))
		}
		store.ServeHTTP(reply, req)
	}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: serve}, c.Stores[0].URL)
	}}))
	s := w.publish("", 1)
	w.delete(s)
	w.waitUntilGone(s.layers...)
	date, err := time.Parse(signedAs, signed.Load().(string))
	w.check(err)
	if stopped := *recordsStopped.Load(); date.After(stopped) {
		t.Errorf("the DELETE is dated %v after the last record", date.Sub(stopped))
	}
}
