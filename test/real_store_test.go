//go:build ceph || minio

package test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/internal/store/storetest"
)

// A realStore is a running S3 server that is not Tidemark's own.
type realStore struct {
	makeBucket func(context.Context) (config.Store, error)
	// restart kills the server, and starts it again.
	restart func(context.Context) error
	// lacksHeader is the status for a request without a header that was signed.
	lacksHeader int
	// hangsUp says that the sender of a body that is refused may not see the status.
	hangsUp bool
	// collect, if it is set, frees at once what the store would free later.
	collect func(context.Context) error
}

func (s realStore) runCommonTests(t *testing.T) {
	t.Run("Conformance", func(t *testing.T) {
		bucket, err := s3.New(s.newBucket(t))
		check(t, err)
		storetest.Run(t, bucket)
	})
	t.Run("MainJob", func(t *testing.T) { s.enter(t).mainJob() })
	t.Run("HostCannotOverwrite", func(t *testing.T) { s.enter(t).hostCannotOverwrite() })
	t.Run("UploadCannotCopy", func(t *testing.T) { s.enter(t).uploadCannotCopy() })
	t.Run("ServerDiesUnderLoad", func(t *testing.T) { s.enter(t).serverDiesUnderLoad() })
}

func (s realStore) newBucket(t *testing.T) config.Store {
	bucket, err := s.makeBucket(t.Context())
	check(t, err)
	return bucket
}

// onStore is a world whose nodes have a new bucket of a real store.
type onStore struct {
	*world
	real   realStore
	bucket config.Store
}

func (s realStore) enter(t *testing.T) onStore {
	bucket := s.newBucket(t)
	cluster := localtest.Start(t, local.Options{Nodes: 3, Shards: 2, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores = []config.Store{bucket}
		c.BallastMiB = config.Default().BallastMiB // as on a real node; the local store needs less
		c.Collector.MarkRest = time.Second
		c.Collector.ReconcileRest = 2 * time.Second
	}})
	return onStore{enter(t, cluster), s, bucket}
}

func (w onStore) freeDeleted() {
	w.Helper()
	if w.real.collect != nil {
		w.check(w.real.collect(w.ctx))
	}
}

func (w onStore) waitUntilNoLayerIsStored() {
	w.Helper()
	bucket, err := s3.New(w.bucket)
	w.check(err)
	eventually(w, "the bucket has no layer", func() bool {
		objects, _, err := bucket.List(w.ctx, "layers/", "")
		return err == nil && len(objects) == 0
	})
}

// pushFile makes one object if partSize is 0.
func (w onStore) pushFile(ctx context.Context, parent, path string, partSize int64) (string, error) {
	partSize = cmp.Or(partSize, client.DefaultPartSize)
	snapshot, err := files.Push(ctx, w.host, files.PushOptions{Parent: parent, Files: []files.File{{Name: "disk", Path: path}}, PartSize: partSize})
	return snapshot.GetId(), err
}

// mainJob forks a template of several objects, and deletes what the forks rest on.
func (w onStore) mainJob() {
	disk := noise(5*client.DefaultPartSize + 12345)
	program, err := os.ReadFile(localtest.Binary(w))
	w.check(err)
	template := w.cli(0, "push", "disk="+w.file(disk), "memory="+w.file(program))
	w.expect(w.chain(template)[0].Spec.PartSize > 0, "the template to be one object")

	forks := map[string][]byte{}
	for range 3 {
		changed := bytes.Clone(disk)
		copy(changed[mathrand.N(len(disk)/2):], noise(20_000_000))
		fork := w.cli(0, "push", "--parent", template, "--part-size", fmt.Sprint(client.DefaultPartSize), "disk="+w.file(changed))
		chain := w.chain(fork)
		w.expect(chain[len(chain)-1].Spec.PartSize == 0, "a layer of 20 MB to have parts")
		forks[fork] = changed
	}
	hold := w.pin(template)
	w.check(w.sdk.DeleteSnapshot(w.ctx, template))
	w.waitForMarks()
	w.check(errors.Join(readAll(w.ctx, hold), hold.Release(w.ctx)))
	for fork, disk := range forks {
		w.freeDeleted()
		w.wantFiles(fork, map[string][]byte{"disk": disk, "memory": program})
		w.cli(0, "fsck", "--sample", "all", "--whole")
		w.check(w.sdk.DeleteSnapshot(w.ctx, fork))
	}
	w.waitUntilNoLayerIsStored()
}

// hostCannotOverwrite uses a host's URLs for other bytes. Ceph 16 does not check
// them against the checksum, so only sealing and the create-only PUT stand in the way.
func (w onStore) hostCannotOverwrite() {
	data := noise(threeParts)
	zeros := make([]byte, threeParts)
	draft := w.add("", w.split(data))
	l := draft.Layers()[0]

	// One PUT begins while there is no object, and ends after the publish.
	body, sender := io.Pipe()
	early, err := http.NewRequestWithContext(w.ctx, http.MethodPut, l.Transfer.Parts[1].Url, body)
	w.check(err)
	early.ContentLength = partSize
	for name, value := range l.Transfer.Parts[1].Headers {
		early.Header.Set(name, value)
	}
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if resp, err := http.DefaultClient.Do(early); err == nil {
			resp.Body.Close()
			status <- resp.StatusCode
		}
	}()
	_, err = sender.Write(zeros[:partSize-1])
	w.check(err)
	snapshot, err := draft.Publish(w.ctx, "", nil)
	w.check(err)
	_, err = sender.Write(zeros[:1])
	w.check(errors.Join(err, sender.Close()))
	got := <-status
	w.Logf("the PUT that began before the publish got %d", got)
	w.expect(got != http.StatusOK, "a PUT that began before the publish to be accepted")

	for n := range l.Transfer.Parts {
		if w.real.hangsUp {
			l.Transfer.Parts[n].Headers["Expect"] = "100-continue"
		}
		w.expect(w.putPart(l, n, zeros) == http.StatusPreconditionFailed, "a second PUT not to get 412")
	}
	// Ceph hangs up on a bad signature at once, so only the sender of a small part is sure to see the status.
	delete(l.Transfer.Parts[2].Headers, "If-None-Match")
	w.expect(w.putPart(l, 2, zeros) == w.real.lacksHeader, fmt.Sprint("a PUT with no condition not to get ", w.real.lacksHeader))
	w.check(draft.Release(w.ctx))
	w.freeDeleted()
	w.restore(saved{snapshot, draft.Layers()})

	wrong := w.add("", w.split(data))
	w.putPart(wrong.Layers()[0], 1, zeros)
	if err := wrong.Seal(w.ctx); err == nil {
		// Another store refuses the zeros, and the SDK then sends the right bytes.
		hold, err := w.host.PinLayer(w.ctx, wrong.Head())
		w.check(err)
		w.check(errors.Join(readAll(w.ctx, hold), hold.Release(w.ctx)))
	} else {
		w.wantError(err, api.LayerNotSealed)
	}
	w.check(wrong.Release(w.ctx))
}

// serverDiesUnderLoad kills the S3 server while hosts push, fork and delete.
// No push may fail, and all that was acknowledged must outlast the store's own collector.
func (w onStore) serverDiesUnderLoad() {
	const hosts, kills, size = 12, 10, 9 << 20
	// A snapshot's bytes come from its seed. All have more than the 4 MiB that Ceph keeps with an object's name.
	content := func(seed int64) []byte {
		data := make([]byte, size)
		_, _ = mathrand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", seed))).Read(data)
		return data
	}
	var seeds, pushed atomic.Int64
	var kept sync.Map
	var stop atomic.Bool
	var running sync.WaitGroup
	for range hosts {
		path := w.file(nil)
		running.Go(func() {
			for parent := ""; !stop.Load(); pushed.Add(1) {
				seed := seeds.Add(1)
				err := os.WriteFile(path, content(seed), 0o600)
				// Every other layer has two objects.
				snapshot, pushErr := w.pushFile(w.ctx, parent, path, seed%2*partSize)
				if pushErr == nil && parent != "" && seed%3 == 0 {
					kept.Delete(parent)
					err = w.sdk.DeleteSnapshot(w.ctx, parent)
				}
				if err := errors.Join(err, pushErr); err != nil {
					w.Error(err)
					return
				}
				kept.Store(snapshot, seed)
				parent = snapshot
			}
		})
	}
	defer running.Wait()
	defer stop.Store(true)
	for range kills {
		goal := pushed.Load() + hosts + mathrand.Int64N(hosts)
		eventually(w, "the hosts have made progress", func() bool { return pushed.Load() >= goal })
		w.check(w.real.restart(w.ctx))
	}
	stop.Store(true)
	running.Wait()

	w.waitForMarks()
	w.freeDeleted()
	w.cli(0, "fsck", "--sample", "all", "--whole")
	restored := 0
	for snapshot, seed := range kept.Range {
		w.wantFiles(snapshot.(string), map[string][]byte{"disk": content(seed.(int64))})
		restored++
	}
	w.Logf("%d kills during %d pushes; the %d snapshots that were not deleted were all restored", kills, pushed.Load(), restored)
	for snapshot := range kept.Range {
		w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot.(string)))
	}
	w.waitUntilNoLayerIsStored()
}

// uploadCannotCopy adds headers to a host's upload. Ceph 16 obeys them although they are not signed, so
// they could copy any object of the bucket under the host's key, and let anybody read it there.
func (w onStore) uploadCannotCopy() {
	const everybody = `uri="http://acs.amazonaws.com/groups/global/AllUsers"`
	secret := noise(1000)
	victim := w.add("", client.Bytes("disk", secret))
	w.check(victim.Seal(w.ctx))
	source := w.bucket.Bucket + "/" + victim.Layers()[0].Key
	bucket, err := s3.New(w.bucket)
	w.check(err)
	send := func(method, url string, body []byte, headers ...map[string]string) int {
		req, err := http.NewRequestWithContext(w.ctx, method, url, bytes.NewReader(body))
		w.check(err)
		for _, set := range headers {
			for name, value := range set {
				req.Header.Set(name, value)
			}
		}
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return 0 // Ceph hangs up on some refusals
		}
		resp.Body.Close()
		return resp.StatusCode
	}
	for how, added := range map[string]map[string]string{
		"a copy":                {"X-Amz-Copy-Source": source},
		"a copy of a range":     {"X-Amz-Copy-Source": source, "X-Amz-Copy-Source-Range": "bytes=0-999"},
		"a range in other case": {"X-Amz-Copy-Source": source, "X_Amz_Copy_Source_Range": "bytes=0-999"},
		"a copy on a condition": {"X-Amz-Copy-Source": source, "X-Amz-Copy-Source-If-Match": "*"},
		"a public object":       {"X-Amz-Acl": "public-read"},
		"a grant to everybody":  {"X-Amz-Grant-Read": everybody},
	} {
		data := noise(len(secret))
		l := w.add("", client.Bytes("disk", data)).Layers()[0]
		send(http.MethodPut, l.Transfer.Url, data, l.Transfer.Headers, added)
		stored, _, _ := bucket.Read(w.ctx, l.Key) // it is best if there is none
		if bytes.Equal(stored, secret) {
			w.Errorf("%s: the host's object has another layer's bytes", how)
		}
		unsigned, _, _ := strings.Cut(l.Transfer.Url, "?")
		if send(http.MethodGet, unsigned, nil) == http.StatusOK {
			w.Errorf("%s: anybody can read the host's object", how)
		}
	}
}
