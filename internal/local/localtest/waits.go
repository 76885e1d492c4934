package localtest

import "regexp"

// On a terminal, the notice first erases its line.
var waitNotice = regexp.MustCompile(`(?m)^(\r\x1b\[K)?tidemark: waiting for .* so far\).*\n`)

// WithoutWaits takes out of a command's combined output what it says only on a slow machine.
func WithoutWaits(output []byte) string { return string(waitNotice.ReplaceAll(output, nil)) }
