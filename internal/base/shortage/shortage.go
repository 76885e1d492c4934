// Package shortage recognises the errors of a machine that has run out of something.
package shortage

import (
	"errors"
	"slices"
	"syscall"
)

var causes = []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC, syscall.EDQUOT}

// Caused reports whether an error comes from a lack of descriptors, memory or space. Such an error says
// nothing about the data, so it must never count as damage.
func Caused(err error) bool {
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
