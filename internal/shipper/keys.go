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

// Current is always the first root key, which every copy of the keyring has. Under a later one, the
// loss of that key would stop the shard and lose its whole log, and not only the snapshots under it.
func (k ringKeys) Current() uint32 { return 1 }

func (k ringKeys) Key(version uint32) ([32]byte, error) {
	key, err := k.ring.Subkey(keyring.Logs, keyring.Version(version))
	if errors.Is(err, keyring.ErrUnknownVersion) {
		err = fmt.Errorf("%w: %w", bucketlog.ErrKey, err)
	}
	return key, err
}
