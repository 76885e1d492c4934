package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
)

// The disk as guest/init uses it: a half that it only reads, then a ring of records.
const (
	blockSize  = 4096
	halfBlocks = 4096
)

// newDisk returns the disk that the guest first boots with.
func newDisk() []byte {
	disk := make([]byte, 2*halfBlocks*blockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(disk[:halfBlocks*blockSize])
	return disk
}

// A life is what a guest has done, as its console tells it.
type life struct {
	count        int
	name, secret string
	checksums    []string // of its disk, each time that it was asked
}

// replay checks a guest's whole console. The count must go up by one from 1,
// with one secret, and each checksum must be that of the first disk with the
// records written so far.
func replay(console []byte) (l life, err error) {
	records := map[int]string{} // by block
	for line := range strings.Lines(string(console)) {
		var now life
		if !strings.HasSuffix(line, "\n") {
			break
		} else if _, err := fmt.Sscanf(line, "count %d %s %s\n", &now.count, &now.name, &now.secret); err == nil {
			if now.count != l.count+1 || l.count > 0 && now.secret != l.secret {
				return l, fmt.Errorf("after count %d with secret %s, the guest said %q", l.count, l.secret, line)
			}
			l.count, l.name, l.secret = now.count, now.name, now.secret
			records[halfBlocks+l.count%halfBlocks] = line
		} else if strings.HasPrefix(line, "disk ") {
			disk := newDisk()
			for block, record := range records {
				copy(disk[block*blockSize:], record)
			}
			want := fmt.Sprintf("%x", sha256.Sum256(disk))
			if !strings.HasPrefix(line, "disk "+want) {
				return l, fmt.Errorf("at count %d the guest said %q, and its disk should have %s", l.count, line, want)
			}
			l.checksums = append(l.checksums, want)
		} else if l.count > 0 { // before that, the firmware and the kernel may talk
			return l, fmt.Errorf("after count %d, the guest said %q", l.count, line)
		}
	}
	return l, nil
}

func (v *vm) life() (life, error) {
	console, err := v.console()
	if err != nil {
		return life{}, err
	}
	return replay(console)
}

// press types the keys, and waits until the guest's life has moved on as it should.
func (v *vm) press(ctx context.Context, keys, what string, done func(before, now life) bool) (now life, err error) {
	before, err := v.life()
	if err != nil {
		return now, err
	}
	if _, err := io.WriteString(v.keys, keys); err != nil {
		return now, err
	}
	err = v.until(ctx, v.name+" "+what, func() (bool, error) {
		now, err = v.life()
		return done(before, now), err
	})
	return now, err
}

func (v *vm) countOn(ctx context.Context) (life, error) {
	return v.press(ctx, "", "counts on", func(before, now life) bool { return now.count >= before.count+10 })
}

func (v *vm) rename(ctx context.Context, name string) (life, error) {
	return v.press(ctx, name, "takes its name", func(_, now life) bool { return now.name == name })
}

func (v *vm) readWholeDisk(ctx context.Context) (life, error) {
	return v.press(ctx, "?", "reads its disk", func(before, now life) bool { return len(now.checksums) > len(before.checksums) })
}
