package policy

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file keeps I16: each snapshot of an encrypted layer, and each holder's hold on
// one, carries that layer's key. Keys are wrapped and unwrapped outside decisions, so
// the catalog never sees a bare one. Layers and links carry none, because an encrypted
// layer has its ancestors' keys in its own bytes.

// An OfferedKey is the encryption key that came with a request. The zero value is none.
type OfferedKey struct {
	Check   ids.KeyCheck
	Wrapped string
}

// CheckNewKeys refuses new layers unless the request offers the last one's key, and that key
// opens the whole chain. It does not if a layer in the clear is stacked on an encrypted one.
func CheckNewKeys(v *schema.View, specs []schema.Spec, offered OfferedKey, parent schema.Layer) error {
	encryptedBelow := v.SpecAt(parent).KeyCheck() != ""
	for _, spec := range specs {
		encrypted := spec.KeyCheck() != ""
		if encryptedBelow && !encrypted {
			return schema.ClearOnEncrypted
		}
		encryptedBelow = encrypted
	}
	if len(specs) > 0 && specs[len(specs)-1].KeyCheck() != offered.Check {
		return schema.WrongKey
	}
	return nil
}

// KeyFor returns the wrapped key for a new reference on a layer, or "" if the layer is
// in the clear. If none is offered, it takes that of another reference on the same layer.
func KeyFor(v *schema.View, l schema.Layer, offered OfferedKey) (string, error) {
	check := l.Spec.KeyCheck()
	switch {
	case offered.Check == check:
		return offered.Wrapped, nil
	case offered.Check != "":
		return "", schema.WrongKey
	}
	wrapped := keyOnReference(v, l.ID)
	if wrapped == "" {
		return "", schema.WrongKey
	}
	return wrapped, nil
}

// keyOnReference returns the wrapped key of a snapshot of a layer or of a hold on it, or "".
func keyOnReference(v *schema.View, layer ids.Layer) string {
	for _, serial := range v.Referrers(layer.Serial, schema.ByHead, 0, 1) {
		snapshot, _ := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: serial}) // one that is gone has no key
		return snapshot.Key
	}
	// This passes only links' holds, of which each other shard has about one.
	for serial := range v.AllReferrers(layer.Serial, schema.ByHold) {
		if hold, hasKey := v.HoldWithKey(layer.Serial, serial); hasKey {
			return hold.Key
		}
	}
	return ""
}
