// Package imagetest makes container images for tests, and checks their disks with e2fsprogs.
package imagetest

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	spec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/tidemark/tidemark/internal/base/testreport"
)

// A Member is an entry of a tar archive.
type Member struct {
	tar.Header
	Data string
}

// File returns a regular file.
func File(name, data string) Member {
	m := Other(tar.TypeReg, name, "")
	m.Data = data
	return m
}

// Other returns a member that has no data.
func Other(kind byte, name, link string) Member {
	return Member{Header: tar.Header{Typeflag: kind, Name: name, Linkname: link, Mode: 0o777, ModTime: time.Unix(1e9, 0)}}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Tar returns an archive.
func Tar(t testing.TB, members ...Member) []byte {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, m := range members {
		m.Size = int64(len(m.Data))
		m.Format = cmp.Or(m.Format, tar.FormatPAX)
		check(t, w.WriteHeader(&m.Header))
		_, err := w.Write([]byte(m.Data))
		check(t, err)
	}
	check(t, w.Close())
	return out.Bytes()
}

// JSON encodes a value.
func JSON(t testing.TB, value any) []byte {
	text, err := json.Marshal(value)
	check(t, err)
	return text
}

// Config returns the configuration of an image for this machine.
func Config(t testing.TB, layers ...[]byte) []byte {
	config := spec.Image{Platform: spec.Platform{OS: "linux", Architecture: runtime.GOARCH}, RootFS: spec.RootFS{Type: "layers"}}
	for _, l := range layers {
		config.RootFS.DiffIDs = append(config.RootFS.DiffIDs, digest.FromBytes(l))
	}
	return JSON(t, config)
}

// A Layout is a directory with one image, whose tag is v1.
type Layout struct {
	Dir      string
	Manifest spec.Descriptor
	Layers   []spec.Descriptor
}

// NewLayout compresses archives with gzip, and makes an image of them.
func NewLayout(t testing.TB, layers ...[]byte) *Layout {
	l := &Layout{Dir: t.TempDir()}
	for _, archive := range layers {
		var packed bytes.Buffer
		w, err := gzip.NewWriterLevel(&packed, gzip.NoCompression)
		check(t, err)
		_, err = w.Write(archive)
		check(t, errors.Join(err, w.Close()))
		l.Layers = append(l.Layers, l.Add(t, spec.MediaTypeImageLayerGzip, packed.Bytes()))
	}
	manifest := spec.Manifest{Config: l.Add(t, spec.MediaTypeImageConfig, Config(t, layers...)), Layers: l.Layers}
	l.Manifest = l.Add(t, spec.MediaTypeImageManifest, JSON(t, manifest))
	l.Manifest.Annotations = map[string]string{spec.AnnotationRefName: "v1"}
	check(t, os.WriteFile(filepath.Join(l.Dir, spec.ImageIndexFile), JSON(t, spec.Index{Manifests: []spec.Descriptor{l.Manifest}}), 0o644))
	return l
}

// Source returns the image's name for an import.
func (l *Layout) Source() string { return "oci:" + l.Dir + ":v1" }

// Path returns where a blob is.
func (l *Layout) Path(d digest.Digest) string {
	return filepath.Join(l.Dir, "blobs/sha256", d.Encoded())
}

// Add stores a blob.
func (l *Layout) Add(t testing.TB, mediaType string, blob []byte) spec.Descriptor {
	d := spec.Descriptor{MediaType: mediaType, Digest: digest.FromBytes(blob), Size: int64(len(blob))}
	check(t, os.MkdirAll(filepath.Dir(l.Path(d.Digest)), 0o755))
	check(t, os.WriteFile(l.Path(d.Digest), blob, 0o644))
	return d
}

func e2fsprog(t testing.TB, name string, args ...string) *exec.Cmd {
	path, err := exec.LookPath(name)
	if err != nil {
		path, err = exec.LookPath("/sbin/" + name)
	}
	if err != nil {
		testreport.CannotRun(t, "e2fsprogs is not installed")
	}
	return exec.Command(path, args...)
}

// Fsck fails if e2fsck would change anything. Its exit code alone would miss wrong totals.
func Fsck(t testing.TB, disk string) {
	t.Helper()
	out, err := e2fsprog(t, "e2fsck", "-fn", disk).CombinedOutput()
	if err != nil || bytes.Contains(out, []byte("? no")) {
		t.Fatalf("e2fsck: %v\n%.3000s", err, out)
	}
}

// Cat returns a file of a disk, as debugfs reads it, or "" if there is none.
func Cat(t testing.TB, disk, path string) string {
	out, err := e2fsprog(t, "debugfs", "-R", "cat "+path, disk).Output()
	check(t, err)
	return string(out)
}
