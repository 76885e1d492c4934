package overlay

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

// A power cut leaves any mixture of the writes that were not synced. A map file may then mark a block whose data
// never arrived, so no map file is read after a reboot. Flush syncs the data, and only then appends the maps to
// the flush log. Afterwards a block that the log marks changes only as on any disk: each sector is old or new.
//
// Two things take away data to which the log points, and tell the log first: a truncation and a fold.
// See journal/flushed-writes.md.

// compactionSlack is how much the log may grow beyond twice its size at the last rewrite.
const compactionSlack = 1 << 20

// A flushLog writes the file that flushlog.go describes. Its lock comes before all others of the Overlay.
type flushLog struct {
	dir *directory
	// volatile names the file of which only the size is logged.
	volatile string

	mu     sync.Mutex
	exists bool
	// isKnown says that the file has just what the deltas' field logged says. Otherwise it must be rewritten.
	isKnown             bool
	size, rewrittenSize int
}

func newFlushLog(dir *directory, volatile string) *flushLog {
	l := &flushLog{dir: dir, volatile: volatile}
	_, err := os.Lstat(l.path())
	l.exists = !errors.Is(err, fs.ErrNotExist)
	return l
}

func (l *flushLog) path() string { return filepath.Join(l.dir.path, flushLogFile) }

// Flush makes all changes that have returned outlast a power cut, for OpenFlushed. Only Options.Volatile is left out.
func (o *Overlay) Flush() error {
	o.log.mu.Lock()
	defer o.log.mu.Unlock()
	return o.flush(nil)
}

// FlushAgain is Flush, unless nothing has ever been flushed.
func (o *Overlay) FlushAgain() error {
	o.log.mu.Lock()
	defer o.log.mu.Unlock()
	if !o.log.exists {
		return nil
	}
	return o.flush(nil)
}

// flush needs the log's lock. It leaves out a generation, if one is given.
func (o *Overlay) flush(without *generation) error {
	v, err := o.View(Newest)
	if err != nil {
		return err
	}
	defer v.Release()
	l := o.log
	rewrites := !l.isKnown || without != nil || l.size > 2*l.rewrittenSize+compactionSlack
	l.isKnown = false
	var entries []logEntry
	for _, g := range v.generations {
		if g == without {
			continue
		}
		for _, d := range g.all() {
			entry, err := l.syncDelta(d, rewrites)
			if err != nil {
				return err
			}
			if entry != nil {
				entries = append(entries, *entry)
			}
		}
	}
	switch {
	case len(entries) == 0 && !l.exists:
		return nil
	case rewrites:
		err = l.rewrite(entries)
	case len(entries) > 0:
		err = l.append(entries)
	}
	l.isKnown = err == nil && without == nil
	if !l.isKnown {
		return err
	}
	for _, g := range v.generations {
		for _, d := range g.all() {
			d.forgetUnloggedCut()
		}
	}
	return nil
}

// syncDelta syncs a delta's data, and returns what the log may then say of it. That is nil if the log says so already.
func (l *flushLog) syncDelta(d *delta, whole bool) (*logEntry, error) {
	whole = whole || d.logged == nil
	isVolatile := d.name == l.volatile
	entry, hasNewData := d.takeUnflushed(whole, isVolatile)
	isNews := whole || len(entry.Pages) > 0 || !entry.Header.equals(*d.logged)
	d.logged = new(entry.Header)
	if !isVolatile && (isNews || hasNewData) {
		if err := d.syncData(); err != nil {
			return nil, err
		}
	}
	if whole {
		// The directory is gone if the base has just come to include its generation.
		if err := dirs.Sync(d.generation.dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if err := dirs.Sync(l.dir.path); err != nil {
			return nil, err
		}
	}
	if !isNews {
		return nil, nil
	}
	return &entry, nil
}

// takeUnflushed returns the header, and the pages of the map that have changed since the last call, or all.
func (d *delta) takeUnflushed(whole, isVolatile bool) (entry logEntry, hasNewData bool) {
	d.changing.Lock()
	defer d.changing.Unlock()
	defer clear(d.unflushedPages)
	entry = d.entryWith(d.header)
	if isVolatile {
		return entry, false
	}
	numbers := maps.Keys(d.unflushedPages)
	if whole {
		numbers = maps.Keys(d.blocks)
	}
	for number := range numbers {
		p := d.blocks[number]
		entry.Pages[number] = p[:1]
		if p != sharedCopyOf(p) {
			entry.Pages[number] = bytes.Clone(p[:])
		}
	}
	return entry, d.hasUnflushedData.Swap(false)
}

func (d *delta) entryWith(h header) logEntry {
	stem, _ := strconv.Atoi(strings.TrimSuffix(filepath.Base(d.data.Name()), dataSuffix)) // no other file is opened
	return logEntry{Generation: d.generation.number, Stem: stem, Name: []byte(d.name), Header: h, Pages: map[int64][]byte{}}
}

func (d *delta) syncData() error {
	if err := d.dir.fault("sync data"); err != nil {
		return err
	}
	d.asking.Lock()
	defer d.asking.Unlock()
	err := d.data.Sync()
	if isFailedWriteback(err) {
		return d.dir.markDamaged(err)
	}
	return errors.Join(err, d.dir.damage()) // the kernel may have told another caller
}

func (l *flushLog) rewrite(entries []logEntry) error {
	line, err := encodeLogLine(entries)
	if err == nil {
		err = l.dir.fault("rewrite the flush log")
	}
	if err != nil {
		return err
	}
	l.exists = true
	l.size, l.rewrittenSize = len(line), len(line)
	return dirs.WriteFile(l.path(), line)
}

func (l *flushLog) append(entries []logEntry) error {
	line, err := encodeLogLine(entries)
	if err == nil {
		err = l.dir.fault("append to the flush log")
	}
	if err != nil {
		return err
	}
	file, err := os.OpenFile(l.path(), os.O_WRONLY|os.O_APPEND|unix.O_DSYNC, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(line)
	l.size += len(line)
	return errors.Join(err, file.Close())
}

// mayHave reports whether the log may point to a generation's data. It needs the log's lock.
func (l *flushLog) mayHave(g *generation) bool {
	if !l.exists {
		return false
	}
	return !l.isKnown || slices.ContainsFunc(slices.Collect(maps.Values(g.all())), func(d *delta) bool { return d.logged != nil })
}
