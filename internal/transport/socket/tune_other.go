//go:build !linux

package socket

func tune(uintptr) {}
