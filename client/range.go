package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/tidemark/tidemark/api"
)

// ReadRange fills p from Chain()[i], starting at offset, and resumes where a connection broke. The
// layer's checksum covers only the whole layer, so the bytes are not verified; package layer reads
// through this method and verifies them.
func (h *Hold) ReadRange(ctx context.Context, i int, p []byte, offset int64) error {
	return h.readRange(ctx, i, p, offset, h.sign, func(err error) error { return h.readFailed(ctx, i, err) })
}

func (h *held) readRange(ctx context.Context, i int, p []byte, offset int64, sign signer, failed func(error) error) error {
	if i < 0 || i >= len(h.layers) || offset < 0 || offset > h.layers[i].Spec.Size-int64(len(p)) {
		return fmt.Errorf("the chain has no %d bytes at offset %d of a layer with index %d", len(p), offset, i)
	}
	for _, object := range extents(h.layers[i].Spec) {
		from := max(offset, object.offset)
		to := min(offset+int64(len(p)), object.offset+object.size)
		if from >= to {
			continue
		}
		s := &span{p[from-offset : to-offset], from - object.offset, object.size}
		if err := h.move(ctx, i, sign, onObject{object.index, s}); err != nil {
			return failed(err)
		}
	}
	return nil
}

// A span is a ranged GET of one object. It shrinks as its bytes arrive.
type span struct {
	rest       []byte
	offset     int64
	objectSize int64
}

func (s *span) try(ctx context.Context, store *http.Client, t *api.Transfer) error {
	ctx, cancel := context.WithTimeout(ctx, stallTime) // the next try keeps what has arrived
	defer cancel()
	end := s.offset + int64(len(s.rest)) - 1
	resp, err := get(ctx, store, t, fmt.Sprintf("bytes=%d-%d", s.offset, end))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	got := resp.Header.Get("Content-Range")
	if resp.StatusCode == http.StatusOK { // the store ignored the range
		if resp.ContentLength >= 0 && resp.ContentLength != s.objectSize {
			return fmt.Errorf("%w: the object has %d bytes, not %d", ErrCorrupt, resp.ContentLength, s.objectSize)
		}
		_, err = io.CopyN(io.Discard, resp.Body, s.offset)
	} else if want := fmt.Sprintf("bytes %d-%d/%d", s.offset, end, s.objectSize); got != want {
		return fmt.Errorf("%w: the store has %s, not %s", ErrCorrupt, got, want)
	}
	if err == nil {
		var n int
		n, err = io.ReadFull(resp.Body, s.rest)
		s.rest = s.rest[n:]
		s.offset = s.offset + int64(n)
	}
	if err != nil {
		return again{err}
	}
	return nil
}

// get sends a GET to the store. It returns a reply with status 200 or 206, or else an error that is
// wrapped as mover describes.
func get(ctx context.Context, store *http.Client, t *api.Transfer, byteRange string) (*http.Response, error) {
	if t == nil {
		return nil, errors.New("the node gave no URL for it")
	}
	req, err := storeRequest(ctx, http.MethodGet, t)
	if err != nil {
		return nil, err
	}
	if byteRange != "" {
		req.Header.Set("Range", byteRange)
	}
	resp, err := store.Do(req)
	if err != nil {
		return nil, unreached(err)
	}
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusPartialContent {
		err = storeError(resp)
		resp.Body.Close()
		heedSlowDown(ctx, resp.StatusCode)
		return nil, err
	}
	resp.Body = noting(ctx, resp.Body)
	return resp, nil
}
