package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/internal/store/parts"
)

func defaultStoreHTTP() *http.Client {
	return &http.Client{Transport: &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		DialContext:           (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		TLSHandshakeTimeout:   10 * time.Second,
		DisableCompression:    true,
		MaxIdleConnsPerHost:   512,
		IdleConnTimeout:       30 * time.Second,
		ResponseHeaderTimeout: time.Minute,
	}}
}

// A mover makes one try at uploading or downloading a layer's bytes. It wraps its error in the type
// again if another try could succeed, or in the type resign if a try with a freshly signed URL
// could.
type mover interface {
	try(context.Context, *http.Client, *api.Transfer) error
}

type (
	again  struct{ error }
	resign struct{ error }
)

var (
	errSessionExpired = errors.New("the session that signed the URL has expired")
	errStalled        = errors.New("the store has stopped sending")
)

// move repeats a transfer until it succeeds, fails for good, or ctx ends.
func (h *held) move(ctx context.Context, i int, sign signer, m mover) error {
	var pause backoff.Backoff
	var stale *api.Transfer
	var missed bool
	wait := waits.Begin(waits.Store)
	defer wait.End()
	ctx = context.WithValue(ctx, waitKey{}, wait)
	for {
		t, err := h.transfer(ctx, i, stale, sign)
		if err != nil {
			return err
		}
		switch err := m.try(ctx, h.c.store, t).(type) {
		case resign:
			// A 404 may only mean that the hold has ended. So we report missing bytes only if a
			// node confirms, after the first 404, that the hold is still in force.
			firstMiss := err.error == ErrMissing && !missed
			if err.error == ErrMissing && h.unconfirmed() {
				firstMiss = true // the hold may have ended; renew limits how often we ask
			}
			// A node that cannot refresh its credentials for the store signs URLs that have already
			// expired. Keep asking until it recovers or another node leads.
			waiting := errors.Is(err.error, errSessionExpired)
			if stale != nil && !firstMiss && !waiting {
				return err.error
			}
			wait.Failed(err.error)
			stale = t
			missed = missed || firstMiss
		case again:
			if ctx.Err() == context.Canceled { // the store is not to blame
				return fmt.Errorf("%w: the transfer was stopped (%w)", api.Unavailable, ctx.Err())
			}
			wait.Failed(err.error)
			stale = nil
			h.renewEarly()
			if ended := pause.Wait(ctx); ended != nil {
				return fmt.Errorf("%w: gave up on the store (%w); the last try said: %v", api.Unavailable, ended, err.error)
			}
		default:
			return err
		}
	}
}

func storeRequest(ctx context.Context, method string, t *api.Transfer) (*http.Request, error) {
	req, err := http.NewRequestWithContext(ctx, method, t.Url, nil)
	if err != nil {
		return nil, withoutURL(err)
	}
	for name, value := range t.Headers {
		req.Header.Set(name, value)
	}
	return req, nil
}

// withoutURL keeps a presigned URL, which is a credential, out of logs.
func withoutURL(err error) error {
	if u, ok := errors.AsType[*url.Error](err); ok {
		return u.Err
	}
	return err
}

// storeError converts a failed reply from the store to an error, and wraps it as mover describes if
// a retry could help.
func storeError(resp *http.Response) error {
	var body struct{ Code, Message string }
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 16<<10))
	_ = xml.Unmarshal(text, &body) // without a body, the status is enough
	err := fmt.Errorf("the store said %s", strings.TrimSpace(resp.Status+" "+body.Code+" "+body.Message))
	switch status := resp.StatusCode; {
	case status >= 500, status == http.StatusRequestTimeout, status == http.StatusTooManyRequests,
		status == http.StatusConflict, body.Code == "RequestTimeout", body.Code == "IncompleteBody":
		return again{err}
	case body.Code == "QuotaExceeded", body.Code == "XMinioAdminBucketQuotaExceeded": // uploads wait for room
		return again{err}
	case body.Code == "ExpiredToken":
		return resign{errSessionExpired}
	case status == http.StatusForbidden:
		return resign{err}
	case status == http.StatusNotFound && resp.Request.Method == http.MethodGet:
		// Asking a node to sign again shows whether the hold has ended, as after a fence, or the
		// object is really lost.
		return resign{ErrMissing}
	case status == http.StatusRequestedRangeNotSatisfiable, body.Code == "BadDigest", body.Code == "XAmzContentSHA256Mismatch":
		return fmt.Errorf("%w: %v", ErrCorrupt, err)
	}
	return err
}

// An upload is a create-only PUT of one object. It is sent again if it is late. That is safe, because its URL
// accepts only the declared bytes (I4).
type upload struct {
	hedger *hedge.Transfers
	data   io.ReaderAt
	extent
}

func (u upload) try(ctx context.Context, store *http.Client, t *api.Transfer) error {
	if t == nil {
		return nil // only open layers get a URL, so this one is sealed already
	}
	_, err := hedge.Transfer(ctx, u.hedger, u.size, func(ctx context.Context, try *hedge.Try) (struct{}, error) {
		return struct{}{}, u.put(ctx, store, t, func() {
			try.Advance()
			noteProgress(ctx)
		})
	})
	return err
}

// stallTime is how long a transfer may make no progress before it is tried again. A dead peer is
// noticed sooner. This limit is for a proxy that keeps a dead connection open.
const stallTime = 2 * time.Minute

// put sends one request, and calls advance as its bytes go out. Its error is wrapped as mover describes.
func (u upload) put(ctx context.Context, store *http.Client, t *api.Transfer, advance func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(stallTime, cancel)
	defer stalled.Stop()
	req, err := storeRequest(ctx, http.MethodPut, t)
	if err != nil {
		return err
	}
	source := &watchedSource{data: u.data}
	req.ContentLength = u.size
	if u.size > 0 {
		req.Body = io.NopCloser(progressReader{source.section(u.offset, u.size), stalled, advance})
	}
	resp, err := store.Do(req)
	if err != nil {
		return cmp.Or[error](source.failed(), unreached(err))
	}
	defer resp.Body.Close()
	// 412 means that an earlier try landed and its reply was lost. Sealing
	// verifies what is there.
	if resp.StatusCode/100 == 2 || resp.StatusCode == http.StatusPreconditionFailed {
		_, _ = io.Copy(io.Discard, resp.Body) // so that the connection is reused
		return nil
	}
	return storeError(resp)
}

// A progressReader resets the stall timer, and calls advance, each time that it is read.
type progressReader struct {
	from    io.Reader
	stalled *time.Timer
	advance func()
}

func (m progressReader) Read(p []byte) (int, error) {
	m.stalled.Reset(stallTime)
	m.advance()
	return m.from.Read(p)
}

// A watchedSource remembers an error from reading the data. That lets us tell a failing file, which
// no retry would repair, from a failing network.
type watchedSource struct {
	data    io.ReaderAt
	failure atomic.Pointer[error]
}

func (s *watchedSource) failed() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// section returns a reader of a range. It buffers a large range, because each read of a Source may
// be expensive.
func (s *watchedSource) section(offset, length int64) io.Reader {
	section := io.NewSectionReader(s, offset, length)
	if length <= 32<<10 {
		return section
	}
	r := readers.Get().(*bufio.Reader)
	r.Reset(section)
	return &borrowed{r}
}

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readSize) }}

// A borrowed reader returns its buffer to the pool when it reaches EOF. No other moment is known to
// be safe, because the HTTP client may still read a request's body after the reply has arrived.
type borrowed struct{ from *bufio.Reader }

func (b *borrowed) Read(p []byte) (int, error) {
	if b.from == nil {
		return 0, io.EOF
	}
	n, err := b.from.Read(p)
	if err == io.EOF {
		b.from.Reset(nil)
		readers.Put(b.from)
		b.from = nil
	}
	return n, err
}

func (s *watchedSource) ReadAt(p []byte, offset int64) (int, error) {
	n, err := s.data.ReadAt(p, offset)
	if n < len(p) {
		failure := err
		if err == io.EOF {
			failure = fmt.Errorf("%w: the source ends after %d bytes", ErrCorrupt, offset+int64(n))
		}
		s.failure.Store(&failure)
	}
	return n, err
}

// A download gets a layer's objects one after another, resumes a GET that
// broke, and checks what it passes on.
type download struct {
	object  extent // the object that is being downloaded
	spec    *api.LayerSpec
	to      io.Writer
	sum     *parts.Hash
	done    int64
	timeout time.Duration // how long the store may be silent; it doubles with each stall
	failure error         // an error from Write, which no retry would repair
}

func newDownload(spec *api.LayerSpec, to io.Writer) *download {
	return &download{spec: spec, object: extents(spec)[0], to: to, sum: parts.NewHash(spec.PartSize), timeout: waits.Patience}
}

func (d *download) Write(p []byte) (n int, err error) {
	if d.done+int64(len(p)) > d.object.offset+d.object.size {
		d.failure = fmt.Errorf("%w: the object has more than %d bytes", ErrCorrupt, d.object.size)
		return 0, d.failure
	}
	d.sum.Write(p)
	d.done += int64(len(p))
	n, d.failure = d.to.Write(p)
	return n, d.failure
}

func (d *download) try(ctx context.Context, store *http.Client, t *api.Transfer) error {
	var rest string
	got := d.done - d.object.offset
	if got > 0 {
		rest = fmt.Sprintf("bytes=%d-", got)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stalled := time.AfterFunc(d.timeout, func() { cancel(errStalled) })
	defer func() {
		stalled.Stop()
		cancel(nil)
		if context.Cause(ctx) == errStalled {
			d.timeout = min(2*d.timeout, stallTime)
		}
	}()
	resp, err := get(ctx, store, t, rest)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body := timedReader{resp.Body, stalled, d.timeout}
	if resp.StatusCode == http.StatusOK { // the store ignored any range, so skip what we have
		_, err = io.CopyN(io.Discard, body, got)
	}
	if err == nil {
		// The limit is one byte more than we expect, so that an object that is too long is
		// detected. It also keeps io.Copy's buffer small.
		_, err = io.Copy(d, io.LimitReader(body, d.object.size-got+1))
	}
	got = d.done - d.object.offset
	switch {
	case d.failure != nil:
		return d.failure
	case err != nil && got < d.object.size:
		return again{err}
	case got != d.object.size:
		return fmt.Errorf("%w: the object has %d bytes, not %d", ErrCorrupt, got, d.object.size)
	case d.done < d.spec.Size:
		return nil // the checksum is verified after the last object
	}
	sum := d.sum.Sum()
	if text := hex.EncodeToString(sum[:]); !strings.EqualFold(text, d.spec.Sha256) {
		return fmt.Errorf("%w: got %d bytes with %s, want %s", ErrCorrupt, d.done, text, d.spec.Sha256)
	}
	return nil
}
