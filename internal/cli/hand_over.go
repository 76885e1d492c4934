package cli

import (
	"cmp"
	"context"
	"os/signal"
	"syscall"
)

// A handedHold is a Hold or a Draft.
type handedHold interface {
	HandOver() error
	ReleaseAfter(context.Context, error) error
}

// handOver gives a hold to the user, whom print tells of it. If that fails, nobody knows the hold, so it is released.
func (p *printer) handOver(ctx context.Context, hold handedHold, print func() error) error {
	signal.Ignore(syscall.SIGPIPE) // A closed pipe must fail the write, and not end the process.
	err := hold.HandOver()
	if err == nil {
		err = cmp.Or(print(), p.flush())
	}
	if err != nil {
		return hold.ReleaseAfter(ctx, err)
	}
	return nil
}
