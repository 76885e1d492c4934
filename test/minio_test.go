//go:build minio

package test

import (
	"context"
	"flag"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/lab/localminio"
)

var minioProgram = flag.String("minio", "minio", "the path of MinIO's server")

// TestMinIO runs against a real MinIO, which `make minio` installs.
func TestMinIO(t *testing.T) {
	starting, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	server, err := localminio.Start(starting, *minioProgram, t.TempDir())
	check(t, err)
	t.Cleanup(server.Kill)
	realStore{makeBucket: server.NewBucket, restart: server.Restart, lacksHeader: http.StatusBadRequest, hangsUp: true}.runCommonTests(t)
}
