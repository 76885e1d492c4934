// Package image reads container images, and unpacks them onto an ext4 disk. Nothing in an image is trusted.
// Its paths are looked up only in a tree in memory, and never reach the host's file system.
package image

import (
	"cmp"
	"context"
	_ "crypto/sha256" // for package digest
	_ "crypto/sha512"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"strings"

	"github.com/opencontainers/go-digest"
	spec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/content"
	"oras.land/oras-go/v2/errdef"

	"github.com/tidemark/tidemark/api"
)

const (
	maxLayers = 512
	// maxDocument bounds a manifest, an index or a configuration. Decoding one can take forty times its size.
	maxDocument = 1 << 20
	maxNesting  = 8 // of indexes
)

// An Image is the part of a container image that is for one platform.
type Image struct {
	// Config is the JSON with its entry point, its environment and its layers' digests.
	Config []byte
	Layers []Layer
}

// A Layer is a tar archive of changes.
type Layer struct {
	// Digest is that of the archive when it is not compressed.
	Digest digest.Digest
	// Size is how many bytes its source has for it.
	Size int64
	open func(context.Context) (io.ReadCloser, error)
}

// ID returns the ID by which Docker knows the image.
func (m *Image) ID() string { return digest.FromBytes(m.Config).String() }

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{api.InvalidArgument}, args...)...)
}

// LocalPath returns the file or directory that a source names, or "".
func LocalPath(source string) string {
	transport, rest, _ := strings.Cut(source, ":")
	if transport == "docker" {
		return ""
	}
	path, _, _ := strings.Cut(rest, ":")
	return path
}

// Open reads an image's description. Without a spool, it reads none of the layers, and an archive must be a plain file.
func Open(ctx context.Context, from *api.ImageSource, spool *Spool) (*Image, error) {
	m, err := open(ctx, from, spool)
	if err != nil {
		return nil, fmt.Errorf("%.200q: %w", from.GetSource(), withReason(err))
	}
	return m, nil
}

func open(ctx context.Context, from *api.ImageSource, spool *Spool) (*Image, error) {
	wanted := platform(cmp.Or(from.GetPlatform(), "linux/"+runtime.GOARCH))
	if !strings.HasPrefix(string(wanted), "linux/") {
		return nil, invalid("the platform %.64q is not like linux/amd64", wanted)
	}
	if reference, found := strings.CutPrefix(from.GetSource(), "docker://"); found {
		return openInRegistry(ctx, reference, from, wanted)
	}
	transport, rest, _ := strings.Cut(from.GetSource(), ":")
	path, tag, _ := strings.Cut(rest, ":")
	switch refusal := originsOf(ctx).checkPath(path); {
	case path == "":
	case refusal != nil:
		return nil, refusal
	case transport == "oci":
		return openLayout(ctx, folder(path), tag, wanted)
	case transport == "oci-archive", transport == "docker-archive":
		members, err := spool.archive(ctx, path)
		if err != nil {
			return nil, err
		}
		if transport == "oci-archive" {
			return openLayout(ctx, members, tag, wanted)
		}
		return openDockerArchive(members, tag, wanted)
	}
	return nil, invalid("an image is named like oci:DIR:TAG, oci-archive:FILE, docker-archive:FILE or docker://REGISTRY/NAME:TAG")
}

// withReason gives a source's error one of the API's reasons, if any fits.
func withReason(err error) error {
	if _, has := api.ReasonIn(err); has {
		return err
	}
	switch {
	case errors.Is(err, errdef.ErrNotFound), errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %w", api.NotFound, err)
	case isDenial(err):
		return fmt.Errorf("%w: %w; check the image's name, and log in to its registry", api.PermissionDenied, err)
	case isPassing(err):
		return fmt.Errorf("%w: %w", api.Unavailable, err)
	}
	return err
}

// openManifest takes an image's manifest, or an index of manifests.
func openManifest(ctx context.Context, blobs content.Fetcher, d spec.Descriptor, wanted platform) (*Image, error) {
	for range maxNesting {
		var document struct {
			Manifests, Layers []spec.Descriptor
			Config            spec.Descriptor
		}
		text, err := fetchDocument(ctx, blobs, d)
		if err != nil {
			return nil, err
		}
		if err := decode(text, &document); err != nil {
			return nil, err
		}
		if document.Manifests != nil {
			d, err = wanted.choose(document.Manifests)
			if err != nil {
				return nil, err
			}
			continue
		}
		m := &Image{}
		m.Config, err = fetchDocument(ctx, blobs, document.Config)
		if err != nil {
			return nil, err
		}
		for _, l := range document.Layers {
			if l.Digest.Validate() != nil || l.Size < 0 {
				return nil, invalid("a layer's digest or size is malformed")
			}
			m.Layers = append(m.Layers, Layer{Size: l.Size, open: func(ctx context.Context) (io.ReadCloser, error) { return blobs.Fetch(ctx, l) }})
		}
		return m, m.readConfig(wanted)
	}
	return nil, invalid("its indexes are nested more than %d deep", maxNesting)
}

func fetchDocument(ctx context.Context, blobs content.Fetcher, d spec.Descriptor) ([]byte, error) {
	if d.Digest.Validate() != nil {
		return nil, invalid("a manifest lacks a valid digest; it must be OCI's, or of Docker's schema 2")
	}
	if d.Size > maxDocument {
		return nil, invalid("%s has more than %d bytes", d.Digest, maxDocument)
	}
	return content.FetchAll(ctx, blobs, d) // it checks the digest
}

func decode(text []byte, into any) error {
	if err := json.Unmarshal(text, into); err != nil {
		return invalid("its description is malformed: %w", err)
	}
	return nil
}

// readConfig checks the configuration, and gives the layers their digests.
func (m *Image) readConfig(wanted platform) error {
	var config struct {
		spec.Platform
		RootFS spec.RootFS
	}
	if err := decode(m.Config, &config); err != nil {
		return err
	}
	digests := config.RootFS.DiffIDs
	switch {
	case !wanted.accepts(&config.Platform):
		return invalid("it is for %.64q, and not for %s; to import it all the same, name its platform", platformOf(config.Platform), wanted)
	case len(digests) != len(m.Layers):
		return invalid("it has %d layers, and its configuration lists %d; is it a container image?", len(m.Layers), len(digests))
	case len(digests) == 0 || len(digests) > maxLayers:
		return invalid("it has %d layers, and may have from 1 to %d", len(digests), maxLayers)
	}
	for i, d := range digests {
		if err := d.Validate(); err != nil {
			return invalid("layer %d: %w", i+1, err)
		}
		m.Layers[i].Digest = d
	}
	return nil
}
