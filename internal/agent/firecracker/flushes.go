package firecracker

import (
	"context"
	"fmt"
	"net/http"
	"slices"
)

// PassesFlushes reports whether each writable drive of the Firecracker at a socket syncs its file when the guest asks.
func PassesFlushes(ctx context.Context, socket string, pid int) (bool, error) {
	p := process{socket: socket}
	listener, err := p.pid(ctx)
	if err != nil {
		return false, err
	}
	if listener != pid {
		return false, fmt.Errorf("%s leads to process %d, and not to %d", socket, listener, pid)
	}
	type drive struct {
		CacheType string `json:"cache_type"`
		ReadOnly  bool   `json:"is_read_only"`
	}
	var config struct {
		Drives []drive `json:"drives"`
	}
	if err := p.call(ctx, http.MethodGet, "/vm/config", nil, &config); err != nil {
		return false, err
	}
	return !slices.ContainsFunc(config.Drives, func(d drive) bool { return !d.ReadOnly && d.CacheType != "Writeback" }), nil
}
