package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/store"
)

func TestMultipart(t *testing.T) {
	play(t, 3, 2, []scenario{
		{"Layers", layersInParts},
		{"MalformedParts", malformedParts},
		{"EveryRequestFailsOnce", everyRequestFailsOnce},
		{"StoreRestarts", storeRestartsMidUpload},
		{"Abandoned", abandonedUpload},
		{"NodesDieUnderLoad", nodesDieUnderPushes},
	})
}

// threeParts is the smallest size that has a first, a middle and a last part.
const threeParts = 16<<20 + 5

func (w *world) split(data []byte) client.Source {
	w.Helper()
	source, err := client.Split(w.ctx, "disk", bytes.NewReader(data), int64(len(data)))
	w.check(err)
	return source
}

func (w *world) uploads() []store.Upload {
	w.Helper()
	bucket, err := store.NewS3(w.cluster.Buckets()[0])
	w.check(err)
	uploads, err := bucket.Uploads(w.ctx, "layers/")
	w.check(err)
	return uploads
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// through makes the world's host reach the store through f.
func (w *world) through(f roundTripper) {
	w.Helper()
	sdk, err := client.New(client.Config{Nodes: w.cluster.File().URLs(), StoreHTTP: &http.Client{Transport: f}})
	w.check(err)
	w.Cleanup(func() { w.check(sdk.Close(w.ctx)) })
	w.host = sdk.Host(w.host.ID())
}

func (w *world) push(data []byte) string {
	w.Helper()
	s, err := files.Push(w.ctx, w.host, files.PushOptions{Files: []files.File{{Name: "disk", Path: w.file(data)}}})
	w.check(err)
	return s.Id
}

func layersInParts(w *world) {
	source := w.split(noise(threeParts))
	draft := w.add("", append(randomLayers(1), source)...)
	req := proto.CloneOf(draft.Request())
	req.Presign = true
	sign := func() *api.Transfer {
		resp, err := w.sdk.Raw().AddLayers(w.ctx, req)
		w.check(err)
		return resp.Layers[1].Transfer
	}
	first, second := sign(), sign()
	w.expect(len(first.Parts) == 3 && second.Upload == first.Upload && len(w.uploads()) == 1, "a retry to begin another upload")
	_, err := w.sdk.Raw().Seal(w.ctx, &api.SealRequest{Layer: draft.Head()})
	w.wantError(err, api.LayerNotSealed)
	w.check(draft.Upload(w.ctx))
	w.expect(sign() == nil && len(w.uploads()) == 0, "an upload after the object is there")
	snapshot, err := draft.Publish(w.ctx, "", nil)
	w.check(errors.Join(err, draft.Release(w.ctx)))

	// Enough children to get copies of the layer, both in a row and in another shard's link.
	for far := false; !far; {
		child := w.publish(snapshot.Head, 2)
		far = shardOf(child.Id) != shardOf(snapshot.Id)
		spec := w.chain(child.Id)[1].Spec
		w.expect(spec.Size == threeParts && spec.PartSize == 8<<20 && spec.Sha256 == source.Spec.Sha256, fmt.Sprint("the spec ", spec))
		if far {
			w.restore(child)
		}
	}

	source.Data = bytes.NewReader(noise(threeParts))
	wrong := w.add("", source)
	w.wantError(wrong.Upload(w.ctx), client.ErrCorrupt)
	w.check(wrong.Release(w.ctx))
}

func malformedParts(w *world) {
	good := w.split(make([]byte, threeParts)).Spec
	add := func(specs ...*api.LayerSpec) error {
		_, err := w.sdk.Raw().AddLayers(w.ctx, &api.AddLayersRequest{Token: token(), Holder: w.host.ID(), Layers: specs})
		return err
	}
	for _, spoil := range []func(*api.LayerSpec){
		func(s *api.LayerSpec) { s.PartSize = 0 },
		func(s *api.LayerSpec) { s.PartSize-- },
		func(s *api.LayerSpec) { s.PartSize = -s.PartSize },
		func(s *api.LayerSpec) { s.Size = 1 << 62 },
		func(s *api.LayerSpec) { s.Size -= 5 },
		func(s *api.LayerSpec) { s.PartSha256 = nil },
		func(s *api.LayerSpec) { s.PartSha256[0] = "00" },
		func(s *api.LayerSpec) { slices.Reverse(s.PartSha256) },
	} {
		spec := proto.CloneOf(good)
		spoil(spec)
		w.wantError(add(spec), api.InvalidArgument)
	}
}

// everyRequestFailsOnce loses the reply to each upload, and breaks each download halfway.
func everyRequestFailsOnce(w *world) {
	var seen sync.Map
	var sent, fetched atomic.Int64
	w.through(func(r *http.Request) (*http.Response, error) {
		_, end, _ := strings.Cut(r.Header.Get("Range"), "-")
		_, repeated := seen.LoadOrStore(r.Method+r.URL.Query().Get("partNumber")+end, true)
		resp, err := http.DefaultTransport.RoundTrip(r)
		if err != nil {
			return nil, err
		}
		if r.Method != http.MethodGet {
			if sent.Add(r.ContentLength); !repeated {
				return nil, errors.Join(io.ErrUnexpectedEOF, resp.Body.Close())
			}
		} else if fetched.Add(resp.ContentLength); !repeated {
			resp.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(resp.Body, resp.ContentLength/2), iotest.ErrReader(io.ErrUnexpectedEOF)), resp.Body}
		}
		return resp, nil
	})
	data := noise(threeParts)
	w.wantFiles(w.push(data), map[string][]byte{"disk": data})
	up, down := float64(sent.Load())/threeParts, float64(fetched.Load())/threeParts
	w.expect(up > 2 && up < 2.1 && down > 1.4 && down < 1.6, fmt.Sprintf("the bytes to be sent %.2f times and asked for %.2f times", up, down))
}

func storeRestartsMidUpload(w *world) {
	var once sync.Once
	var uploads sync.Map
	failed := make(chan error, 1)
	w.through(func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodPost {
			uploads.Store(r.URL.Query().Get("uploadId"), true)
			once.Do(func() {
				w.cluster.Stores()[0].Kill()
				failed <- w.cluster.Stores()[0].Start()
			})
		}
		return http.DefaultTransport.RoundTrip(r)
	})
	data := noise(threeParts)
	snapshot := w.push(data)
	w.check(<-failed)
	count := 0
	for range uploads.Range {
		count++
	}
	w.expect(count == 2, fmt.Sprint(count, " uploads, not one that was lost and one more"))
	w.cluster.Stores()[0].Kill()
	w.restart(w.cluster.Stores()[0])
	w.wantFiles(snapshot, map[string][]byte{"disk": data})
}

func abandonedUpload(w *world) {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	w.through(func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodPost {
			cancel()
		}
		return http.DefaultTransport.RoundTrip(r)
	})
	draft := w.add("", w.split(noise(threeParts)))
	w.wantError(draft.Upload(ctx), context.Canceled)
	w.waitForMarks()
	w.expect(slices.ContainsFunc(w.uploads(), func(u store.Upload) bool { return u.Key == draft.Layers()[0].Key }), "a held upload to be aborted")
	w.check(draft.Release(w.ctx))
	eventually(w, "the upload is aborted", func() bool { return len(w.uploads()) == 0 })
}

// nodesDieUnderPushes has hosts push, restore and delete their parents, while
// each node and then the store is killed. No call may fail, or publish twice.
func nodesDieUnderPushes(w *world) {
	const hosts = 3
	var rounds atomic.Int64
	var stop atomic.Bool
	var running sync.WaitGroup
	for i := range hosts {
		running.Go(func() {
			defer stop.Store(true)
			w.Run(fmt.Sprint("Host", i), func(t *testing.T) {
				w := *w
				w.T = t
				data := noise(9 << 20)
				for parent, n := "", 0; !stop.Load(); n++ {
					copy(data, noise([]int{block, len(data)}[n%2]))
					s, err := files.Push(w.ctx, w.host, files.PushOptions{
						Parent: parent, Files: []files.File{{Name: "disk", Path: w.file(data)}}, Namespace: w.namespace(),
					})
					w.check(err)
					if parent != "" {
						w.check(w.sdk.DeleteSnapshot(w.ctx, parent))
					}
					parent = s.Id
					w.wantFiles(parent, map[string][]byte{"disk": data})
					rounds.Add(1)
				}
			})
		})
	}
	defer running.Wait()
	defer stop.Store(true)
	awhile := func() {
		goal := rounds.Load() + hosts
		eventually(w, "the hosts have made progress", func() bool { return rounds.Load() >= goal || stop.Load() })
	}
	awhile()
	for _, node := range w.cluster.Nodes() {
		node.Kill()
		awhile()
		w.restart(node)
	}
	w.cluster.Stores()[0].Kill()
	w.restart(w.cluster.Stores()[0])
	awhile()
	stop.Store(true)
	running.Wait()
	left := 0
	for _, err := range w.sdk.Snapshots(w.ctx, w.namespace()) {
		w.check(err)
		left++
	}
	w.expect(left == hosts && len(w.holds(w.host)) == 0, fmt.Sprint(left, " snapshots, or a hold"))
}
