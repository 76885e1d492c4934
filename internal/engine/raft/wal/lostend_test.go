package wal

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
)

// In the log that crashed leaves, the last batch begins here, and has two bytes of data.
const (
	lastBatch     = 5 * blockSize
	lastBatchSize = headerSize + rowSize + 2
)

func (n *node) editFile(path string, edit func([]byte) []byte) {
	content, err := os.ReadFile(path)
	must(n.T, err)
	must(n.T, os.WriteFile(path, edit(content), 0o600))
}

// setLastSync leaves that file as a power cut does that comes before a later batch is acknowledged.
func (n *node) setLastSync(number uint64) {
	l := lastSync{path: filepath.Join(n.root, "last-sync")}
	defer l.close()
	must(n.T, l.set(number))
}

// wantDoubt starts twice, because the verdict must outlast a restart.
func (n *node) wantDoubt(stream int, want bool) {
	n.Helper()
	start(n.T, n.root, 0).Close()
	n = start(n.T, n.root, 0)
	defer n.Close()
	w, err := n.open(stream)
	if !errors.Is(err, ErrDamaged) {
		must(n.T, err)
	}
	if got := err != nil || w.doubted; got != want {
		n.Fatalf("whether the stream is doubted is %v, want %v", got, want)
	}
}

func TestAFaultyLastBatchIsATornEndOnlyIfItWasNotSynced(t *testing.T) {
	for name, fault := range map[string]func([]byte) []byte{
		"it is cut off":      func(b []byte) []byte { return b[:lastBatch] },
		"it is cut short":    func(b []byte) []byte { return b[:lastBatch+lastBatchSize-1] },
		"it is zeros":        func(b []byte) []byte { clear(b[lastBatch:]); return b },
		"its table is zeros": func(b []byte) []byte { clear(b[lastBatch+headerSize:]); return b },
		"its data is zeros":  func(b []byte) []byte { clear(b[lastBatch+headerSize+rowSize:]); return b },
	} {
		t.Run(name, func(t *testing.T) {
			synced := crashed(t)
			synced.editFile(synced.files()[0], fault)
			synced.wantDoubt(1, true)

			torn := crashed(t)
			torn.editFile(torn.files()[0], fault)
			torn.setLastSync(5)
			torn.wantDoubt(1, false)
		})
	}
}

// A note that cannot be read may have named any batch.
func TestADamagedNoteLetsNoBatchPassForATornEnd(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"a bit has flipped": func(b []byte) []byte { b[0] ^= 1; return b },
		"it is empty":       func([]byte) []byte { return nil },
		"it is too long":    func([]byte) []byte { return make([]byte, blockSize) },
	} {
		t.Run(name, func(t *testing.T) {
			disk := crashed(t)
			disk.editFile(disk.files()[0], func(b []byte) []byte { clear(b[lastBatch:]); return b })
			note := lastSync{path: filepath.Join(disk.root, "last-sync")}
			disk.editFile(note.path, damage)
			disk.wantDoubt(1, true)
			must(t, note.read())
			if note.number == math.MaxUint64 {
				t.Error("the note is still damaged, so every crash would raise a doubt")
			}
		})
	}
}

// Nor may a note that is gone, whether the batch is damaged or its whole file has gone too.
func TestADeletedNoteLetsNoBatchPassForATornEnd(t *testing.T) {
	for name, damage := range map[string]func(*node){
		"the last batch is zeros": func(disk *node) {
			disk.editFile(disk.files()[0], func(b []byte) []byte { clear(b[lastBatch:]); return b })
		},
		"no file is left": func(disk *node) {
			must(t, errors.Join(os.Remove(disk.files()[0]), os.Remove(disk.glob("expect-*")[0])))
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := crashed(t)
			damage(disk)
			must(t, os.Remove(filepath.Join(disk.root, "last-sync")))
			disk.wantDoubt(1, true)
		})
	}
}

// Otherwise a power cut during the first batch would look like the deletion of the note.
func TestTheNoteIsMadeBeforeTheFirstBatch(t *testing.T) {
	n := start(t, t.TempDir(), 0)
	defer n.Close()
	note := lastSync{path: filepath.Join(n.root, "last-sync")}
	_, err := os.Stat(note.path)
	must(t, errors.Join(err, note.read()))
	if note.number != 0 {
		t.Errorf("the note of a new log names batch %d", note.number)
	}
}

func TestNoFlippedBitPassesForATornEnd(t *testing.T) {
	disk := crashed(t)
	salts, err := numberedFiles(filepath.Join(disk.root, "wal"), fileName)
	must(t, err)
	disk.editFile(disk.files()[0], func(content []byte) []byte {
		for bit := range 8 * lastBatchSize {
			content[lastBatch+bit/8] ^= 1 << (bit % 8)
			if !decodeFile(content, salts[0]).flipped {
				t.Errorf("bit %d passes for a torn end", bit)
			}
			content[lastBatch+bit/8] ^= 1 << (bit % 8)
		}
		content[lastBatch+lastBatchSize-1] ^= 1
		return content
	})
	disk.setLastSync(5)
	disk.wantDoubt(1, true)
}

// twoFiles returns a copy of a log that has two files, and the path of the first. Only that file
// has the writes of stream 0.
func twoFiles(t *testing.T) (disk *node, firstFile string) {
	n := start(t, t.TempDir(), 2*blockSize)
	defer n.Close()
	first := n.mustOpen(0)
	second := n.mustOpen(1)
	must(t, first.write("early", false))
	full := filepath.Base(n.files()[0])
	first.files.Lock() // the full file stays until this stream has been synced
	must(t, errors.Join(first.write("last in its file", false), second.write("in the next file", false)))
	disk = &node{T: t, root: t.TempDir()}
	err := os.CopyFS(disk.root, os.DirFS(n.root))
	first.files.Unlock()
	must(t, err)
	return disk, filepath.Join(disk.root, "wal", full)
}

func TestDamageAtTheEndOfAFullFileIsNoticed(t *testing.T) {
	disk, full := twoFiles(t)
	disk.editFile(full, func(b []byte) []byte {
		clear(b[blockSize : 2*blockSize])
		return b
	})
	disk.wantDoubt(0, true)
}

// The log's last batch is still there, so only the note that the file must exist shows the loss.
func TestALostFileIsNoticedThoughALaterOneIsThere(t *testing.T) {
	disk, full := twoFiles(t)
	must(t, os.Remove(full))
	disk.wantDoubt(0, true)
}

func TestAnOldCopyOfTheLogIsNoticed(t *testing.T) {
	for name, fileBytes := range map[string]int64{"of the same file": 0, "of an earlier file": 4 * blockSize} {
		t.Run(name, func(t *testing.T) {
			n := start(t, t.TempDir(), fileBytes)
			defer n.Close()
			w := n.mustOpen(0)
			must(t, w.write("old", false))
			old := n.powerCut(w)
			for range 5 {
				must(t, w.write("new", false))
			}
			disk := &node{T: t, root: n.powerCut(w)}
			dir := filepath.Join(disk.root, "wal")
			must(t, errors.Join(os.RemoveAll(dir), os.Rename(filepath.Join(old, "wal"), dir)))
			disk.wantDoubt(0, true)
		})
	}
}

func TestALastBatchThatWasDroppedOnPurposeIsNotMissed(t *testing.T) {
	n := start(t, t.TempDir(), blockSize)
	w := n.mustOpen(0)
	must(t, w.write("fills its file", false))
	n.Close() // the file is used again, and the stream's run goes on
	n.wantDoubt(0, false)
}

// If the note could lag, damage to an acknowledged batch would pass for a torn write after a power cut.
func TestNoWriteIsSavedBeforeTheNoteOfItsBatchIsSynced(t *testing.T) {
	n := start(t, t.TempDir(), 0)
	defer n.Close()
	w := n.mustOpen(0)
	must(t, w.write("saved", false))
	unsyncable, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0) // it takes writes, and refuses syncs
	must(t, err)
	n.lastSync.close()
	n.lastSync.mu.Lock()
	n.lastSync.file = unsyncable
	n.lastSync.mu.Unlock()
	if err := w.write("not saved", false); !errors.Is(err, ErrWrite) {
		t.Errorf("the note could not be synced, and the write gave %v", err)
	}
}
