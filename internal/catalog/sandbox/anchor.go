package sandbox

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A name is resolved on its anchor, which a hash chooses among the shards that were in use when sandboxes were first
// used. A new sandbox goes where the same hash leads among those in use today. That is its anchor, or else a shard that
// has come into use since. In the second case the anchor first commits a pointer, which outlasts the sandbox.

// Anchors reads the number of anchors, which is 0 if this shard has yet to learn it.
func Anchors(v *schema.View) (anchors schema.Anchors) {
	v.Get(schema.Table(schema.TableAnchor), &anchors)
	return anchors
}

// LearnAnchors records the number of anchors, unless it is known. Shard 0 chooses it, and the others copy it.
func LearnAnchors(tx *catalog.Tx, count int) {
	if Anchors(&tx.View).Count == 0 {
		tx.PutRow(schema.Table(schema.TableAnchor), &schema.Anchors{Count: uint32(count)})
	}
}

// An Elsewhere error means that the request is undecided, and must be sent to another shard.
type Elsewhere struct {
	Shard ids.Shard
	// OnlyRetry says that the anchor may have run the creation and forgotten its token, so the other shard must not run it.
	OnlyRetry bool
}

func (e Elsewhere) Error() string { return fmt.Sprintf("the sandbox belongs on shard %d", e.Shard) }

// Find reads the live sandbox that has a name. The error may be Elsewhere.
func Find(v *schema.View, name ids.SandboxName, access Access) (schema.Sandbox, error) {
	if err := access.check(name.Namespace); err != nil {
		return schema.Sandbox{}, err
	}
	if box, found := named(v, name); found {
		return box, nil
	}
	var pointer schema.Placement
	if found := v.Get(schema.PlacementKey(name), &pointer); found {
		return schema.Sandbox{}, Elsewhere{Shard: pointer.Shard}
	}
	return schema.Sandbox{}, schema.UnknownSandbox
}

// IsVacant reports whether no sandbox of this shard has a name, or can get it back from the trash.
func IsVacant(v *schema.View, name ids.SandboxName) bool {
	_, live := named(v, name)
	return !live && v.Count(schema.SandboxesKey(name.Namespace, true).Text(name.Own), 1) == 0
}

// place returns nil if a name's anchor decides a creation itself.
func place(tx *catalog.Tx, name ids.SandboxName, token ids.Token) error {
	if tx.HasToken(schema.FirstRecord(token)) || tx.IsFromFuture(token) {
		return nil // DecideOnce creates nothing for these.
	}
	if err := tx.State.Serving(); err != nil {
		return err
	}
	if token.UnixMilli() < tx.State.Horizon {
		var pointer schema.Placement
		if found := tx.Get(schema.PlacementKey(name), &pointer); !found {
			tx.RestsOnItself() // The watermark does not cover the horizon.
			return schema.TokenExpired
		}
		return Elsewhere{Shard: pointer.Shard, OnlyRetry: true}
	}
	if to := chooseShard(tx, name, token); to != tx.Shard {
		return Elsewhere{Shard: to}
	}
	return nil
}

// chooseShard returns the shard for a new creation of one of this anchor's names. If that is another, it writes the pointer.
func chooseShard(tx *catalog.Tx, name ids.SandboxName, token ids.Token) ids.Shard {
	var pointer schema.Placement
	if found := tx.Get(schema.PlacementKey(name), &pointer); !found {
		pointer.Shard = name.Anchor(max(policy.ShardsInUse(&tx.Tx), int(Anchors(&tx.View).Count)))
		if pointer.Shard == tx.Shard || !IsVacant(&tx.View, name) {
			return tx.Shard
		}
	}
	pointer.LatestToken = max(pointer.LatestToken, token.UnixMilli())
	tx.PutRow(schema.PlacementKey(name), &pointer)
	return pointer.Shard
}

// OldPointers reads up to limit pointers after a name. It returns the names of those that are old enough
// to be dropped, by the shard that they point to. The next name is "" at the end.
func OldPointers(v *schema.View, horizon int64, after string, limit int) (old map[ids.Shard][]string, next string) {
	old = map[ids.Shard][]string{}
	from := schema.Table(schema.TableAnchor).Text(after).End()
	seen := v.Scan(from, schema.Table(schema.TableAnchor).End(), limit, func(k schema.Key, data []byte) {
		var pointer schema.Placement
		v.DecodeRow(k, data, &pointer)
		next = k.TextAt(1)
		if pointer.LatestToken < horizon {
			old[pointer.Shard] = append(old[pointer.Shard], next)
		}
	})
	if seen < limit {
		next = ""
	}
	return old, next
}

// DropPointer removes the pointer to a shard that has found the name vacant when it had a certain horizon.
// The pointer stays if a creation that it has sent there could still be run.
func DropPointer(tx *catalog.Tx, name ids.SandboxName, vacantOn ids.Shard, horizon int64) {
	var pointer schema.Placement
	if found := tx.Get(schema.PlacementKey(name), &pointer); !found || pointer.Shard != vacantOn {
		return
	}
	if pointer.LatestToken < min(horizon, tx.State.Horizon) {
		tx.DeleteRow(schema.PlacementKey(name))
	}
}
