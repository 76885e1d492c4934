package keyring

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// A Status describes the bucket's keyring and a file of master keys. It has no secret.
type Status struct {
	// WrappedBy is the fingerprint of the master key that opens the keyring, or "none".
	WrappedBy string
	// InFile has the fingerprints of the file's master keys, the oldest first.
	InFile   []string
	RootKeys int
}

// Inspect describes the bucket's keyring. It fails if the file's keys do not open it.
func Inspect(ctx context.Context, bucket Bucket, masterFile string) (Status, error) {
	masters, err := loadMasters(masterFile)
	if err != nil {
		return Status{}, err
	}
	stored, _, err := read(ctx, bucket)
	if err != nil {
		return Status{}, err
	}
	status := Status{WrappedBy: stored.Wrapped[0].Master, RootKeys: len(stored.Roots), InFile: MastersIn(masterFile)}
	_, _, err = stored.open(masters)
	return status, err
}

// Rotate wraps the bucket's root keys under the file's newest master key and no other.
// It is one conditional write, so it either happens or not, and can be repeated.
func Rotate(ctx context.Context, bucket Bucket, masterFile string) error {
	return rewrite(ctx, bucket, masterFile, func(d document, masters []Key) ([]Key, Key, error) {
		roots, _, err := d.open(append(slices.Clone(masters), noMaster))
		return roots, masters[len(masters)-1], err
	})
}

// AddRoot adds a root key, which the nodes use for everything new as soon as they see it.
func AddRoot(ctx context.Context, bucket Bucket, masterFile string) error {
	return rewrite(ctx, bucket, masterFile, func(d document, masters []Key) ([]Key, Key, error) {
		roots, master, err := d.open(masters)
		return append(roots, newKey()), master, err
	})
}

// rewrite replaces the bucket's keyring with the root keys and the master key that change returns.
func rewrite(ctx context.Context, bucket Bucket, masterFile string, change func(document, []Key) ([]Key, Key, error)) error {
	if masterFile == "" {
		return errors.New("master_key: the config names no file; make one with tidemark keys add")
	}
	masters, err := loadMasters(masterFile)
	if err != nil {
		return err
	}
	stored, version, err := read(ctx, bucket)
	if err != nil {
		return err
	}
	roots, master, err := change(stored, masters)
	if err != nil {
		return err
	}
	if err := bucket.WriteKeyring(ctx, encode(bucket.Repository(), roots, master), version); err != nil {
		return fmt.Errorf("%w; the keyring is either as it was or as it should be, and tidemark keys status says which", err)
	}
	return nil
}
