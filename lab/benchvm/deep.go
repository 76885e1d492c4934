package main

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/testbed"
	"github.com/tidemark/tidemark/layer"
)

// deep opens a chain of 60 layers on a cold host, and reads the first MiB of its disk.
func (b *bench) deep(ctx context.Context) error {
	snapshot, want, err := b.pushDeepChain(ctx)
	for round := 0; round < b.rounds && err == nil; round++ {
		err = b.OnNewHost(ctx, func(h *testbed.Host) error {
			before, began := b.Store.Counts(), time.Now()
			_, err := h.Agent.OpenVolume(ctx, &api.OpenVolumeRequest{Name: volume, Snapshot: snapshot})
			if err != nil {
				return err
			}
			b.results.add("deep open, ms", time.Since(began).Seconds()*1000)
			b.results.add("deep open, GETs", float64(b.Store.Counts().Since(before).Requests))
			disk, err := os.Open(filepath.Join(h.Mount, volume, "disk"))
			if err != nil {
				return err
			}
			defer disk.Close()
			got := make([]byte, 1<<20)
			if _, err := disk.ReadAt(got, 0); err != nil || !bytes.Equal(got, want[:len(got)]) {
				return errors.Join(errors.New("the disk has other bytes"), err)
			}
			b.results.add("deep open and first MiB, ms", time.Since(began).Seconds()*1000)
			return nil
		})
	}
	return err
}

// pushDeepChain returns a snapshot and its disk of 256 MiB. Each layer but the first has 512 scattered blocks.
func (b *bench) pushDeepChain(ctx context.Context) (snapshot string, disk []byte, err error) {
	const size, depth, changes = 256 << 20, 60, 512
	dir, err := b.NewDir("deep")
	if err != nil {
		return "", nil, err
	}
	defer os.RemoveAll(dir)
	path, noise := filepath.Join(dir, "disk"), rand.NewChaCha8([32]byte{byte(b.seed)})
	disk = make([]byte, size)
	_, _ = noise.Read(disk) // it never fails
	if err = os.WriteFile(path, disk, 0o600); err == nil {
		snapshot, err = b.Tidemark(ctx, "push", "disk="+path)
	}
	for i := 1; i < depth && err == nil; i++ {
		diff, createErr := os.Create(path)
		if createErr != nil {
			return "", nil, createErr
		}
		for _, number := range rand.New(noise).Perm(size / layer.BlockSize)[:changes] {
			block := disk[number*layer.BlockSize:][:layer.BlockSize]
			_, _ = noise.Read(block)
			_, writeErr := diff.WriteAt(block, int64(number)*layer.BlockSize)
			err = errors.Join(err, writeErr)
		}
		if err = errors.Join(err, diff.Truncate(size), diff.Close()); err == nil {
			snapshot, err = b.Tidemark(ctx, "push", "--parent", snapshot, "--diff", "disk="+path)
		}
	}
	return snapshot, disk, err
}
