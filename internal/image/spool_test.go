package image

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/image/imagetest"
)

func newSpool(t *testing.T) *Spool {
	return &Spool{MaxBytes: 1 << 20, NewFile: func() (*os.File, error) {
		file, err := os.CreateTemp(t.TempDir(), "")
		t.Cleanup(func() { file.Close() })
		return file, err
	}}
}

func gzipped(t *testing.T, data []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err := w.Write(data)
	check(t, errors.Join(err, w.Close()))
	return packed.Bytes()
}

func savedAs(t *testing.T, data []byte) string {
	name := filepath.Join(t.TempDir(), "saved")
	check(t, os.WriteFile(name, data, 0o600))
	return name
}

func newPipe(t *testing.T) (path string, w *os.File) {
	r, w, err := os.Pipe()
	check(t, err)
	t.Cleanup(func() { r.Close(); w.Close() })
	return fmt.Sprint("/proc/self/fd/", r.Fd()), w
}

func TestArchivesThatAreCompressedOrPiped(t *testing.T) {
	layer := imagetest.Tar(t, file("hello", noise(1, 200<<10)))
	saved, err := os.ReadFile(LocalPath(dockerArchive(t, layer, layer)))
	check(t, err)
	encoder, err := zstd.NewWriter(nil)
	check(t, err)
	pipe, w := newPipe(t)
	go func() {
		_, _ = w.Write(saved)
		w.Close()
	}()
	for _, path := range []string{savedAs(t, saved), savedAs(t, gzipped(t, saved)), savedAs(t, encoder.EncodeAll(saved, nil)), pipe} {
		m, err := Open(t.Context(), &api.ImageSource{Source: "docker-archive:" + path + ":app"}, newSpool(t))
		check(t, err)
		var got bytes.Buffer
		check(t, m.Layers[1].read(t.Context(), func(int64) {}, func(r io.Reader) error {
			_, err := got.ReadFrom(r)
			return err
		}))
		if !bytes.Equal(got.Bytes(), layer) {
			t.Errorf("%s has another layer", path)
		}
	}
}

func TestASilentPipeCanBeInterrupted(t *testing.T) {
	pipe, _ := newPipe(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Open(ctx, &api.ImageSource{Source: "docker-archive:" + pipe}, newSpool(t)); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestMistakesWithArchivesAreExplained(t *testing.T) {
	layer := imagetest.Tar(t, file("hello", noise(1, 8<<10)))
	source := dockerArchive(t, layer, layer)
	saved, err := os.ReadFile(LocalPath(source))
	check(t, err)
	docker := func(data []byte) string { return "docker-archive:" + savedAs(t, data) }
	for source, want := range map[string]string{
		docker(saved[:4000]):                          "cut short",
		docker(gzipped(t, saved)[:4000]):              "cut short",
		docker(gzipped(t, make([]byte, 2<<20))):       "more than 1048576 bytes",
		docker(layer):                                 "docker export",
		"oci-archive:" + LocalPath(source):            "docker-archive: for",
		source:                                        `["app:latest"]`,
		source + ":v1":                                `["app:latest"]`,
		imagetest.NewLayout(t, layer).Source() + "00": `["v1"]`,
	} {
		if _, err := Open(t.Context(), &api.ImageSource{Source: source}, newSpool(t)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
