package shipper

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/security/keyring"
)

// KeysOf returns the keys of the logs of a cluster with these root keys.
func KeysOf(ring *keyring.Ring) bucketlog.Keys { return ringKeys{ring} }

type ringKeys struct{ ring *keyring.Ring }

// Current is the newest root key, so that an earlier one which has leaked reads nothing new. While the
// bucket lacks that key it is the first, which every keyring has, since the log must outlast the nodes' disks.
func (k ringKeys) Current() uint32 {
	if k.ring.BucketLacksNewest() {
		return bucketlog.FirstKey
	}
	return uint32(k.ring.Current())
}

func (k ringKeys) Key(version uint32) ([32]byte, error) {
	err := k.ring.CheckVersion(keyring.Version(version))
	switch {
	case err == nil:
		return k.ring.Subkey(keyring.Logs, keyring.Version(version))
	case k.ring.Learns() && keyring.MayYetOpen(err): // Another node may just have been first to hear of it.
		return [32]byte{}, err
	}
	return [32]byte{}, fmt.Errorf("%w: %w", bucketlog.ErrKey, err)
}
