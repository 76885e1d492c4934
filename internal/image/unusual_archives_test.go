package image

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/image/imagetest"
)

func smallArchive(t *testing.T) []byte {
	layer := imagetest.Tar(t, file("hello", "world"))
	saved, err := os.ReadFile(LocalPath(dockerArchive(t, layer, layer)))
	check(t, err)
	return saved
}

// All that pzstd writes begins so.
func TestZstdMayBeginWithASkippableFrame(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	check(t, err)
	for _, kind := range []byte{0x50, 0x5F} {
		packed := encoder.EncodeAll(smallArchive(t), []byte{kind, 0x2A, 0x4D, 0x18, 4, 0, 0, 0, 1, 2, 3, 4})
		_, err = Open(t.Context(), &api.ImageSource{Source: "docker-archive:" + savedAs(t, packed) + ":app"}, newSpool(t))
		check(t, err)
	}
}

func TestANamedPipeWaitsForItsWriter(t *testing.T) {
	pipe, saved := filepath.Join(t.TempDir(), "pipe"), smallArchive(t)
	check(t, syscall.Mkfifo(pipe, 0o600))
	writer := time.AfterFunc(time.Second, func() { _ = os.WriteFile(pipe, saved, 0o600) }) // the reader reports any failure
	defer writer.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := Open(ctx, &api.ImageSource{Source: "docker-archive:" + pipe + ":app"}, newSpool(t)); err != nil {
		t.Errorf("the import got %v", err)
	}
}
