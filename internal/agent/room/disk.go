// Package room is the one budget of an agent's state disk. It ranks what the disk holds, and each kind
// takes the room of those after it:
//
//  1. Records and the sums of layers, without which no room is ever freed. They are never refused; see Disk.Take.
//  2. Captured memory, its buffers, and the data of writes that are waiting; see Disk.AdmitCapture.
//  3. Guests' writes. Each volume has a Share, and all together leave a reserve for the kinds above.
//  4. The chunks of layers that are being built, which can be made again; see Scratch.
//  5. The cache, if it is on the same disk.
//
// Others may use the disk too, so the free room is always the kernel's figure, less the captures' writes that are under way.
package room

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// lookEvery is the most that is written between two looks at the disk.
	lookEvery = 4 << 20
	// recordBytes is the reserve for records and VMs' states.
	recordBytes = 64 << 20
	// leastRecordBytes is the part of recordBytes that captures leave too.
	leastRecordBytes = 8 << 20
	// The sums of a layer are less than one part in sumsShare of its data.
	sumsShare = 128
	// cushionBytes is how early the cache gives way, because some file systems free deleted files late.
	cushionBytes = 1 << 30
)

var (
	// ErrFull refuses a guest's write because the disk is down to its reserve.
	ErrFull            = fmt.Errorf("%w: the rest of the host's disk is kept for checkpoints; take one", syscall.ENOSPC)
	errNoRoomToCapture = fmt.Errorf("%w: the host's disk cannot hold this capture; checkpoint other volumes first", syscall.ENOSPC)
)

// A Cache has files that can be fetched again.
type Cache interface {
	// BytesOn returns how much it has on the file system of a path.
	BytesOn(path string) int64
	// Shed deletes so many bytes, or all that it has.
	Shed(bytes int64)
}

// A Disk is safe for concurrent use.
type Disk struct {
	path  string
	cache Cache // may be nil

	// These are the totals of all Shares and all Scratches.
	written, captured, scratchBytes atomic.Int64
	// credit is how much the last look allows until the next.
	credit atomic.Int64
	// These are how much the copies, the writes to Scratches and those of captures that are under way may yet add.
	copying, spareWrites, captureWrites atomic.Int64

	admitting sync.Mutex // held while a capture's write is admitted, and taken before looking
	looking   sync.Mutex // held while room is made
	scratches sync.Map   // has each *Scratch that is open
	memories  sync.Map   // has a *int64 for each call of ExpectCaptures that has not ended
}

// NewDisk returns the budget of the file system that has a directory. The cache may be nil, or on another disk.
func NewDisk(dir string, cache Cache) *Disk { return &Disk{path: dir, cache: cache} }

// A look is the disk's state at one moment.
type look struct {
	size, free int64
	// Captures leave the floor free, guests' writes the reserve, and scratch files and the cache the cushion.
	floor, reserve, cushion int64
}

func (d *Disk) look() (look, error) {
	unwritten := d.captureWrites.Load() // first, so that a write that ends meanwhile is in the kernel's figure
	var stat syscall.Statfs_t
	if err := syscall.Statfs(d.path, &stat); err != nil {
		return look{}, &fs.PathError{Op: "statfs", Path: d.path, Err: err}
	}
	if stat.Blocks == 0 { // the file system has no set size
		return look{free: math.MaxInt64 / 4, reserve: recordBytes, cushion: cushionBytes}, nil
	}
	size := int64(stat.Blocks) * stat.Bsize
	sums := (d.written.Load() + d.captured.Load()) / sumsShare
	return look{
		size:    size,
		free:    max(0, int64(stat.Bavail)*stat.Bsize-unwritten),
		floor:   min(size/64, leastRecordBytes+sums/2),
		reserve: min(size/32, recordBytes+sums),
		cushion: min(size/24, cushionBytes+sums),
	}, nil
}

// step is how much may be written on the word of this look.
func (l look) step() int64 { return min(lookEvery, l.reserve/4) }

func (d *Disk) cached() int64 {
	if d.cache == nil {
		return 0
	}
	return d.cache.BytesOn(d.path)
}

// available returns the free room, with all that would be given up to make more. It does not
// count the cache if there is enough without it.
func (d *Disk) available(l look, enough int64) int64 {
	available := l.free + d.scratchBytes.Load()
	if available < enough {
		available += d.cached()
	}
	return available
}

// Available returns the free room, with all that would be given up to make more.
func (d *Disk) Available() int64 {
	l, _ := d.look() // a disk that cannot be asked has no free room
	return d.available(l, math.MaxInt64)
}

// AdmitCapture makes room for one write of a capture, or returns ENOSPC. That room counts as taken until end is called,
// which must follow the write. What a failed capture has written stays until its volume is saved, so
// captures that took the disk's last block would keep every volume from being saved.
func (d *Disk) AdmitCapture(bytes int64) (end func(), err error) {
	if bytes == 0 {
		return func() {}, nil
	}
	d.admitting.Lock()
	defer d.admitting.Unlock()
	if errors.Is(d.admit(bytes), ErrFull) {
		// If the disk cannot be asked, the write itself tells.
		if l, err := d.look(); err == nil && l.free-bytes < l.floor {
			return nil, errNoRoomToCapture
		}
	}
	d.captureWrites.Add(bytes)
	return func() { d.captureWrites.Add(-bytes) }, nil
}

// Take makes what room it can for bytes that are about to be written, and that nothing may refuse.
func (d *Disk) Take(bytes int64) {
	_ = d.admit(bytes) // they may use the reserve, and the write itself tells of a full disk
}

// WriteAt writes bytes for which room has been made. Writes that were under way then may have taken that room
// since, so if the disk is full, it makes room again.
func (d *Disk) WriteAt(file io.WriterAt, p []byte, offset int64) (n int, err error) {
	const tries = 4
	for range tries {
		n, err = file.WriteAt(p, offset)
		if !errors.Is(err, syscall.ENOSPC) {
			break
		}
		_ = d.makeRoom(int64(len(p))) // as in Take
	}
	return n, err
}

// admit makes room for bytes that are about to be written. It returns an error if they would use the reserve.
func (d *Disk) admit(bytes int64) error {
	if bytes == 0 || d.credit.Add(-bytes) >= 0 {
		return nil
	}
	return d.makeRoom(bytes)
}

// makeRoom is admit with a new look at the disk.
func (d *Disk) makeRoom(bytes int64) error {
	d.looking.Lock()
	defer d.looking.Unlock()
	l, err := d.shedCache(bytes)
	if lack := l.reserve + l.step() + bytes - l.free; err == nil && lack > 0 {
		d.shedScratch(lack)
		l, err = d.look()
	}
	if err != nil {
		return err
	}
	spare := l.free - bytes - l.reserve
	d.credit.Store(min(spare, l.step()))
	if spare < 0 {
		return ErrFull
	}
	return nil
}

// beginSpareWrite reports whether a scratch file may take so many bytes. Either way the caller must call end.
func (d *Disk) beginSpareWrite(bytes int64) (end func(), fits bool) {
	d.looking.Lock()
	defer d.looking.Unlock()
	unwritten := d.spareWrites.Add(bytes)
	l, err := d.shedCache(unwritten)
	return func() { d.spareWrites.Add(-bytes) }, err == nil && l.free-unwritten >= l.cushion
}

// shedCache has the cache restore the cushion beside some new bytes, and returns the state after that.
func (d *Disk) shedCache(bytes int64) (look, error) {
	l, err := d.look()
	lack := l.cushion + bytes - l.free
	if err != nil || lack <= 0 || d.cached() == 0 {
		return l, err
	}
	d.cache.Shed(lack + l.cushion/4) // or the next write would have it list its files again
	return d.look()
}

func (d *Disk) shedScratch(bytes int64) {
	for s := range d.scratches.Range {
		if bytes <= 0 {
			return
		}
		bytes -= s.(*Scratch).giveUp()
	}
}

// BeginCopy lets all copies together take at most half of the available room, and reports whether this one fits.
// A copy frees nothing until it is complete, so one that filled the disk would leave it full.
func (d *Disk) BeginCopy(bytes int64) (end func(), fits bool) {
	end = func() { d.copying.Add(-bytes) }
	needed := 2 * d.copying.Add(bytes)
	l, _ := d.look() // a disk that cannot be asked has no free room
	if bytes > 0 && d.available(l, needed) < needed {
		end()
		return nil, false
	}
	return end, true
}
