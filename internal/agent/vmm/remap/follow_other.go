//go:build !amd64

package remap

import "errors"

// IsSupported says whether this package works on this architecture.
const IsSupported = false

func (Job) do(func()) error { return errors.ErrUnsupported }
