package keyring

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// FileIn returns the file in which a node with some directory keeps its copy of the keyring.
func FileIn(nodeDir string) string { return filepath.Join(nodeDir, "keyring.json") }

// A Salvaged is the keyring with which a salvaged cluster starts. It has the root keys of the bucket and of
// the old nodes' copies, under the bucket's master key.
type Salvaged struct {
	Ring *Ring

	bucket  Bucket
	masters []Key
	// onDisks names the master key that wrapped the bucket's keyring when each copy was saved.
	onDisks []string
}

// ReadWithCopies is Read, and adds the root keys that only some nodes' directories have. It passes over
// a copy that is missing or damaged, as its node would.
//
// It fails unless the file's last master key wraps the bucket's keyring. That key may have been rotated to since a backup,
// and then the bucket's is retired. Or it may only have been added, or be a retired one in the wrong place. A copy cannot
// say which, since it may be older or newer than the bucket.
func ReadWithCopies(ctx context.Context, bucket Bucket, masterFile string, nodeDirs []string) (*Salvaged, error) {
	masters, err := loadMasters(masterFile)
	if err != nil {
		return nil, err
	}
	stored, _, err := read(ctx, bucket)
	if err != nil {
		return nil, err
	}
	roots, master, err := stored.open(masters)
	if err != nil {
		return nil, err
	}
	s := &Salvaged{Ring: NewRing(roots[0], roots[1:]...), bucket: bucket, masters: masters}
	if master != s.master() {
		return nil, fmt.Errorf("it is wrapped by master key %s, and not by %s, the last in %s; nothing was changed. "+
			"If that is the present key, give it to every new node, and run tidemark keys rotate --nodes-stopped first. "+
			"If it is not, salvage with a copy of the file that has the present key last", masterName(master), masterName(s.master()), masterFile)
	}
	for _, dir := range nodeDirs {
		err := s.learnFrom(FileIn(dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) {
			return nil, fmt.Errorf("%s: %w", FileIn(dir), err)
		}
	}
	return s, nil
}

func (s *Salvaged) master() Key { return s.masters[len(s.masters)-1] }

func (s *Salvaged) learnFrom(file string) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	copied, err := decode(s.bucket.Repository(), text)
	if err != nil {
		return err
	}
	if !agree(copied.Roots, fingerprints(s.Ring.all())) {
		return ErrConflict
	}
	s.onDisks = append(s.onDisks, copied.Wrapped[0].Master) // Cache.save puts the bucket's first.
	if len(copied.Roots) <= len(s.Ring.all()) {
		return nil
	}
	roots, _, err := copied.open(append(slices.Clone(s.masters), noMaster)) // as in Open
	if err == nil {
		s.Ring.set(roots)
	}
	return err
}

// Account returns what an operator must read before PutBack, in lines.
func (s *Salvaged) Account() (lines []string) {
	last := masterName(s.master())
	if slices.Contains(s.onDisks, last) {
		return lines
	}
	for _, other := range slices.Compact(slices.Sorted(slices.Values(s.onDisks))) {
		lines = append(lines, fmt.Sprintf("The keyring stays under master key %s, but a disk last saw it under %s. "+
			"If that is the present key, put it last in the file, or a RETIRED KEY WORKS AGAIN.", last, other))
	}
	return lines
}

// PutBack writes the keyring to the bucket, unless that has all its root keys.
func (s *Salvaged) PutBack(ctx context.Context) error {
	stored, version, err := read(ctx, s.bucket)
	if err != nil {
		return err
	}
	roots, master, err := stored.open(s.masters)
	if err != nil {
		return err
	}
	if !agree(roots, s.Ring.all()) {
		return ErrConflict
	}
	if len(roots) >= len(s.Ring.all()) {
		return nil
	}
	return s.bucket.WriteKeyring(ctx, encode(s.bucket.Repository(), s.Ring.all(), master), version)
}
