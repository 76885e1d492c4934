//go:build !linux

package cache

import "os"

func preallocate(*os.File, int64, int64) {}
