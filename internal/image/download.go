package image

import (
	"context"
	"fmt"
	"io"
	"time"

	spec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/content"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// maxBreaks is how often in a row a download may break without a new byte.
const maxBreaks = 5

// resuming fetches blobs whose downloads go on where their connections broke.
type resuming struct{ content.Fetcher }

func (r resuming) Fetch(ctx context.Context, blob spec.Descriptor) (io.ReadCloser, error) {
	body, err := r.Fetcher.Fetch(ctx, blob)
	if err != nil {
		return nil, err
	}
	return &download{ReadCloser: body, ctx: ctx, from: r.Fetcher, blob: blob}, nil
}

type download struct {
	io.ReadCloser
	ctx    context.Context
	from   content.Fetcher
	blob   spec.Descriptor
	offset int64
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	for breaks := 0; n == 0 && d.broke(err); breaks++ {
		if breaks == maxBreaks || !clock.Sleep(d.ctx, time.Duration(breaks)*time.Second) {
			return 0, fmt.Errorf("%w: the download keeps breaking: %v", api.Unavailable, err)
		}
		if err = d.resume(); err == nil {
			n, err = d.ReadCloser.Read(p)
		}
	}
	d.offset += int64(n)
	if d.broke(err) {
		return n, nil // the next read meets it again
	}
	return n, err
}

func (d *download) broke(err error) bool {
	return err != nil && d.offset < d.blob.Size && !isDenial(err)
}

func (d *download) resume() error {
	body, err := d.from.Fetch(d.ctx, d.blob)
	if err != nil {
		return err
	}
	d.ReadCloser.Close()
	d.ReadCloser = body
	if ranged, ok := body.(io.Seeker); ok {
		_, err = ranged.Seek(d.offset, io.SeekStart)
	} else {
		_, err = io.CopyN(io.Discard, body, d.offset)
	}
	return err
}
