package image

import (
	"archive/tar"
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/opencontainers/go-digest"
	spec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/image/imagetest"
)

func archiveOf(t *testing.T, all ...member) string {
	name := filepath.Join(t.TempDir(), "image.tar")
	check(t, os.WriteFile(name, imagetest.Tar(t, all...), 0o600))
	return name
}

// dockerArchive has its layer twice, the second time as a link.
func dockerArchive(t *testing.T, layer, stored []byte) string {
	saved := []savedImage{{Config: "c.json", RepoTags: []string{"app:latest"}, Layers: []string{"1/layer.tar", "2/layer.tar"}}, {Config: "other.json"}}
	return "docker-archive:" + archiveOf(t, file("1/layer.tar", string(stored)), symlink("2/layer.tar", "../1/layer.tar"),
		file("c.json", string(imagetest.Config(t, layer, layer))), file("manifest.json", string(imagetest.JSON(t, saved))))
}

// startRegistry serves an image in an index of two platforms, to a caller with a password.
func startRegistry(t *testing.T, l *imagetest.Layout) string {
	own := l.Manifest
	own.Platform = &spec.Platform{OS: "linux", Architecture: runtime.GOARCH}
	foreign := spec.Descriptor{Digest: digest.FromString("absent"), Platform: &spec.Platform{OS: "linux", Architecture: "mips"}}
	index := l.Add(t, spec.MediaTypeImageIndex, imagetest.JSON(t, spec.Index{Manifests: []spec.Descriptor{foreign, own}}))
	manifests := map[string]spec.Descriptor{"latest": index, index.Digest.String(): index, own.Digest.String(): own}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "open" {
			w.Header().Set("WWW-Authenticate", `Basic realm="test"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		d, found := manifests[path.Base(r.URL.Path)]
		if strings.Contains(r.URL.Path, "/blobs/") {
			d.Digest = digest.Digest(path.Base(r.URL.Path))
		} else if !found {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", d.MediaType)
		w.Header().Set("Docker-Content-Digest", d.Digest.String())
		http.ServeFile(w, r, l.Path(d.Digest))
	}))
	t.Cleanup(server.Close)
	return "docker://" + server.Listener.Addr().String() + "/team/app"
}

func TestSources(t *testing.T) {
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	layer := imagetest.Tar(t, file("hello", "world"))
	good := imagetest.NewLayout(t, layer)
	registry := startRegistry(t, good)
	var packed bytes.Buffer
	packer := tar.NewWriter(&packed)
	check(t, errors.Join(packer.AddFS(os.DirFS(good.Dir)), packer.Close()))
	check(t, os.WriteFile(good.Dir+"/all.tar", packed.Bytes(), 0o600))

	cut := imagetest.NewLayout(t, layer)
	check(t, os.Truncate(cut.Path(cut.Layers[0].Digest), 1039))
	leaky := imagetest.NewLayout(t, layer)
	blob := leaky.Layers[0].Digest
	check(t, errors.Join(os.Remove(leaky.Path(blob)), os.Symlink(good.Path(blob), leaky.Path(blob))))
	encoder, err := zstd.NewWriter(nil)
	check(t, err)

	anyError := errors.New("any error")
	for from, want := range map[*api.ImageSource]error{
		{Source: good.Source()}:                                                                     nil,
		{Source: "oci:" + good.Dir}:                                                                 nil,
		{Source: "oci-archive:" + good.Dir + "/all.tar"}:                                            nil,
		{Source: dockerArchive(t, layer, layer) + ":docker.io/library/app"}:                         nil,
		{Source: dockerArchive(t, layer, encoder.EncodeAll(layer, nil)) + ":app"}:                   nil,
		{Source: registry, Username: "ada", Password: "open"}:                                       nil,
		{Source: registry + "@" + good.Manifest.Digest.String(), Username: "ada", Password: "open"}: nil,

		{Source: registry}: api.PermissionDenied,
		{Source: registry, Username: "ada", Password: "shut"}:                          api.PermissionDenied,
		{Source: registry + ":v2", Username: "ada", Password: "open"}:                  api.NotFound,
		{Source: registry, Username: "ada", Password: "open", Platform: "linux/sparc"}: api.NotFound,
		{Source: "oci:" + good.Dir + ":v2"}:                                            api.NotFound,
		{Source: "oci:" + good.Dir + "/absent"}:                                        api.NotFound,
		{Source: "python:3"}:                                                           api.InvalidArgument,
		{Source: good.Source(), Platform: "linux/sparc"}:                               api.InvalidArgument,
		{Source: "docker-archive:" + good.Dir}:                                         api.InvalidArgument,
		{Source: dockerArchive(t, layer, layer)}:                                       api.InvalidArgument,
		{Source: dockerArchive(t, layer, layer[:1024]) + ":app"}:                       api.InvalidArgument,
		{Source: cut.Source()}:                                                         anyError,
		{Source: leaky.Source()}:                                                       anyError,

		{Source: dockerArchive(t, layer, imagetest.Tar(t, file("hello", "wrong"))) + ":app"}:  api.InvalidArgument,
		{Source: "docker-archive:" + archiveOf(t, symlink("manifest.json", "manifest.json"))}: api.InvalidArgument,
	} {
		disk, err := unpackSource(t, from, 16<<20)
		switch {
		case want == anyError && err != nil:
		case !errors.Is(err, want):
			t.Errorf("%v: got %v, want %v", from, err, want)
		case err == nil && imagetest.Cat(t, disk, "hello") != "world":
			t.Errorf("%v has another file", from)
		}
	}
}

func TestShortNames(t *testing.T) {
	for short, want := range map[string]string{
		"python":             "docker.io/library/python:latest",
		"python:3.13":        "docker.io/library/python:3.13",
		"team/app":           "docker.io/team/app:latest",
		"localhost:5000/app": "localhost:5000/app:latest",
	} {
		if got := fullName(short); got != want {
			t.Errorf("%s is %s, want %s", short, got, want)
		}
	}
}
