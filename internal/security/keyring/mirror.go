package keyring

import (
	"errors"

	"github.com/tidemark/tidemark/internal/ids"
)

// CheckSuccessor fails unless a stored keyring has all the root keys of an earlier one, which may be nil. It needs no master key.
func CheckSuccessor(repository ids.Repository, earlier, later []byte) error {
	next, err := decode(repository, later)
	if err != nil || earlier == nil {
		return err
	}
	last, err := decode(repository, earlier)
	if err == nil && (len(next.Roots) < len(last.Roots) || !agree(last.Roots, next.Roots)) {
		err = errors.New("the keyring lacks a root key that it has had; start every node, so that one puts it back")
	}
	return err
}

// OpenStored is Read for a keyring that is in no bucket.
func OpenStored(repository ids.Repository, text []byte, masterFile string) (*Ring, error) {
	masters, err := loadMasters(masterFile)
	if err != nil {
		return nil, err
	}
	stored, err := decode(repository, text)
	if err != nil {
		return nil, err
	}
	roots, _, err := stored.open(masters)
	if err != nil {
		return nil, err
	}
	return NewRing(roots[0], roots[1:]...), nil
}
