package node

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/security/proof"
)

// openKeyring waits for the root keys. It runs before the engine starts, so that no shard ever runs
// in a repository that has no keyring.
func (n *node) openKeyring(ctx context.Context) error {
	options := keyring.Options{
		Bucket: n.layers, MasterFile: n.config.MasterKey, CacheFile: keyring.FileIn(n.config.Dir), Log: n.log,
		FoundsOnlyWithMaster: !n.config.WithoutMasterKey,
	}
	err := askStore(ctx, n.log, func(ctx context.Context) (err error) {
		n.keys, err = keyring.Open(ctx, options)
		return err
	})
	if err == nil && n.config.MasterKey == "" {
		n.reportNoMasterKey()
	}
	return err
}

// reportNoMasterKey logs that there is no master key. That is a problem too, unless the operator has chosen it.
func (n *node) reportNoMasterKey() {
	const what = "the node has no master key, so whoever can read the bucket can read every snapshot and forge API keys"
	n.log.Warn(what + "; see docs/how-to/encryption.md")
	if !n.config.WithoutMasterKey {
		n.health.Set("no_master_key", health.Problem{
			Kind: "no_master_key", What: what,
			Advice: "Give the cluster a master key, as docs/how-to/encryption.md describes. If it has no credentials and no secrets, set without_master_key = true.",
		})
	}
}

// newProofSigner returns the signer of proofs. Its secret includes the first store's secret key, if
// the config has one, so that changing that key after a node was stolen also invalidates the
// thief's proofs.
func (n *node) newProofSigner() (*proof.Signer, error) {
	key, err := n.keys.Ring().Subkey(keyring.Proofs, 1)
	if err != nil {
		return nil, err
	}
	return proof.NewSigner(string(key[:])+n.config.Stores[0].SecretKey, n.layers.Repository(), time.Now), nil
}
