package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/api"
)

// A group is the layers that one checkpoint added.
type group struct {
	name   string
	layers []*api.Layer
}

// watch draws the bucket whenever it changes, until it has the named groups
// and no others. It looks at the store's disk, and so trusts no node.
func (d *demo) watch(ctx context.Context, keep ...string) error {
	store := d.cluster.File().Store
	began := time.Now()
	shown := ""
	for ctx.Err() == nil {
		var picture strings.Builder
		var total uint64
		garbage := false
		for _, g := range d.groups {
			kept := slices.Contains(keep, g.name)
			picture.WriteString(g.name + " ")
			for _, l := range g.layers {
				if info, err := os.Stat(filepath.Join(store.Dir, store.Bucket, l.Key)); err == nil {
					picture.WriteString("■")
					total += uint64(info.Size())
					garbage = garbage || !kept
				} else if kept {
					return fmt.Errorf("a layer of %s is missing: %w", g.name, err)
				} else {
					picture.WriteString("·")
				}
			}
			picture.WriteString("  ")
		}
		if picture.String() != shown {
			shown = picture.String()
			d.say("bucket +%.2fs %7s  %s", time.Since(began).Seconds(), humanize.IBytes(total), strings.TrimSpace(shown))
		}
		if !garbage {
			return nil
		}
		time.Sleep(2 * time.Millisecond)
	}
	return fmt.Errorf("garbage is still in the bucket: %w", ctx.Err())
}
