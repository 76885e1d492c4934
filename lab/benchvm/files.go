package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/lab/testbed"
	"github.com/tidemark/tidemark/layer"
)

// files measures push, restore and squash, on a small and a large part of an archive.
func (b *bench) files(ctx context.Context) (err error) {
	for round := 0; round < b.rounds && err == nil; round++ {
		err = errors.Join(b.filesRound(ctx, "small", 100<<10), b.filesRound(ctx, "large", 512<<20))
	}
	return err
}

// filesRound pushes a file, and then a child that changes one block in 64 and adds a copy of the file.
func (b *bench) filesRound(ctx context.Context, name string, size int64) error {
	dir, err := b.NewDir("files")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "archive")
	shell := func(script string) {
		if err == nil {
			cmd := b.Command(ctx, "sh", "-c", script, b.data)
			cmd.Dir = dir
			_, err = testbed.Output(cmd)
		}
	}
	timed := func(step string, args ...string) (output string) {
		if err == nil {
			start := time.Now()
			output, err = b.Tidemark(ctx, args...)
			b.results.add(fmt.Sprintf("%s, %s s", name, step), time.Since(start).Seconds())
		}
		return output
	}
	shell(fmt.Sprintf(`tar --sort=name -cf - "$0" 2>/dev/null | head -c %d >archive && sync archive`, size))
	parent := timed("push", "push", "first="+path)
	if err == nil {
		err = changeSomeBlocks(path)
	}
	child := timed("push of the child", "push", "--parent", parent, "first="+path, "second="+path)
	timed("restore of both files", "restore", child, filepath.Join(dir, "child"))
	squashed := timed("squash", "squash", child)
	timed("restore after the squash", "restore", squashed, filepath.Join(dir, "squashed"))
	shell(`for file in */first */second; do cmp archive $file >&2 || exit; done`)
	return err
}

func changeSomeBlocks(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	blocks := len(data) / layer.BlockSize
	for range (blocks + 63) / 64 {
		_, _ = rand.Read(data[mathrand.N(blocks)*layer.BlockSize:][:layer.BlockSize]) // it never fails
	}
	return os.WriteFile(path, data, 0o600)
}
