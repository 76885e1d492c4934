package overlay

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const inventoryFile = "inventory"

// An inventory lists the map files that a directory must have. Without it, a file that somebody has
// deleted would look like one that was never made, and reads would return older bytes.
//
// A file is listed after it is made and before it has a change. It is taken off the list before a
// fold removes it. So a process that dies never leaves a file listed that does not exist.
//
// A generation that has been folded stays listed, with no files. If it comes back,
// as it does when a directory is copied over an older copy, it would otherwise hide newer bytes.
type inventory struct {
	dir *directory

	mu    sync.Mutex
	files fileNames
}

// fileNames has the names of map files, by the number of their generation.
type fileNames map[uint64][]string

// Init prepares a new directory for Open.
func Init(dir string, fault Fault) error {
	empty := inventory{dir: &directory{path: dir, fault: fault}}
	return empty.write(fileNames{})
}

// check returns an error if a file is missing from a generation that the base does not include.
// It also learns which generations were folded.
func (i *inventory) check(options Options) error {
	path := filepath.Join(i.dir.path, inventoryFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("the list of its files cannot be read: %w", err)
	}
	if err := i.dir.witness.Check(inventoryFile, text); err != nil {
		return err
	}
	var listed fileNames
	if err := json.Unmarshal(text, &listed); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for number, names := range listed {
		if number <= options.Included {
			continue
		}
		if len(names) == 0 {
			i.files[number] = nil
		}
		for _, name := range names {
			path := filepath.Join(generationDir(i.dir.path, number), name)
			info, err := os.Stat(path)
			if err != nil {
				return fmt.Errorf("a file with changes that are in no checkpoint is gone: %w", err)
			}
			if info.Size() == 0 {
				return fmt.Errorf("%s had changes that are in no checkpoint, and has been emptied", path)
			}
		}
	}
	return nil
}

// note lists the files of a generation that has been loaded. It writes nothing, so that a directory
// can be opened on a full disk.
func (i *inventory) note(g *generation) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, d := range g.all() {
		i.files[g.number] = append(i.files[g.number], filepath.Base(d.mapFile.Name()))
	}
}

// RestoreDirectory makes the Overlay's directory again, if somebody has deleted it. The open files still
// have all changes, so a checkpoint can save them. Until one has, the next Open finds them missing.
func (o *Overlay) RestoreDirectory() error { return o.inventory.restore() }

// restore writes the list again if it is gone. It makes no parent of the directory, because a missing one may be a disk that is not mounted.
func (i *inventory) restore() error {
	i.mu.Lock()
	defer i.mu.Unlock()
	if _, err := os.Lstat(filepath.Join(i.dir.path, inventoryFile)); !errors.Is(err, fs.ErrNotExist) {
		return nil // whoever writes there next meets any other error
	}
	if err := os.Mkdir(i.dir.path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return i.write(i.files)
}

// add lists a new map file.
func (i *inventory) add(number uint64, name string) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	next := maps.Clone(i.files)
	if !slices.Contains(next[number], name) {
		next[number] = append(slices.Clip(next[number]), name)
	}
	return i.write(next)
}

// listCover lists a cover's files. Its own list has those that it hides.
func (i *inventory) listCover(cover *generation) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	next := maps.Clone(i.files)
	for number := range cover.covered {
		delete(next, number)
	}
	next[cover.number] = cover.mapFiles()
	return i.write(next)
}

// remove takes a generation off the list.
func (i *inventory) remove(number uint64) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	next := maps.Clone(i.files)
	delete(next, number)
	return i.write(next)
}

// markFolded records that a generation has been folded into another. It is never loaded again.
func (i *inventory) markFolded(number uint64) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	next := maps.Clone(i.files)
	next[number] = nil
	return i.write(next)
}

func (i *inventory) wasFolded(number uint64) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	names, listed := i.files[number]
	return listed && len(names) == 0
}

// lastFolded returns the highest number of a folded generation, which must not be used again, or 0.
func (i *inventory) lastFolded() (last uint64) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for number, names := range i.files {
		if len(names) == 0 {
			last = max(last, number)
		}
	}
	return last
}

// forgetThrough drops the generations that the base includes. It need not write, since check skips those.
func (i *inventory) forgetThrough(included uint64) {
	i.mu.Lock()
	defer i.mu.Unlock()
	maps.DeleteFunc(i.files, func(number uint64, _ []string) bool { return number <= included })
}

// write replaces the list in one step, on the disk and then in memory.
func (i *inventory) write(files fileNames) error {
	text, err := json.Marshal(files)
	if err != nil {
		return err
	}
	err = i.dir.witness.Replace(inventoryFile, text, func() error {
		if err := i.dir.fault("write the inventory"); err != nil {
			return err
		}
		path := filepath.Join(i.dir.path, inventoryFile)
		if err := os.WriteFile(path+".new", text, 0o600); err != nil {
			return err
		}
		return moveOver(path+".new", path)
	})
	if err == nil {
		i.files = files
	}
	return err
}

// moveOver is os.Rename, but leaves the disk alone. For a rename over a file, ext4 writes the new
// file out and frees the old one's block, which can wait behind all that the host is writing.
func moveOver(from, to string) error {
	if err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_EXCHANGE); err != nil {
		return os.Rename(from, to)
	}
	_ = os.Remove(from) // if it stays, the next list overwrites it
	return nil
}
