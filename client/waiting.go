package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/internal/store/hedge"
)

// This file tells a transfer that is slow from one that is waiting.

// waitKey is the key of a transfer's *waits.Wait in its context.
type waitKey struct{}

// noteProgress says that some of a transfer's bytes have moved. Those of a repeat do not count,
// since they also move when the store takes every request and answers none.
func noteProgress(ctx context.Context) {
	if wait, found := ctx.Value(waitKey{}).(*waits.Wait); found && !hedge.IsRepeat(ctx) {
		wait.Advance()
	}
}

// A notedBody is a reply's body whose bytes count as progress.
type notedBody struct {
	io.ReadCloser
	wait *waits.Wait
}

func noting(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	if wait, found := ctx.Value(waitKey{}).(*waits.Wait); found {
		return notedBody{body, wait}
	}
	return body
}

func (b notedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.wait.Advance()
	}
	return n, err
}

// A timedReader has a timer run during each read, and not while its caller deals with the bytes.
type timedReader struct {
	from    io.Reader
	stalled *time.Timer
	timeout time.Duration
}

func (r timedReader) Read(p []byte) (int, error) {
	r.stalled.Reset(r.timeout)
	defer r.stalled.Stop()
	return r.from.Read(p)
}

// unreached returns the error of a request to which the store has not replied.
func unreached(err error) again {
	err = withoutURL(err)
	if _, untrusted := errors.AsType[x509.UnknownAuthorityError](err); untrusted {
		err = fmt.Errorf("%w; add the store's authority to this host's, or name it in SSL_CERT_FILE", err)
	}
	return again{err}
}
