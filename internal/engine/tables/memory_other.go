//go:build !linux

package tables

import "errors"

func mapMemory(int) ([]byte, error) { return nil, errors.ErrUnsupported }

func unmapMemory([]byte) {}

func discardMemory([]byte, int, int) {}

func makeHuge([]byte) {}

func preferHuge([]byte) {}
