package shipper

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/security/keyring"
)

// KeysOf returns the keys of the logs of a cluster with these root keys.
func KeysOf(ring *keyring.Ring) bucketlog.Keys { return ringKeys{ring} }

type ringKeys struct{ ring *keyring.Ring }

// Current falls back on the first root key while the newest may be this node's alone.
func (k ringKeys) Current() uint32 {
	if k.ring.CheckShared() != nil {
		return 1
	}
	return uint32(k.ring.Current())
}

func (k ringKeys) Key(version uint32) ([32]byte, error) {
	key, err := k.ring.LogKey(keyring.Version(version))
	if errors.Is(err, keyring.ErrLostVersion) {
		err = fmt.Errorf("%w: %w", bucketlog.ErrKey, err)
	}
	return key, err
}
