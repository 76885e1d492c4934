package names

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// Shard 0 deletes a snapshot together with its names, so that either both go or both stay:
//
//  1. It removes the names, and records the deletion (BeginUnnaming). Until that record ends, the
//     snapshot gets no name, no other deletion is decided, and those names are *pending*: they cannot be set, and a
//     reader counts them as there unless the snapshot's shard says that the snapshot is deleted.
//  2. It sends the deletion to the snapshot's shard, until that gives a final answer.
//  3. If the snapshot is deleted, it ends the record (EndUnnaming).
//  4. Otherwise it takes a new intent (GiveUpUnnaming), has the snapshot prepared with that, and puts the names back
//     (EndUnnaming). The intent stops a duplicate of step 2 that is still on its way (I11).

// ErrUnnaming leaves a request undecided until a deletion of its snapshot has ended.
var ErrUnnaming = errors.New("the snapshot is being deleted together with its names")

// BeginUnnaming takes step 1. It changes nothing if the snapshot has a name that is not
// allowed, or if one of the allowed names has moved to another snapshot, where the data may live on.
func BeginUnnaming(tx *catalog.Tx, id ids.Snapshot, allowed []string, request string) (schema.Unnaming, error) {
	if err := requireNoUnnaming(&tx.View, id); err != nil {
		return schema.Unnaming{}, err
	}
	if slices.ContainsFunc(Pending(&tx.View), func(n schema.Name) bool { return slices.Contains(allowed, n.Name) }) {
		return schema.Unnaming{}, ErrUnnaming
	}
	for _, name := range allowed {
		if _, moving := unshippedMove(tx, name); moving {
			return schema.Unnaming{}, ErrMoving
		}
		if n, err := Get(&tx.View, name); err == nil && n.Snapshot != id {
			return schema.Unnaming{}, fmt.Errorf("%s: %w", name, schema.NameMoved)
		}
	}
	present := List(&tx.View, id, "", "", len(allowed)+1)
	if slices.ContainsFunc(present, func(n schema.Name) bool { return !slices.Contains(allowed, n.Name) }) {
		return schema.Unnaming{}, schema.SnapshotNamed
	}
	requireUnmarked(tx, present...)
	u := schema.Unnaming{Snapshot: id, Serial: tx.NewSerial(), Request: request}
	for _, n := range present {
		keepPrevious(tx, n.Name, id)
		Remove(tx, n)
		tx.Tenants().Charge(tenants.OwnerOfName(n.Name), policy.OneName) // It keeps its room, in case it comes back.
		u.Names = append(u.Names, n.Name)
	}
	tx.DeleteRow(schema.IntentKey(id))
	tx.PutRow(schema.UnnamingKey(id), &u)
	return u, nil
}

func requireNoUnnaming(v *schema.View, id ids.Snapshot) error {
	if v.Has(schema.UnnamingKey(id)) {
		return ErrUnnaming
	}
	return nil
}

// Pending lists the names whose deletions are under way.
func Pending(v *schema.View) (pending []schema.Name) {
	for _, u := range v.Unnamings(math.MaxInt) {
		for _, name := range u.Names {
			pending = append(pending, schema.Name{Name: name, Snapshot: u.Snapshot})
		}
	}
	return pending
}

// ChargedTo lists the deletions under way that have a pending name of an account.
func ChargedTo(v *schema.View, owner tenants.Account) []schema.Unnaming {
	isOwned := func(name string) bool { return tenants.OwnerOfName(name) == owner }
	return slices.DeleteFunc(v.Unnamings(math.MaxInt), func(u schema.Unnaming) bool { return !slices.ContainsFunc(u.Names, isOwned) })
}

// admitName checks the quota for a new name. A refusal has to wait for the pending names, which may be gone already.
func admitName(tx *catalog.Tx, name string) error {
	owner := tenants.OwnerOfName(name)
	err := policy.WithinQuota(&tx.Tx, policy.OneName, owner)
	if errors.Is(err, schema.QuotaExceeded) && len(ChargedTo(&tx.View, owner)) > 0 {
		return errRoomIsPending
	}
	return err
}

var errRoomIsPending = errors.New("the quota of names is full, but a deletion that is under way may make room")

// PendingOn returns the snapshot with which a name is being deleted, or zero.
func PendingOn(v *schema.View, name string) ids.Snapshot {
	for _, n := range Pending(v) {
		if n.Name == name {
			return n.Snapshot
		}
	}
	return ids.Snapshot{}
}

// getSettled reads a name for a decision that may change it. The result is zero if there is no such name.
func getSettled(v *schema.View, name string) (schema.Name, error) {
	n, unknown := Get(v, name)
	if unknown != nil && PendingOn(v, name).Serial != 0 {
		return n, fmt.Errorf("%s: %w", name, ErrUnnaming)
	}
	return n, nil
}

// ClearForUnnaming is Clear for the deletion of step 2.
func ClearForUnnaming(tx *catalog.Tx, id ids.Snapshot, serial uint64) error {
	u, _ := tx.Unnaming(id)
	if u.Serial != serial || u.PutBack != 0 {
		return schema.SnapshotNamed
	}
	return nil
}

// GiveUpUnnaming begins step 4, and returns the intent. It returns 0 if the record has ended.
func GiveUpUnnaming(tx *catalog.Tx, begun schema.Unnaming) (intent uint64) {
	u, _ := tx.Unnaming(begun.Snapshot)
	if u.Serial != begun.Serial {
		return 0
	}
	if u.PutBack == 0 {
		u.PutBack = tx.NewSerial()
		tx.PutRow(schema.UnnamingKey(u.Snapshot), &u)
	}
	return u.PutBack
}

// EndUnnaming ends the record. If the snapshot stays, it gets its names back.
func EndUnnaming(tx *catalog.Tx, begun schema.Unnaming, stays bool) error {
	u, _ := tx.Unnaming(begun.Snapshot)
	if u.Serial != begun.Serial {
		return nil
	}
	for _, name := range u.Names {
		if _, moving := unshippedMove(tx, name); moving && stays {
			return ErrMoving
		}
	}
	tx.DeleteRow(schema.UnnamingKey(u.Snapshot))
	for _, name := range u.Names {
		tx.Tenants().Charge(tenants.OwnerOfName(name), policy.OneName.Negated())
		if _, unknown := Get(&tx.View, name); stays && unknown != nil {
			keepPrevious(tx, name, u.Snapshot) // For its readers it was never gone.
			put(tx, name, u.Snapshot)
		}
	}
	return nil
}
