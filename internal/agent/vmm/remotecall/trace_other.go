//go:build !amd64

package remotecall

import (
	"context"
	"errors"
)

func (p Process) try(context.Context, uint64, uint64) (int, error) { return 0, errors.ErrUnsupported }
