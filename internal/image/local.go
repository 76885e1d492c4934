package image

import (
	"archive/tar"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/opencontainers/go-digest"
	spec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/content"

	"github.com/tidemark/tidemark/api"
)

// A bundle opens the files of a local image, and gives their sizes. No name or link leads out of it.
type bundle func(name string) (io.ReadCloser, int64, error)

// openRegular refuses a pipe or a device, which could hang its reader.
func openRegular(open func(string, int, fs.FileMode) (*os.File, error), name string) (*os.File, int64, error) {
	file, err := open(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = invalid("%s is not a regular file", name)
	}
	if err != nil {
		file.Close()
		return nil, 0, err
	}
	return file, info.Size(), nil
}

func folder(dir string) bundle {
	return func(name string) (io.ReadCloser, int64, error) {
		root, err := os.OpenRoot(dir)
		if err != nil {
			return nil, 0, err
		}
		defer root.Close()
		return openRegular(root.OpenFile, name)
	}
}

func archive(tarFile string) bundle {
	return func(name string) (io.ReadCloser, int64, error) {
		file, _, err := openRegular(os.OpenFile, tarFile)
		if err != nil {
			return nil, 0, err
		}
		member, size, err := findMember(file, name)
		if err != nil {
			file.Close()
			return nil, 0, err
		}
		return struct {
			io.Reader
			io.Closer
		}{member, file}, size, nil
	}
}

var errCutShort = invalid("the archive is cut short, or is no tar file; save or copy it again")

// findMember follows links within the archive, since Docker saves a repeated layer as one.
func findMember(file io.ReadSeeker, name string) (io.Reader, int64, error) {
	members := tar.NewReader(file)
	for links := 0; links < maxSymlinks; {
		h, err := members.Next()
		switch {
		case err == io.EOF:
			return nil, 0, fmt.Errorf("%w: the archive lacks %.200q", api.NotFound, name)
		case err == io.ErrUnexpectedEOF:
			return nil, 0, errCutShort
		case err != nil:
			return nil, 0, invalid("%w; if the archive is compressed, decompress it first", err)
		case path.Clean(h.Name) != path.Clean(name):
			continue
		case h.Typeflag == tar.TypeSymlink:
			name = path.Join(path.Dir(name), h.Linkname)
		case h.Typeflag == tar.TypeLink:
			name = h.Linkname
		default:
			return members, h.Size, nil
		}
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return nil, 0, err
		}
		members = tar.NewReader(file)
		links++
	}
	return nil, 0, invalid("the archive's links lead in a circle")
}

func (b bundle) readDocument(name string) ([]byte, error) {
	file, size, err := b(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if size > maxDocument {
		return nil, invalid("%.200q has more than %d bytes", name, maxDocument)
	}
	return io.ReadAll(io.LimitReader(file, size))
}

func (b bundle) decode(name string, into any) error {
	text, err := b.readDocument(name)
	if err != nil {
		return err
	}
	return decode(text, into)
}

// tagList is for errors. It keeps the first few tags of a source.
type tagList []string

func (l *tagList) add(tags ...string) {
	for _, tag := range tags {
		if tag != "" && len(*l) < 8 {
			*l = append(*l, tag)
		}
	}
}

func (l tagList) lacks(tag string) error {
	return fmt.Errorf("%w: it has no image %q; its tags include %.200q", api.NotFound, tag, l)
}

func (l tagList) needsChoice() error {
	return invalid("it has several images, so add the tag of one after a colon; its tags include %.200q", l)
}

func openLayout(ctx context.Context, b bundle, tag string, wanted platform) (*Image, error) {
	var index spec.Index
	if err := b.decode(spec.ImageIndexFile, &index); err != nil {
		return nil, fmt.Errorf("%w; oci: is for a layout's directory, oci-archive: for its tar file, and docker-archive: for the file of `docker save`", err)
	}
	tagOf := func(d spec.Descriptor) string { return d.Annotations[spec.AnnotationRefName] }
	var tags tagList
	for _, d := range index.Manifests {
		tags.add(tagOf(d))
	}
	tagged := slices.DeleteFunc(index.Manifests, func(d spec.Descriptor) bool { return tag != "" && tagOf(d) != tag })
	if len(tagged) == 0 {
		return nil, tags.lacks(tag)
	}
	chosen, err := wanted.choose(tagged)
	if err != nil {
		return nil, err
	}
	isRival := func(d spec.Descriptor) bool {
		isWorseVariant := d.Platform != nil && tagOf(d) == tagOf(chosen) && wanted.compare(chosen, d) < 0
		return d.Digest != chosen.Digest && wanted.accepts(d.Platform) && !isWorseVariant
	}
	if slices.ContainsFunc(tagged, isRival) {
		if tag != "" {
			return nil, invalid("several of its images have the tag %q", tag)
		}
		return nil, tags.needsChoice()
	}
	blobs := content.FetcherFunc(func(_ context.Context, d spec.Descriptor) (io.ReadCloser, error) {
		blob, _, err := b(path.Join(spec.ImageBlobsDir, d.Digest.Algorithm().String(), d.Digest.Encoded()))
		return blob, err
	})
	return openManifest(ctx, blobs, chosen, wanted)
}

// A savedImage is an item of the manifest that `docker save` writes.
type savedImage struct {
	Config           string
	RepoTags, Layers []string
}

// digestInName understands blobs/sha256/HEX, HEX.json and sha256:HEX. For any other name, the digest is not valid.
func digestInName(member string) digest.Digest {
	name := strings.TrimSuffix(path.Base(member), ".json")
	if strings.Contains(name, ":") {
		return digest.Digest(name)
	}
	if algorithm, found := strings.CutPrefix(path.Dir(member), spec.ImageBlobsDir+"/"); found {
		return digest.NewDigestFromEncoded(digest.Algorithm(algorithm), name)
	}
	return digest.NewDigestFromEncoded(digest.SHA256, name)
}

func openDockerArchive(b bundle, tag string, wanted platform) (*Image, error) {
	var saved []savedImage
	if err := b.decode("manifest.json", &saved); err != nil {
		return nil, fmt.Errorf("%w; docker-archive: is for the file of `docker save`, and not for that of `docker export` or an OCI archive", err)
	}
	var tags tagList
	for _, s := range saved {
		tags.add(s.RepoTags...)
	}
	if tag != "" {
		isWanted := func(name string) bool { return fullName(name) == fullName(tag) }
		saved = slices.DeleteFunc(saved, func(s savedImage) bool { return !slices.ContainsFunc(s.RepoTags, isWanted) })
	}
	switch {
	case len(saved) == 0:
		return nil, tags.lacks(tag)
	case len(saved) > 1:
		return nil, tags.needsChoice()
	case len(saved[0].Layers) > maxLayers:
		return nil, invalid("it has more than %d layers", maxLayers)
	}
	config, err := b.readDocument(saved[0].Config)
	if err != nil {
		return nil, err
	}
	if d := digestInName(saved[0].Config); d.Validate() == nil && d != d.Algorithm().FromBytes(config) {
		return nil, invalid("its configuration does not match its digest %s; save or copy the archive again", d)
	}
	m := &Image{Config: config}
	for _, name := range saved[0].Layers {
		member, size, err := b(name)
		if err != nil {
			return nil, err
		}
		member.Close()
		m.Layers = append(m.Layers, Layer{Size: size, open: func(context.Context) (io.ReadCloser, error) {
			member, _, err := b(name)
			return member, err
		}})
	}
	return m, m.readConfig(wanted)
}
