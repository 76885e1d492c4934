package test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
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
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/internal/store/parts"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/volume/cache"
)

func TestParts(t *testing.T) {
	play(t, 3, 2, []scenario{
		{"Layers", layersInParts},
		{"Spread", spreadParts},
		{"MalformedParts", malformedParts},
		{"EveryRequestFailsOnce", everyRequestFailsOnce},
		{"StoreRestarts", storeRestartsMidUpload},
		{"Abandoned", abandonedUpload},
		{"LateParts", lateParts},
		{"RangesCrossParts", rangesCrossParts},
		{"FullChainOfParts", fullChainOfParts},
		{"LazyAndRead", lazyReadsCrossParts},
		{"NodesDieUnderLoad", nodesDieUnderPushes},
	})
}

// threeParts is the smallest size that has a first, a middle and a last part.
const threeParts = 2*partSize + 5

const partSize = 8 << 20

func (w *world) split(data []byte) client.Source {
	w.Helper()
	source, err := client.SplitAbove(w.ctx, "disk", bytes.NewReader(data), int64(len(data)), partSize)
	w.check(err)
	return source
}

// objectsOf returns the keys in the bucket that begin with a layer's.
func (w *world) objectsOf(l *api.Layer) (keys []string) {
	w.Helper()
	bucket, err := s3.New(w.cluster.Buckets()[0])
	w.check(err)
	objects, _, err := bucket.List(w.ctx, l.Key, "")
	w.check(err)
	for _, o := range objects {
		keys = append(keys, o.Key)
	}
	return keys
}

// putPart uploads one part of a layer by hand, and returns the store's status.
func (w *world) putPart(l *api.Layer, n int, data []byte) int {
	w.Helper()
	status, _ := w.transfer(http.MethodPut, l.Transfer.Parts[n], data[n*partSize:min((n+1)*partSize, len(data))])
	return status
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
	s, err := files.Push(w.ctx, w.host, files.PushOptions{Files: []files.File{{Name: "disk", Path: w.file(data)}}, PartSize: partSize})
	w.check(err)
	return s.Id
}

// A spread layer is read, checked and deleted like any other, and so is a part of it that arrives late.
func spreadParts(w *world) {
	const size, count = 64 << 10, 10
	data := noise(count * size)
	source, err := client.SplitAbove(w.ctx, "disk", bytes.NewReader(data), count*size, size)
	w.check(err)
	source.Spec.Spread = true
	draft := w.add("", source)
	l := draft.Layers()[0]
	snapshot, err := draft.Publish(w.ctx, "", nil)
	w.check(errors.Join(err, draft.Release(w.ctx)))
	storedParts := func() (stored int, prefixes map[string]bool) {
		prefixes = map[string]bool{}
		for n := range count {
			if key := ids.KeyOfPart(l.Key, ids.PartNumber(n, true)); w.stored(&api.Layer{Key: key}) {
				stored++
				prefixes[path.Dir(key)] = true
			}
		}
		return stored, prefixes
	}
	stored, prefixes := storedParts()
	w.expect(stored == count && len(prefixes) == ids.SpreadPrefixes, fmt.Sprint(stored, " parts under ", prefixes))

	hold, err := w.host.PinAny(w.ctx, snapshot.Id)
	w.check(err)
	got := make([]byte, len(data))
	w.check(errors.Join(hold.ReadRange(w.ctx, 0, got, 0), hold.Release(w.ctx)))
	w.expect(bytes.Equal(got, data), "other bytes")

	isGone := func() bool {
		stored, _ := storedParts()
		return stored == 0
	}
	w.cli(0, "rm", "--now", "--yes", snapshot.Id)
	eventually(w, "all parts are deleted", isGone)
	status, _ := w.transfer(http.MethodPut, l.Transfer.Parts[3], data[3*size:][:size])
	w.expect(status == http.StatusOK, status)
	eventually(w, "the late part is deleted", isGone)
}

func layersInParts(w *world) {
	data := noise(threeParts)
	source := w.split(data)
	first := randomLayers(1)[0]
	draft := w.add("", first, source)
	small := draft.Layers()[0]
	big := draft.Layers()[1]
	content, err := io.ReadAll(io.NewSectionReader(first.Data, 0, first.Spec.Size))
	w.check(err)
	w.transfer(http.MethodPut, small.Transfer, content)
	// The first and the last part are not enough.
	for _, n := range []int{0, 2, 1} {
		_, err := w.sdk.Raw().Seal(w.ctx, &api.SealRequest{Layer: draft.Head()})
		w.wantError(err, api.LayerNotSealed)
		w.expect(w.putPart(big, n, data) == http.StatusOK, "a part to be refused")
		w.expect(w.putPart(big, n, data) == http.StatusPreconditionFailed, "a part to be stored twice")
	}
	keys := w.objectsOf(big)
	w.expect(slices.Equal(keys, []string{big.Key, big.Key + ".001", big.Key + ".002"}), fmt.Sprint("the objects ", keys))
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

	// Many small parts would make a pin's reply large.
	sums := make([][sha256.Size]byte, 33)
	joined := parts.Join(sums)
	w.wantError(add(&api.LayerSpec{
		Kind: "disk", Size: 33 * partSize, PartSize: partSize,
		Sha256: hex.EncodeToString(joined[:]), PartSha256: slices.Repeat([]string{hex.EncodeToString(sums[0][:])}, 33),
	}), api.InvalidArgument)
}

// everyRequestFailsOnce loses the reply to each upload, and breaks each download halfway.
func everyRequestFailsOnce(w *world) {
	var seen sync.Map
	var sent, fetched atomic.Int64
	w.through(func(r *http.Request) (*http.Response, error) {
		if hedge.IsRepeat(r.Context()) { // Those depend on the machine's load, and would hide a retry that is missing.
			<-r.Context().Done()
			return nil, r.Context().Err()
		}
		_, end, _ := strings.Cut(r.Header.Get("Range"), "-")
		_, repeated := seen.LoadOrStore(r.Method+r.URL.Path+end, true)
		resp, err := http.DefaultTransport.RoundTrip(r)
		if err != nil {
			return nil, err
		}
		if r.Method != http.MethodGet {
			sent.Add(r.ContentLength)
			if !repeated {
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
	up := float64(sent.Load()) / threeParts
	down := float64(fetched.Load()) / threeParts
	w.expect(up > 2 && up < 2.1 && down > 1.4 && down < 1.6, fmt.Sprintf("the bytes to be sent %.2f times and asked for %.2f times", up, down))
}

func storeRestartsMidUpload(w *world) {
	var once sync.Once
	failed := make(chan error, 1)
	w.through(func(r *http.Request) (*http.Response, error) {
		resp, err := http.DefaultTransport.RoundTrip(r)
		// One part has been stored, and the others are on their way.
		once.Do(func() {
			w.cluster.Stores()[0].Kill()
			failed <- w.cluster.Stores()[0].Start()
		})
		return resp, err
	})
	data := noise(threeParts)
	snapshot := w.push(data)
	w.check(<-failed)
	w.cluster.Stores()[0].Kill()
	w.restart(w.cluster.Stores()[0])
	w.wantFiles(snapshot, map[string][]byte{"disk": data})
}

func abandonedUpload(w *world) {
	data := noise(threeParts)
	draft := w.add("", w.split(data))
	l := draft.Layers()[0]
	w.expect(w.putPart(l, 1, data) == http.StatusOK && w.putPart(l, 2, data) == http.StatusOK, "a part to be refused")
	w.waitForMarks()
	w.expect(len(w.objectsOf(l)) == 2, "a part of a held layer to be deleted")
	w.check(draft.Release(w.ctx))
	w.waitUntilGone(l)
	// The layer is called deleted only once all its parts are.
	w.expect(len(w.objectsOf(l)) == 0, "a part to outlive its layer")
}

// lateParts has each part land by itself after the layer was deleted.
func lateParts(w *world) {
	data := noise(threeParts)
	draft := w.add("", w.split(data))
	l := draft.Layers()[0]
	w.check(draft.Release(w.ctx))
	w.waitUntilGone(l)
	for n := range 3 {
		w.expect(w.putPart(l, n, data) == http.StatusOK, "a part to be refused")
		eventually(w, "the late part is deleted", func() bool { return len(w.objectsOf(l)) == 0 })
	}
}

func rangesCrossParts(w *world) {
	data := noise(threeParts)
	draft := w.add("", w.split(data))
	w.check(draft.Seal(w.ctx))
	hold, err := w.host.PinLayer(w.ctx, draft.Head())
	w.check(err)
	for _, r := range [][2]int{
		{0, threeParts}, {partSize - 1, partSize + 1}, {partSize - 1, partSize}, {partSize, partSize + 1},
		{partSize - 3, 2*partSize + 3}, {2 * partSize, threeParts}, {partSize, partSize},
	} {
		got := make([]byte, r[1]-r[0])
		w.check(hold.ReadRange(w.ctx, 0, got, int64(r[0])))
		w.expect(bytes.Equal(got, data[r[0]:r[1]]), fmt.Sprint("other bytes in the range ", r))
	}
	whole, err := hold.Read(w.ctx, 0)
	w.expect(err == nil && bytes.Equal(whole, data), fmt.Sprint("other bytes in the whole layer, or ", err))
	w.check(errors.Join(hold.Release(w.ctx), draft.Release(w.ctx)))
}

// fullChainOfParts has as many objects as a chain of layers up to 128 GiB can.
func fullChainOfParts(w *world) {
	const smallest = 64 << 10
	data := noise(31*smallest + 1)
	source, err := client.SplitAbove(w.ctx, "disk", bytes.NewReader(data), int64(len(data)), smallest)
	w.check(err)
	var head string
	for range 4 {
		draft := w.add(head, slices.Repeat([]client.Source{source}, 15)...)
		defer func() { w.check(draft.Release(w.ctx)) }()
		w.check(draft.Seal(w.ctx))
		head = draft.Head()
	}
	hold, err := w.host.PinLayer(w.ctx, head)
	w.check(err)
	w.check(hold.ReadRange(w.ctx, 59, make([]byte, len(data)), 0))
	spelt, err := w.sdk.Raw().GetHold(w.ctx, &api.GetHoldRequest{Hold: hold.ID()})
	w.check(errors.Join(err, hold.Release(w.ctx)))
	w.Logf("the URLs of 60 layers of 32 parts take %d bytes", proto.Size(spelt))
	w.expect(len(spelt.Chain[59].Transfer.Parts) == 32 && proto.Size(spelt) < 1<<20, "too few URLs, or a reply above 1 MiB")
}

// lazyReadsCrossParts uses parts that are smaller than a layer's chunks.
func lazyReadsCrossParts(w *world) {
	data := noise(1500 << 10)
	snapshot := w.cli(0, "push", "--part-size", "65536", "disk="+w.file(data))
	hold := w.pin(snapshot)
	layers, err := cache.Open("", cache.Options{})
	w.check(err)
	opened, err := layers.OpenChain(w.ctx, hold)
	w.check(err)
	got := make([]byte, len(data))
	err = opened.ReadAt(w.ctx, "disk", got, 0)
	w.check(errors.Join(err, layers.Close(), hold.Release(w.ctx)))
	w.expect(bytes.Equal(got, data), "other bytes in the lazy file")

	l := hold.Chain()[0]
	path := filepath.Join(w.TempDir(), "layer")
	w.cli(0, "read", l.Id, path)
	info, err := os.Stat(path)
	w.check(err)
	w.expect(l.Spec.PartSize == 64<<10 && info.Size() == l.Spec.Size, fmt.Sprint(info.Size(), " bytes of the layer ", l.Spec))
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
						Parent: parent, Files: []files.File{{Name: "disk", Path: w.file(data)}}, Namespace: w.namespace(), PartSize: partSize,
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
