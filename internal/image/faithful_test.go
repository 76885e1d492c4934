package image

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	spec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/image/imagetest"
)

func TestTheNearestVariantIsChosenInAnyOrder(t *testing.T) {
	for _, c := range []struct{ asked, offered, want string }{
		{"amd64", "amd64/v3 amd64", "amd64"},
		{"amd64/v2", "amd64 amd64/v2 amd64/v3", "amd64/v2"},
		{"amd64/v3", "amd64 amd64/v2 amd64/v4", "amd64/v2"},
		{"amd64", "amd64/v3 amd64/v2 arm64", "amd64/v2"},
		{"amd64/v2", "amd64/v3", ""},
		{"arm64", "arm64/v9 arm64/v8", "arm64/v8"},
		{"arm64/v8", "arm64/v8.2 arm64", "arm64"},
		{"arm", "arm/v5 arm/v7 arm64", "arm/v7"},
		{"arm/v6", "arm arm/v5", "arm/v5"},
	} {
		var index []spec.Descriptor
		for name := range strings.FieldsSeq(c.offered) {
			architecture, variant, _ := strings.Cut(name, "/")
			index = append(index, spec.Descriptor{Digest: digest.Digest(name), Platform: &spec.Platform{OS: "linux", Architecture: architecture, Variant: variant}})
		}
		for range 2 {
			slices.Reverse(index)
			if got, err := platform("linux/" + c.asked).choose(index); string(got.Digest) != c.want {
				t.Errorf("%s among %s: got %q and %v, want %q", c.asked, c.offered, got.Digest, err, c.want)
			}
		}
	}
}

func TestADockerArchivesConfigurationMustMatchItsName(t *testing.T) {
	layer := imagetest.Tar(t, file("hello", "world"))
	config := string(imagetest.Config(t, layer))
	sum := digest.FromString(config).Encoded()
	for _, name := range []string{"blobs/sha256/" + sum, sum + ".json", "sha256:" + sum} {
		manifest := imagetest.JSON(t, []savedImage{{Config: name, Layers: []string{"layer"}}})
		for stored, want := range map[string]error{config: nil, config + " ": api.InvalidArgument} {
			path := archiveOf(t, file("layer", string(layer)), file(name, stored), file("manifest.json", string(manifest)))
			if _, err := Open(t.Context(), &api.ImageSource{Source: "docker-archive:" + path}, nil); !errors.Is(err, want) {
				t.Errorf("%s: got %v, want %v", name, err, want)
			}
		}
	}
}

func TestALayerCannotUseALinkThatItHides(t *testing.T) {
	lower := members{file("etc/passwd", "real"), symlink("a/b", "/etc")}
	write := file("a/b/passwd", "other")
	for name, upper := range map[string]members{
		"a late opaque marker":          {write, file("a/.wh..wh..opq", "")},
		"a late whiteout":               {write, file("a/.wh.b", "")},
		"a late whiteout above":         {write, file(".wh.a", "")},
		"a marker before its directory": {file("a/b/.wh..wh..opq", ""), dir("a/b")},
		"a hard link in its place":      {write, hardLink("a/b", "etc/passwd")},
		"another link in its place":     {write, symlink("a/b", "/tmp")},
	} {
		if _, err := unpackLayers(t, 16<<20, lower, upper); !errors.Is(err, api.InvalidArgument) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	_, err := unpackLayers(t, 16<<20, lower, members{write, symlink("a/b", "/etc")}, members{write}, members{file(".wh.a", "")})
	check(t, err)
}

func TestAttributesAreThoseThatAContainerSees(t *testing.T) {
	owned := func(m *member) { m.Mode, m.Uid, m.ModTime = 0o750, 7, time.Unix(2e9, 0) }
	program := withXattrs(file("program", "x"), "user.a", "b")
	disk, err := unpackLayers(t, 16<<20, members{
		with(dir("./"), func(m *member) { m.Mode = 0o700 }),
		program, with(hardLink("link", "program"), owned),
		withXattrs(dir("d"), "trusted.overlay.opaque", "y"),
	})
	check(t, err)
	want := flatten(members{with(program, owned), dir("d")})
	want["/link"] = want["/program"]
	wantTree(t, disk, want)
}
