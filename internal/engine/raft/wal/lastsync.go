package wal

import (
	"errors"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"sync"
	"syscall"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

// lastSync is a small file outside the log's directory, with the number of the last batch
// that was synced. A log that ends before that batch has lost writes, although it may
// look whole, as an old copy does, or merely torn (journal/lost-write-ahead-log.md).
//
// It is synced after each batch, and before anybody is told of that batch. So it never names a batch
// that was not durable, nor one before the last that was acknowledged.
type lastSync struct {
	path string

	mu     sync.Mutex
	file   *os.File // nil until there is a number to write
	number uint64   // or 0, if the log need not have any batch
}

// The file has the number, and then its checksum.
const lastSyncSize = 8 + 4

// read takes a file that is damaged or missing to name a batch beyond all others, since it may have
// named any. A new log has nothing to lose by that, and makes the file when it forgets that number.
func (l *lastSync) read() error {
	data, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	l.number = math.MaxUint64
	if len(data) >= lastSyncSize && crc32.Checksum(data[:8], castagnoli) == be.Uint32(data[8:]) {
		l.number = be.Uint64(data)
	}
	return err
}

// set must come after the batch's sync, and before anybody is told of it.
func (l *lastSync) set(number uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.write(number)
}

// write overwrites the file in place, which needs no free space, and syncs it. The caller holds mu.
func (l *lastSync) write(number uint64) error {
	data := be.AppendUint64(nil, number)
	data = be.AppendUint32(data, crc32.Checksum(data, castagnoli))
	if l.file == nil {
		file, err := os.OpenFile(l.path, os.O_WRONLY, 0)
		if errors.Is(err, fs.ErrNotExist) {
			if err := dirs.WriteFile(l.path, data); err != nil {
				return err
			}
			file, err = os.OpenFile(l.path, os.O_WRONLY, 0)
		}
		if err != nil {
			return err
		}
		l.file = file
	}
	if _, err := l.file.WriteAt(data, 0); err != nil {
		return err
	}
	l.number = number
	return syscall.Fdatasync(int(l.file.Fd()))
}

// forget durably stops expecting the batches up to a number. It must come before the log drops them.
func (l *lastSync) forget(upTo uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.number == 0 || l.number > upTo {
		return nil
	}
	return l.write(0)
}

func (l *lastSync) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file != nil {
		l.file.Close() // all that matters has been synced
		l.file = nil
	}
}
