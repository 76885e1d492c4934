package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fsnotify/fsnotify"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// up runs `tidemark up` until stop is called or the test ends.
func up(t *testing.T, dir string, flags ...string) (file clusterfile.File, stop func()) {
	cmd := exec.Command(localtest.Binary(t), append([]string{"up", "--dir", dir}, flags...)...)
	cmd.Stderr = t.Output()
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // even a test that is killed leaves no cluster
	check(t, cmd.Start())
	stop = func() {
		if cmd.ProcessState != nil {
			return
		}
		check(t, cmd.Process.Signal(syscall.SIGTERM))
		check(t, cmd.Wait())
		for _, node := range file.Nodes {
			// Another process or thread may have that ID by now. A node that is dying, or was not waited for, has no command line.
			command, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID))
			if err == nil && (len(command) == 0 || bytes.Contains(command, []byte(dir))) {
				t.Errorf("%s outlived tidemark up", node.URL)
			}
		}
	}
	t.Cleanup(stop)
	eventually(t, "cluster.json is written", func() bool {
		var err error
		file, err = clusterfile.Load(filepath.Join(dir, clusterfile.Name))
		return err == nil
	})
	return file, stop
}

type (
	object = map[string]any

	// A reply has the fields of all replies, spelled as a user of curl sees them.
	reply struct {
		Holder, Message string
		Hold            struct {
			ID, Layer string
			Released  bool
		}
		Snapshot struct {
			ID      string
			Deleted bool
		}
		Layers, Chain []replyLayer
	}
	replyLayer struct {
		ID, Key  string
		Transfer struct {
			URL     string
			Headers map[string]string
		}
	}
)

func curl(t *testing.T, stdin []byte, args ...string) []byte {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "curl", append([]string{"-sS", "--noproxy", "*", "--max-time", "60"}, args...)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(stdin), t.Output()
	out, err := cmd.Output()
	check(t, err)
	return out
}

// curlCall wants success, or else the reason that is given.
func curlCall(t *testing.T, node, method string, req object, reason string) (r reply) {
	t.Helper()
	body, err := json.Marshal(req)
	check(t, err)
	eventually(t, method+" is answered", func() bool {
		r = reply{}
		out := curl(t, body, node+"/tidemark.v1.RepositoryService/"+method, "-H", "Content-Type: application/json", "-d", "@-")
		check(t, json.Unmarshal(out, &r))
		return !strings.HasPrefix(r.Message, "unavailable:")
	})
	if got, _, _ := strings.Cut(r.Message, ":"); got != reason {
		t.Fatalf("%s got the error %q, want %q", method, r.Message, reason)
	}
	return r
}

const deepest = 60

func layerBytes(i int) []byte { return bytes.Repeat(fmt.Appendf(nil, "layer %d\n", i), 100+i) }

func curlUpload(t *testing.T, node, holder string) (add object, added reply) {
	var specs []object
	for i := range deepest {
		spec := client.Bytes("disk", layerBytes(i)).Spec
		specs = append(specs, object{"kind": spec.Kind, "size": spec.Size, "sha256": spec.Sha256})
	}
	add = object{"token": token(), "holder": holder, "layers": specs, "presign": true}
	added = curlCall(t, node, "AddLayers", add, "")
	for i, l := range added.Layers {
		args := []string{"-f", "-X", "PUT", "--data-binary", "@-", l.Transfer.URL}
		for name, value := range l.Transfer.Headers {
			args = append(args, "-H", name+": "+value)
		}
		curl(t, layerBytes(i), args...)
	}
	return add, added
}

func curlRead(t *testing.T, chain []replyLayer) {
	t.Helper()
	if len(chain) != deepest {
		t.Fatalf("the chain has %d layers", len(chain))
	}
	for i, l := range chain {
		if !bytes.Equal(curl(t, nil, "-f", l.Transfer.URL), layerBytes(i)) {
			t.Fatalf("layer %d came back changed", i)
		}
	}
}

// wantLeavesFirst watches the store's disk from before the release. The kernel
// reports removals in the order in which they happen.
func wantLeavesFirst(t *testing.T, store clusterfile.Store, chain []replyLayer, release func()) {
	watcher, err := fsnotify.NewWatcher()
	check(t, err)
	defer watcher.Close()
	var left []string
	for _, l := range chain {
		left = append(left, objectPath(store, l.Key))
		check(t, watcher.Add(filepath.Dir(objectPath(store, l.Key))))
		_, err := os.Stat(objectPath(store, l.Key))
		check(t, err)
	}
	release()
	began := time.Now()
	deadline := time.After(30 * time.Second)
	for len(left) > 0 {
		select {
		case event := <-watcher.Events:
			if i := slices.Index(left, event.Name); i >= 0 && event.Has(fsnotify.Remove|fsnotify.Rename) {
				if i != len(left)-1 {
					t.Fatalf("layer %d went while %d above it were stored", i, len(left)-1-i)
				}
				left = left[:i]
			}
		case err := <-watcher.Errors:
			t.Fatal(err)
		case <-deadline:
			t.Fatalf("%d objects are left after 30 s", len(left))
		}
	}
	t.Logf("all %d objects went, leaves first, in %v", len(chain), time.Since(began).Round(time.Millisecond))
}

func TestDeepChainWithCurlAlone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	file, stop := up(t, dir, "--port", "0")
	a := file.Nodes[0].URL
	b := file.Nodes[1].URL
	c := file.Nodes[2].URL
	holder := curlCall(t, a, "RegisterHost", object{"host": "curl", "bootId": "1"}, "").Holder
	add, added := curlUpload(t, a, holder)
	publish := object{"token": token(), "holder": holder, "head": added.Hold.Layer}
	snapshot := curlCall(t, a, "Publish", publish, "").Snapshot.ID
	curlCall(t, a, "Release", object{"hold": added.Hold.ID}, "")

	pin := object{"token": token(), "holder": holder, "snapshot": snapshot, "presign": true}
	pinned := curlCall(t, b, "Pin", pin, "")
	curlRead(t, pinned.Chain)
	curlCall(t, c, "DeleteSnapshot", object{"snapshot": snapshot}, "")
	curlRead(t, pinned.Chain)

	// The hold also outlasts a stop of the whole cluster.
	stop()
	up(t, dir)
	again := curlCall(t, c, "Pin", pin, "")
	if again.Hold != pinned.Hold {
		t.Fatalf("the pin gave %+v, and then %+v", pinned.Hold, again.Hold)
	}
	curlRead(t, again.Chain)
	wantLeavesFirst(t, file.Store, pinned.Chain, func() { curlCall(t, c, "Release", object{"hold": pinned.Hold.ID}, "") })

	for _, node := range file.URLs() {
		curlCall(t, node, "Pin", object{"token": token(), "holder": holder, "snapshot": snapshot}, "snapshot_deleted")
		curlCall(t, node, "Pin", object{"token": token(), "holder": holder, "layer": added.Layers[0].ID}, "layer_condemned")
		if r := curlCall(t, node, "Pin", pin, ""); r.Hold.ID != pinned.Hold.ID || !r.Hold.Released || len(r.Chain) > 0 {
			t.Errorf("the pin's retry got %+v", r)
		}
		if r := curlCall(t, node, "Publish", publish, ""); r.Snapshot.ID != snapshot || !r.Snapshot.Deleted {
			t.Errorf("the publish's retry got %+v", r)
		}
		sameID := func(a, b replyLayer) bool { return a.ID == b.ID }
		if r := curlCall(t, node, "AddLayers", add, ""); r.Hold.ID != added.Hold.ID || !r.Hold.Released || !slices.EqualFunc(r.Layers, added.Layers, sameID) {
			t.Errorf("the add's retry got %+v", r)
		}
	}
}
