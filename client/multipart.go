package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/parts"
)

const (
	minPartSize = 8 << 20
	// maxParts is half of what one request may have, so that it can add two large layers.
	maxParts      = 256
	parallelParts = 16
	// readSize is how much of a Source is read at once.
	readSize = 1 << 20
)

// Split is Scan for data of any size up to 1 TiB. Above 8 MiB it is hashed and
// uploaded in parts, side by side, and its checksum is one over those parts.
func Split(ctx context.Context, kind string, data io.ReaderAt, size int64) (Source, error) {
	partSize := int64(minPartSize)
	for parts.Count(size, partSize) > maxParts {
		partSize *= 2
	}
	sums := make([][sha256.Size]byte, max(1, parts.Count(size, partSize)))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), 32))
	for i := range sums {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			offset, length := parts.Range(size, partSize, i)
			sum := parts.NewHash(0)
			source := &watchedSource{data: data}
			_, err := io.Copy(sum, source.section(offset, length))
			sums[i] = sum.Sum()
			return cmp.Or(source.failed(), err)
		})
	}
	if err := group.Wait(); err != nil {
		return Source{}, err
	}
	spec, whole := &api.LayerSpec{Kind: kind, Size: size}, sums[0]
	if len(sums) > 1 {
		spec.PartSize, whole = partSize, parts.Join(sums)
		for _, sum := range sums {
			spec.PartSha256 = append(spec.PartSha256, hex.EncodeToString(sum[:]))
		}
	}
	spec.Sha256 = hex.EncodeToString(whole[:])
	return Source{spec, data}, nil
}

// errOtherUpload means that the store dropped the upload that some parts went
// to, or that a race began two. Those parts must go again.
var errOtherUpload = errors.New("the store keeps dropping the multipart upload")

// uploadParts moves each part by itself, with its own retries, and then joins them.
func (d *Draft) uploadParts(ctx context.Context, i int) error {
	const rounds = 8
	all := make(completion, len(d.sources[i].Spec.PartSha256))
	for n := range all {
		all[n] = &part{source: d.sources[i], PartNumber: n + 1}
	}
	for round := 1; ; round++ {
		group, sending := errgroup.WithContext(ctx)
		group.SetLimit(parallelParts)
		for _, p := range all {
			group.Go(func() error { return d.move(sending, i, d.sign, p) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if err := d.move(ctx, i, d.sign, all); err != errOtherUpload || round == rounds {
			return err
		}
	}
}

// A part is a PUT, and then an entry of the completion.
type part struct {
	source Source
	upload string // that it was stored under

	PartNumber           int
	ETag, ChecksumSHA256 string
}

func (p *part) try(ctx context.Context, store *http.Client, t *api.Transfer) error {
	spec := p.source.Spec
	switch {
	case t == nil: // the object is there already
		return nil
	case len(t.Parts) != len(spec.PartSha256):
		return fmt.Errorf("the node gave URLs for %d of %d parts", len(t.Parts), len(spec.PartSha256))
	case t.Upload == p.upload:
		return nil
	}
	offset, length := parts.Range(spec.Size, spec.PartSize, p.PartNumber-1)
	etag, err := put(ctx, store, t.Parts[p.PartNumber-1], p.source.Data, offset, length)
	if err != nil {
		return err
	}
	sum, _ := hex.DecodeString(spec.PartSha256[p.PartNumber-1]) // the node has checked it
	p.upload, p.ETag, p.ChecksumSHA256 = t.Upload, etag, base64.StdEncoding.EncodeToString(sum)
	return nil
}

// A completion is the create-only POST that makes an object of parts.
type completion []*part

func (c completion) try(ctx context.Context, store *http.Client, t *api.Transfer) error {
	if t == nil {
		return nil // an earlier try landed and its reply was lost
	}
	for _, p := range c {
		if p.upload != t.Upload {
			return errOtherUpload
		}
	}
	body, err := xml.Marshal(struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUpload"`
		Part    []*part
	}{Part: c})
	if err != nil {
		return err
	}
	req, err := storeRequest(ctx, http.MethodPost, t)
	if err != nil {
		return err
	}
	req.Body, req.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	resp, err := store.Do(req)
	if err != nil {
		return again{withoutURL(err)}
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusPreconditionFailed {
		return nil // as for an upload in one piece
	} else if resp.StatusCode/100 != 2 {
		return storeError(resp)
	}
	// S3 sends its status early, and may then fail in the body.
	var result struct {
		XMLName xml.Name
		Code    string
	}
	if err := xml.NewDecoder(io.LimitReader(resp.Body, 1<<20)).Decode(&result); err != nil {
		return again{err}
	} else if result.XMLName.Local != "CompleteMultipartUploadResult" {
		return again{fmt.Errorf("the store said %s", result.Code)}
	}
	return nil
}
