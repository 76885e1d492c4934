// Package shortagetest brings a shortage about.
package shortagetest

import (
	"syscall"
	"testing"
)

// OfDescriptors calls f while the whole process can open no file. The test must not be parallel.
func OfDescriptors(t *testing.T, f func()) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	var usual syscall.Rlimit
	check(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}))
	defer func() { check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()
	f()
}
