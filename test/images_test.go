package test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/image/imagetest"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/layer"
)

const imageDiskSize = 32 << 20

func TestImages(t *testing.T) {
	play(t, 1, 2, []scenario{
		{"Refusals", refusedImages}, // first, because it wants an empty cluster
		{"CommonBase", imagesShareABase},
		{"ManyLayers", imagesOfManyLayers},
		{"BadBases", badImageBases},
	})
}

func (w *world) imageLayer(name, data string) []byte {
	return imagetest.Tar(w, imagetest.File(name, data))
}

func (w *world) importImage(host *client.Host, o files.ImportOptions, layers ...[]byte) *api.Snapshot {
	w.Helper()
	o.Image = &api.ImageSource{Source: imagetest.NewLayout(w, layers...).Source()}
	o.Size = imageDiskSize
	snapshot, err := files.Import(w.ctx, host, o)
	w.check(err)
	return snapshot
}

// wantImage checks a snapshot's disk, and returns its path. A file that must be absent is wanted as "".
func (w *world) wantImage(snapshot string, want map[string]string) string {
	w.Helper()
	disk := filepath.Join(w.TempDir(), files.ImageDisk)
	w.cli(0, "restore", snapshot, filepath.Dir(disk))
	imagetest.Fsck(w, disk)
	for name, data := range want {
		w.expect(imagetest.Cat(w, disk, name) == data, "other bytes in "+name)
	}
	return disk
}

// storedBeyond returns the size of a snapshot's layers that another lacks.
func (w *world) storedBeyond(snapshot, other string) (size int64) {
	shared := w.chain(other)
	for _, l := range w.chain(snapshot) {
		if !slices.ContainsFunc(shared, func(s *api.Layer) bool { return s.Id == l.Id }) {
			size += l.Spec.Size
		}
	}
	return size
}

func refusedImages(w *world) {
	source := imagetest.NewLayout(w, w.imageLayer("fits", string(noise(1<<20))), w.imageLayer("large", string(noise(12<<20)))).Source()
	scratch := w.TempDir()
	cmd := w.command(localtest.Binary(w), "import", source, "--size", "16MiB", "--name", "app:v1")
	cmd.Env = append(cmd.Env, "TMPDIR="+scratch)
	w.wantText(w.run(cmd, 4), "needs a larger disk than 16 MiB", `"large"`)
	w.wantDir(scratch, nil)
	w.cli(2, "import", source)
	w.cli(2, "import", source, "--size", "1GB")
	w.cli(2, "import", source, "--size", "1GiB", "--name", "no tag")
	w.cli(2, "import", source, "--size", "1GiB", "--label", files.StagesLabel+"=x")
	w.cli(3, "import", source+"0", "--size", "1GiB")
	_, err := files.Import(w.ctx, w.host, files.ImportOptions{Image: &api.ImageSource{Source: source}, Size: 1 << 30, TempDir: scratch, ScratchBudget: 20 << 20})
	w.wantError(err, files.ErrScratchBudget)
	w.wantDir(scratch, nil)
	for shard := range w.topology().Leaders {
		c := w.collector(shard)
		w.expect(c.Layers+c.Bytes+c.Snapshots+c.Holds+c.Links == 0, fmt.Sprint("rows to be left: ", c))
	}
	_, err = os.Stat(objectPath(w.store, ""))
	w.check(err)
	_, err = os.Stat(objectPath(w.store, "layers"))
	w.wantError(err, os.ErrNotExist)
}

// The base is never imported by itself, and the first image deletes a part of it.
func imagesShareABase(w *world) {
	library, first, second := string(noise(6<<20)), string(noise(1<<20)), string(noise(1<<20))
	members := []imagetest.Member{imagetest.File("library", library)}
	for i := range 2000 {
		members = append(members, imagetest.File(fmt.Sprintf("usr/%d/%d", i%100, i), fmt.Sprint(i)))
	}
	base := imagetest.Tar(w, members...)
	load := func(name string, top ...imagetest.Member) string {
		return w.cli(0, "import", imagetest.NewLayout(w, base, imagetest.Tar(w, top...)).Source(), "--size", "10GiB", "--name", name)
	}
	a := load("a:v1", imagetest.File("a", first), imagetest.File(".wh.library", ""))
	b := load("b:v1", imagetest.File("b", second))
	again := load("b:v2", imagetest.File("b", second))
	w.expect(w.storedBeyond(b, a) < 1100<<10, fmt.Sprint("1 MiB to store ", w.storedBeyond(b, a)))
	w.expect(w.storedBeyond(again, b) < 1<<10, "the same image to be stored again")
	w.wantImage("a:v1", map[string]string{"a": first, "library": "", "usr/7/1907": "1907"})

	ownLayers := w.chain(a)[1:]
	_, err := w.sdk.SetName(w.ctx, "a:v1", "")
	w.check(err)
	w.cli(0, "rm", a, "--now", "--yes")
	w.waitUntilGone(ownLayers...)
	w.wantImage("b:v2", map[string]string{"a": "", "b": second, "library": library})
	dir := w.TempDir()
	w.cli(0, "restore", b, dir, files.ImageConfig)
	w.wantDir(dir, map[string][]byte{files.ImageConfig: imagetest.Config(w, base, w.imageLayer("b", second))})
	w.expect(len(w.holds(w.host)) == 0, "a hold to be left")
}

// Each image is built on the last. Without encryption, a layer reads its input again, which the next stage changes.
func imagesOfManyLayers(w *world) {
	var layers [][]byte
	var last string
	want := map[string]string{}
	for _, count := range []int{20, 12, 1, 1} {
		for range count {
			name := fmt.Sprint(len(layers) % 7)
			want[name] = string(noise(256 << 10))
			layers = append(layers, w.imageLayer(name, want[name]))
		}
		id := w.importImage(w.host, files.ImportOptions{Namespace: w.namespace(), NoEncryption: true}, layers...).Id
		w.wantImage(id, want)
		w.expect(len(w.chain(id)) <= 25, "a deep chain")
		w.expect(last == "" || w.storedBeyond(id, last) < int64(count+4)<<18, "little to be shared")
		last = id
	}
}

func TestImagesOfTwoTenantsShareNothing(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	base := w.imageLayer("base", string(noise(1<<20)))
	ada, bob := w.newTenant(), w.newTenant("--read", "*")
	root := func(t *tenant) string { return w.chain(w.importImage(t.host, files.ImportOptions{}, base).Id)[0].Id }
	adas := root(ada)
	w.expect(root(bob) != adas, "two namespaces to share a layer")
	w.expect(root(ada) == adas, "a tenant's images to share nothing")
}

func badImageBases(w *world) {
	library, app := string(noise(1<<20)), string(noise(block))
	base := w.imageLayer("library", library)
	honest := w.importImage(w.host, files.ImportOptions{Namespace: w.namespace()}, base)
	disk, err := os.ReadFile(w.wantImage(honest.Id, nil))
	w.check(err)
	changed := func(at int, data []byte) client.Source {
		other := slices.Clone(disk)
		copy(other[at:], data)
		return client.Bytes(w.layerOfDisk(other))
	}
	kind, object := w.layerOfDisk(disk)
	damaged := slices.Clone(object)
	damaged[len(damaged)/2]++
	at := bytes.Index(disk, []byte(library))

	for name, planted := range map[string]client.Source{
		"true":    client.Bytes(kind, object),
		"changed": changed(at, []byte("backdoor")),
		"lacking": changed(at, make([]byte, block)),
		"surplus": changed(imageDiskSize-block, []byte("stowaway")),
		"damaged": client.Bytes(kind, damaged),
		"foreign": client.Bytes("disk", []byte("no files")),
		// It has the right bytes, but passes one of its blocks off as the app.
		"lying": client.Bytes(withFalseSum(w, kind, object, layer.SumOf([]byte(library[:block])), layer.SumOf([]byte(app)))),
	} {
		draft := w.add("", planted)
		_, err := draft.Publish(w.ctx, name, honest.Labels)
		w.check(errors.Join(err, draft.Release(w.ctx)))
		var warnings int
		o := files.ImportOptions{Namespace: name, OnBadBase: func(error) { warnings++ }}
		id := w.importImage(w.host, o, base, w.imageLayer("app", app)).Id
		w.wantImage(id, map[string]string{"library": library, "app": app})
		isShared := w.chain(id)[0].Id == draft.Head()
		w.expect(isShared == (name == "true") && isShared == (warnings == 0), fmt.Sprint(name, ": sharing ", isShared, ", and warnings: ", warnings))
		next := w.importImage(w.host, o, base, w.imageLayer("app", app)).Id
		w.expect(w.chain(next)[0].Id == w.chain(id)[0].Id, name+" to prevent sharing for good")
	}
}

func (w *world) layerOfDisk(disk []byte) (kind string, data []byte) {
	b := layer.Builder{NewScratch: func() (layer.Scratch, error) {
		f, err := os.CreateTemp(w.TempDir(), "")
		w.Cleanup(func() { f.Close() })
		return f, err
	}}
	in := layer.Input{Name: files.ImageDisk, Size: imageDiskSize, Data: bytes.NewReader(disk), Extents: []layer.Extent{{Length: imageDiskSize}}, Whole: true}
	object, err := b.Build(w.ctx, in)
	w.check(err)
	data = make([]byte, object.Size)
	_, err = object.ReadAt(data, 0)
	w.check(err)
	return object.Kind, data
}

// withFalseSum replaces a sum in the first of an unencrypted layer's pages, which must be full, and mends the checksums above it.
func withFalseSum(w *world, kind string, object []byte, old, lie layer.Sum) (string, []byte) {
	object = slices.Clone(object)
	version, encoded, _ := strings.Cut(kind, ":")
	fields, err := base64.RawURLEncoding.DecodeString(encoded)
	w.check(err)
	tail := object[len(object)-int(binary.BigEndian.Uint32(fields[16:])):]
	page := object[len(object)-len(tail)-len(old)*int(binary.BigEndian.Uint32(fields[20:])):][:256*len(old)]
	replace := func(in []byte, from, to layer.Sum) { copy(in[bytes.Index(in, from[:]):], to[:]) }
	pageSum, tailSum := layer.SumOf(page), layer.SumOf(tail)
	replace(page, old, lie)
	replace(tail, pageSum, layer.SumOf(page))
	replace(fields, tailSum, layer.SumOf(tail))
	return version + ":" + base64.RawURLEncoding.EncodeToString(fields), object
}
