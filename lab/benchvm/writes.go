package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/lab/testbed"
)

const writtenDiskBytes = 256 << 20

// A diskLoad is some requests of QEMU's block layer.
type diskLoad struct {
	name  string
	count int
	flags string // of qemu-img bench
}

// The step is 4,099 blocks, which is prime, so small requests are scattered over the whole disk.
var diskLoads = []diskLoad{
	{"write 4 KiB, 32 at once", 60000, "-w -s 4k -S 16396k -d 32"},
	{"write 4 KiB", 15000, "-w -s 4k -S 16396k -d 1"},
	{"write 1 MiB", 1500, "-w -s 1M -d 1"},
	{"write 1 MiB, 4 at once", 1500, "-w -s 1M -d 4"},
	{"read 4 KiB again, 32 at once", 66000, "-s 4k -S 16396k -d 32"},
}

var diskModes = []struct{ name, flags string }{{"QEMU's defaults", "-t writeback"}, {"cache=none,aio=native", "-t none -i native"}}

// writes drives a volume's disk with QEMU's block layer and no guest, beside a local file with QEMU's defaults.
func (b *bench) writes(ctx context.Context) error {
	return b.OnNewHost(ctx, func(h *testbed.Host) error {
		dir, err := b.NewDir("writes")
		if err != nil {
			return err
		}
		if _, err := h.Tidemark(ctx, "volume", "create", volume, fmt.Sprint("disk=", writtenDiskBytes)); err != nil {
			return err
		}
		local, ours := filepath.Join(dir, "disk"), filepath.Join(h.Mount, volume, "disk")
		if err := errors.Join(fillDisk(local), fillDisk(ours)); err != nil {
			return err
		}
		for range b.rounds {
			for _, load := range diskLoads {
				if err := b.compareWithLocal(ctx, load, local, ours); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (b *bench) compareWithLocal(ctx context.Context, load diskLoad, local, ours string) error {
	floor, err := b.driveDisk(ctx, load, diskModes[0].flags, local)
	if err != nil {
		return err
	}
	b.results.add(load.name+", local, thousands a second", floor/1000)
	for _, mode := range diskModes {
		if !strings.HasPrefix(load.flags, "-w") { // Direct writes have emptied the page cache.
			if _, err := b.driveDisk(ctx, load, mode.flags, ours); err != nil {
				return err
			}
		}
		rate, err := b.driveDisk(ctx, load, mode.flags, ours)
		if err != nil {
			return err
		}
		b.results.add(load.name+", "+mode.name+", times slower", floor/rate)
	}
	return nil
}

// fillDisk writes a block at a time, so that the page cache has small folios, as it has after a guest's random writes.
func fillDisk(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	block := []byte(strings.Repeat(rand.Text(), 200))[:4096]
	for written := 0; written < writtenDiskBytes && err == nil; written += len(block) {
		_, err = file.Write(block)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

var benchSeconds = regexp.MustCompile(`Run completed in ([0-9.]+) seconds`)

// driveDisk returns the requests a second.
func (b *bench) driveDisk(ctx context.Context, load diskLoad, mode, path string) (float64, error) {
	line := strings.Fields(fmt.Sprint("qemu-img bench -f raw --pattern 165 -c ", load.count, " ", load.flags, " ", mode))
	output, err := testbed.Output(b.Command(ctx, append(line, path)...))
	match := benchSeconds.FindStringSubmatch(output)
	if match == nil {
		return 0, errors.Join(err, fmt.Errorf("qemu-img has printed %q", output))
	}
	seconds, err := strconv.ParseFloat(match[1], 64)
	return float64(load.count) / seconds, err
}
