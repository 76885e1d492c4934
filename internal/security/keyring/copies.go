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

// ReadWithCopies is Read, and adds the root keys that only some nodes' directories have. It passes over
// a copy that is missing or damaged, as its node would.
func ReadWithCopies(ctx context.Context, bucket Bucket, masterFile string, nodeDirs []string) (*Ring, error) {
	ring, err := Read(ctx, bucket, masterFile)
	if err != nil {
		return nil, err
	}
	masters, err := loadMasters(masterFile)
	if err != nil {
		return nil, err
	}
	for _, dir := range nodeDirs {
		err := ring.learnFrom(FileIn(dir), bucket, masters)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) {
			return nil, fmt.Errorf("%s: %w", FileIn(dir), err)
		}
	}
	return ring, nil
}

func (r *Ring) learnFrom(file string, bucket Bucket, masters []Key) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	copied, err := decode(bucket.Repository(), text)
	switch {
	case err != nil:
		return err
	case !agree(copied.Roots, fingerprints(r.all())):
		return ErrConflict
	case len(copied.Roots) <= len(r.all()):
		return nil
	}
	roots, _, err := copied.open(append(slices.Clone(masters), noMaster)) // as in Open
	if err == nil {
		r.set(roots)
	}
	return err
}

// PutBack writes those of a ring's root keys that the bucket lacks, if any, under the file's newest master key.
// A bucket that has gone back may have one that has been retired since, and whoever stole that must not get later root keys.
func PutBack(ctx context.Context, bucket Bucket, masterFile string, ring *Ring) error {
	masters, err := loadMasters(masterFile)
	if err != nil {
		return err
	}
	stored, version, err := read(ctx, bucket)
	if err != nil {
		return err
	}
	roots, _, err := stored.open(masters)
	switch {
	case err != nil:
		return err
	case !agree(roots, ring.all()):
		return ErrConflict
	case len(roots) >= len(ring.all()):
		return nil
	}
	return bucket.WriteKeyring(ctx, encode(bucket.Repository(), ring.all(), masters[len(masters)-1]), version)
}
