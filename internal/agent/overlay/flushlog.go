package overlay

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

// flushLogFile has a line for each flush: a checksum, a space, and a JSON array of logEntry. The first line comes
// with the file, and each is synced before the next is written. So a power cut can tear only a last line that is not the first.
const flushLogFile = "flushed"

// A logEntry replaces a delta's header, and some pages of its map.
type logEntry struct {
	Generation uint64 `json:"generation"`
	Stem       int    `json:"stem"` // the number in the names of its files
	Name       []byte `json:"name"`
	Header     header `json:"header"`
	// Pages has only one byte of a page whose bytes are all the same.
	Pages map[int64][]byte `json:"pages"`
}

func checksumOfLine(text []byte) []byte {
	return fmt.Appendf(nil, "%08x", crc32.Checksum(text, castagnoli))
}

func encodeLogLine(entries []logEntry) ([]byte, error) {
	text, err := json.Marshal(entries)
	text = append(text, '\n')
	return slices.Concat(checksumOfLine(text), []byte(" "), text), err
}

// readFlushLog returns one entry for each delta after a generation, in the order of the generations.
func readFlushLog(dir string, after uint64) ([]logEntry, error) {
	log, err := os.ReadFile(filepath.Join(dir, flushLogFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	latest := map[[2]uint64]logEntry{}
	lines := slices.Collect(bytes.Lines(log))
	for i, line := range lines {
		sum, text, _ := bytes.Cut(line, []byte(" "))
		var entries []logEntry
		isWhole := bytes.Equal(sum, checksumOfLine(text)) && json.Unmarshal(text, &entries) == nil
		mayBeTorn := i > 0 && i == len(lines)-1
		if !isWhole && !mayBeTorn {
			return nil, fmt.Errorf("line %d of its list of flushed writes does not match its checksum", i+1)
		}
		for _, entry := range entries {
			key := [2]uint64{entry.Generation, uint64(entry.Stem)}
			if earlier, has := latest[key]; has {
				maps.Copy(earlier.Pages, entry.Pages)
				entry.Pages = earlier.Pages
			}
			if entry.Generation > after {
				latest[key] = entry
			}
		}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b logEntry) int { return cmp.Compare(a.Generation, b.Generation) }), nil
}

// HasFlushed reports whether a directory may have flushed changes after a generation.
func HasFlushed(dir string, included uint64) bool {
	entries, err := readFlushLog(dir, included)
	return err != nil || len(entries) > 0
}

// OpenFlushed is Open for a directory that has been through a reboot. The files have every change that had
// returned when the last Flush began. Each sector that was changed later is as it was at some moment since.
// From then on, the directory must always be opened in this way.
func OpenFlushed(path string, base Base, options Options) (*Overlay, error) {
	return openWith(path, base, options, func(dir *directory, _ *inventory) ([]*generation, uint64, error) {
		// Generations that were never flushed stay on the disk, so their numbers must not be used again.
		numbers, err := listGenerations(path)
		if err != nil {
			return nil, 0, err
		}
		generations, err := loadFlushed(dir, options.Included)
		return generations, slices.Max(append(numbers, 0)), err
	})
}

func loadFlushed(dir *directory, after uint64) ([]*generation, error) {
	entries, err := readFlushLog(dir.path, after)
	if err != nil {
		return nil, err
	}
	var generations []*generation
	for _, entry := range entries {
		if len(generations) == 0 || generations[len(generations)-1].number != entry.Generation {
			generations = append(generations, newGeneration(dir, entry.Generation))
		}
		if err := generations[len(generations)-1].loadEntry(entry); err != nil {
			for _, loaded := range generations {
				loaded.uncount()
				loaded.close()
			}
			return nil, err
		}
	}
	return generations, nil
}

func (g *generation) loadEntry(entry logEntry) error {
	blocks := blockMap{}
	for number, marks := range entry.Pages {
		if len(marks) != 1 && len(marks) != pageSize {
			return fmt.Errorf("its list of flushed writes has a page of %d bytes", len(marks))
		}
		blocks.set(number, (*page)(bytes.Repeat(marks, pageSize/len(marks))))
	}
	path := filepath.Join(g.dir, strconv.Itoa(entry.Stem))
	if blocks.written() > 0 || len(entry.Header.Fragments) > 0 {
		info, err := os.Stat(path + dataSuffix)
		if err != nil {
			return fmt.Errorf("a file with flushed writes is gone: %w", err)
		}
		mode := info.Mode().Perm()
		switch {
		case info.Size() >= entry.Header.Size:
		case mode == truncatedMode || mode == removedMode:
			entry.Header = entry.Header.cutTo(info.Size(), mode == removedMode && info.Size() == 0)
		default:
			return fmt.Errorf("%s has %d bytes, and had %d when it was flushed", path+dataSuffix, info.Size(), entry.Header.Size)
		}
	}
	d, err := openFiles(path, os.O_CREATE, g.parent) // a file that is never read was not synced
	if err != nil {
		return err
	}
	d.name = string(entry.Name)
	d.header = entry.Header
	d.blocks = blocks
	d.untidy = true
	d.sums = &sums{} // they went with the boot
	d.generation = g
	d.noteLinks()
	g.nextFile = max(g.nextFile, entry.Stem+1)
	g.parent.budget.count(d, 1)
	g.all()[d.name] = d // nobody reads the map yet
	return nil
}
