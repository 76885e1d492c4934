package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/keyring"
)

// offer wraps the encryption key that a request has, if any. The key is not part of the request's
// fingerprint, because the layer's kind determines it.
func (s SnapshotKeys) offer(key []byte) (policy.OfferedKey, error) {
	if len(key) == 0 {
		return policy.OfferedKey{}, nil
	}
	if len(key) != ids.EncryptionKeySize || s.keys == nil {
		return policy.OfferedKey{}, api.Errorf(api.InvalidArgument, "encryption_key: give %d bytes, or none", ids.EncryptionKeySize)
	}
	wrapped, err := s.keys.Wrap(key)
	return policy.OfferedKey{Check: ids.CheckOfKey(key), Wrapped: string(wrapped)}, err
}

// reveal returns the key of a hold that is in force, or nil. It is the only way in
// which a key leaves a node.
func (s SnapshotKeys) reveal(hold schema.Hold) ([]byte, error) {
	if hold.Key == "" {
		return nil, nil
	}
	key, err := s.keys.Unwrap([]byte(hold.Key))
	if err != nil && !keyring.MayYetOpen(err) {
		s.noteUndecryptable(hold.Snapshot)
	}
	if errors.Is(err, keyring.ErrBadWrap) {
		// Return the hold without a key, instead of an error. No retry could help, and a holder
		// that never learnt of its hold could not release it. The holder finds that it has no key,
		// and fsck names the snapshot.
		return nil, nil
	}
	return key, err
}

// checkUnwraps fails if this node cannot unwrap a snapshot's key, as after the loss of a root
// key. Such a snapshot cannot be restored, so no older one may be deleted in its favour. The
// error is final only if it is certain.
func (s SnapshotKeys) checkUnwraps(snapshot schema.Snapshot) error {
	if snapshot.Key == "" {
		return nil
	}
	_, err := s.keys.Unwrap([]byte(snapshot.Key))
	if keyring.MayYetOpen(err) {
		return fmt.Errorf("snapshot %v cannot be decrypted until this node has read the keyring again: %v", snapshot.ID, err)
	}
	if err != nil {
		s.noteUndecryptable(snapshot.ID.Serial)
		return api.Errorf(api.WrongKey, "snapshot %v cannot be decrypted (%v); run tidemark fsck", snapshot.ID, err)
	}
	return nil
}

// CheckKeys reports each snapshot whose key this node cannot unwrap, or whose key does not match
// its head. It fails, and may be repeated, if this node has yet to look for a root key in the bucket.
func (s SnapshotKeys) CheckKeys(ctx context.Context, report func(problem string)) error {
	const page = 1000
	view := s.Arbiter.Committed()
	for after := uint64(0); ctx.Err() == nil; {
		stored, next := inspect.StoredKeys(view.View, after, page)
		for _, k := range stored {
			err := s.checkStoredKey(k)
			if keyring.MayYetOpen(err) {
				return fmt.Errorf("snapshot %v cannot be checked until this node has read the keyring again: %v", k.Snapshot, err)
			}
			if err != nil {
				s.noteUndecryptable(k.Snapshot.Serial)
				report(fmt.Sprintf("snapshot %v cannot be decrypted: %v", k.Snapshot, err))
			}
		}
		if next == 0 {
			return view.Err()
		}
		after = next
	}
	return ctx.Err()
}

func (s SnapshotKeys) checkStoredKey(k inspect.StoredKey) error {
	key, err := s.keys.Unwrap([]byte(k.Wrapped))
	if err == nil && ids.CheckOfKey(key) != k.Check {
		return errors.New("its key is another layer's")
	}
	return err
}
