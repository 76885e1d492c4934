//go:build !amd64

package tracee

import "errors"

func (t *Thread) epollResult() (address uintptr, count int, err error) {
	return 0, 0, errors.ErrUnsupported
}

func (t *Thread) setResult(int) error { return errors.ErrUnsupported }
