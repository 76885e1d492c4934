package agent_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/image/imagetest"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

const fromLoopback = "--import-from=127.0.0.0/8"

// serveImage starts a registry with one image, and returns its source. If send is set, it writes the layer.
func (w *world) serveImage(send func(out http.ResponseWriter, layer []byte)) string {
	return w.serveImageOf(mib, send)
}

func (w *world) serveImageOf(size int, send func(out http.ResponseWriter, layer []byte)) string {
	l := imagetest.NewLayout(w, imagetest.Tar(w, imagetest.File("app", string(noise(size)))))
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		_, sum, _ := strings.Cut(path.Base(r.URL.Path), ":")
		manifest := l.Path(l.Manifest.Digest)
		blob, err := os.ReadFile(filepath.Join(filepath.Dir(manifest), sum))
		switch {
		case strings.Contains(r.URL.Path, "/manifests/"):
			out.Header().Set("Content-Type", l.Manifest.MediaType)
			out.Header().Set("Docker-Content-Digest", l.Manifest.Digest.String())
			http.ServeFile(out, r, manifest)
		case err != nil:
			http.NotFound(out, r)
		case send != nil && sum == l.Layers[0].Digest.Encoded() && r.Method == http.MethodGet && r.Header.Get("Range") == "":
			out.Header().Set("Content-Length", fmt.Sprint(len(blob)))
			send(out, blob)
		default:
			http.ServeContent(out, r, "", time.Time{}, bytes.NewReader(blob))
		}
	}))
	w.Cleanup(server.Close)
	return "docker://" + server.Listener.Addr().String() + "/app:v1"
}

// serveStalledImage is serveImage with a registry that stops in the middle of the layer, until resume is called.
func (w *world) serveStalledImage() (source string, hasStalled func() bool, resume func()) {
	stall, resume := context.WithCancel(w.ctx)
	var stalled atomic.Bool
	source = w.serveImage(func(out http.ResponseWriter, layer []byte) {
		_, _ = out.Write(layer[:len(layer)/2]) // the importer reports any failure
		stalled.Store(true)
		<-stall.Done()
		_, _ = out.Write(layer[len(layer)/2:])
	})
	w.Cleanup(resume)
	return source, stalled.Load, resume
}

func (h host) beginImportFor(namespace, source string) *pending {
	return h.beginImportOf(16*mib, namespace, source)
}

func (h host) beginImportOf(size int64, namespace, source string) *pending {
	return h.w.begin("the import for "+namespace, func() ([]byte, error) {
		_, err := h.ImportImage(h.w.ctx, &api.ImportImageRequest{Image: &api.ImageSource{Source: source}, Size: size, Namespace: namespace})
		return nil, err
	})
}

func TestByDefaultAnAgentImportsNothingFromItsLoopback(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	for _, source := range []string{w.serveImage(nil), "oci:" + t.TempDir()} {
		_, err := h.InspectImage(w.ctx, &api.InspectImageRequest{Image: &api.ImageSource{Source: source}, Size: 16 * mib})
		for _, err := range []error{err, h.beginImportFor("tenant", source).await()} {
			if !errors.Is(err, api.PermissionDenied) {
				t.Errorf("%s, which only the host can reach, gets %v", source, err)
			}
		}
	}
}

func TestASlowRegistryHoldsUpNoOtherImport(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost(fromLoopback)
	source, hasStalled, resume := w.serveStalledImage()
	slow := h.beginImportFor("slow", source)
	w.eventually("the registry stalls", hasStalled)
	healthy := h.beginImportFor("healthy", w.serveImage(nil))
	if !healthy.endsWithin(16 * moment) {
		t.Errorf("an import waits for another tenant's registry")
	}
	resume()
	w.check(errors.Join(slow.await(), healthy.await()))
}

func TestARegistrysPassingFailureIsNoFinalError(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost(fromLoopback)
	imports := map[string]*pending{}
	for failure, reply := range map[string]http.HandlerFunc{
		"busy":     func(out http.ResponseWriter, _ *http.Request) { out.WriteHeader(http.StatusTooManyRequests) },
		"failing":  func(out http.ResponseWriter, _ *http.Request) { out.WriteHeader(http.StatusBadGateway) },
		"hangs-up": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		server := httptest.NewServer(reply)
		t.Cleanup(server.Close)
		imports[failure] = h.beginImportFor(failure, "docker://"+server.Listener.Addr().String()+"/app:v1")
	}
	for failure, imported := range imports {
		w.wantError(failure, imported.await(), api.Unavailable)
	}
}

func TestAnImportOutlastsOneBrokenConnection(t *testing.T) {
	w := newWorld(t, 1)
	var hasBroken atomic.Bool
	source := w.serveImage(func(out http.ResponseWriter, layer []byte) {
		if !hasBroken.Swap(true) {
			layer = layer[:len(layer)/2]
		}
		_, _ = out.Write(layer) // the importer reports any failure
	})
	if err := w.startHost(fromLoopback).beginImportFor("tenant", source).await(); err != nil {
		t.Errorf("the import got %v", err)
	}
}

func TestAnImportSaysThatItWaitsForItsRegistry(t *testing.T) {
	w := newWorld(t, 1)
	source, hasStalled, resume := w.serveStalledImage()
	cmd := exec.CommandContext(w.ctx, localtest.Binary(t), "import", source, "--size", "16MiB")
	cmd.Env = append(os.Environ(), "TIDEMARK_CLUSTER="+w.cluster.Path(), "TIDEMARK_STATE="+t.TempDir())
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	w.check(err)
	defer log.Close()
	cmd.Stderr = log
	w.check(cmd.Start())
	w.eventually("the registry stalls", hasStalled)
	if !becomesTrue(16*moment, func() bool {
		said, err := os.ReadFile(log.Name())
		w.check(err)
		return bytes.Contains(said, []byte("wait"))
	}) {
		t.Errorf("the import does not say what it waits for")
	}
	resume()
	w.check(cmd.Wait())
}

func TestImportsTogetherLeaveHalfOfTheStateDisk(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost(fromLoopback, "--cache", t.TempDir())
	w.diskOfSize(h.State, 160*mib) // so imports may unpack 40 MiB
	h.start()
	stall, resume := context.WithCancel(w.ctx)
	defer resume()
	first := h.beginImportOf(64*mib, "first", w.serveImageOf(36*mib, func(out http.ResponseWriter, layer []byte) {
		_, _ = out.Write(layer[:len(layer)-1]) // the importer reports any failure
		<-stall.Done()
		_, _ = out.Write(layer[len(layer)-1:])
	}))
	w.eventually("much of the first image is unpacked", func() bool {
		var disk unix.Statfs_t
		w.check(unix.Statfs(h.State, &disk))
		return int64(disk.Blocks-disk.Bavail)*disk.Bsize > 20*mib
	})
	source := w.serveImageOf(36*mib, nil)
	for what, source := range map[string]string{"one that fits in half of the rest": w.serveImageOf(28*mib, nil), "one that fits alone": source} {
		w.wantError(what, h.beginImportOf(64*mib, "second", source).await(), api.Unavailable)
	}
	resume()
	w.check(first.await())
	w.check(h.beginImportOf(64*mib, "second", source).await())
}

func TestTheCacheGivesWayToAnImport(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost(fromLoopback)
	w.diskOfSize(h.State, 64*mib) // so imports may unpack 16 MiB
	h.start()
	h.open("reader", w.push(files{"disk": noise(64 * mib)}))
	_, err := os.ReadFile(h.Path("reader", "disk"))
	w.check(err)
	h.close("reader")
	w.check(h.beginImportOf(32*mib, "acme", w.serveImageOf(12*mib, nil)).await())
}
