// Package sandbox has the rules for sandboxes. Like package catalog, it does no I/O and reads no clock.
//
// A sandbox is one row. Its generation says who may write it, and its sequence says what was last written. Every
// change names the values that it expects, so a request that comes late is refused instead of undoing a later one.
// All checkpoints of a sandbox are on its shard. journal/sandboxes.md has the reasons, and lab/model checks the rules.
package sandbox

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Access returns a refusal unless a caller may use the sandboxes of a namespace. Nil allows all.
type Access func(namespace string) error

func (a Access) check(namespace string) error {
	if a == nil {
		return nil
	}
	return a(namespace)
}

// Get reads a sandbox that is live or in the trash.
func Get(v *schema.View, id ids.Sandbox, access Access) (schema.Sandbox, error) {
	box, found := v.Sandbox(id.Serial)
	if !found || box.Stage == schema.SandboxPurging {
		return schema.Sandbox{}, schema.UnknownSandbox
	}
	if err := access.check(box.Name.Namespace); err != nil {
		return schema.Sandbox{}, err
	}
	return box, nil
}

// Live reads a sandbox that is not deleted.
func Live(v *schema.View, id ids.Sandbox, access Access) (schema.Sandbox, error) {
	box, err := Get(v, id, access)
	if box.Stage != schema.SandboxLive {
		return schema.Sandbox{}, schema.UnknownSandbox
	}
	return box, err
}

// named reads the live sandbox of this shard that has a name.
func named(v *schema.View, name ids.SandboxName) (schema.Sandbox, bool) {
	prefix := schema.SandboxesKey(name.Namespace, false).Text(name.Own)
	for _, k := range v.Keys(prefix, prefix.End(), 1) {
		return v.Sandbox(k.LastSerial())
	}
	return schema.Sandbox{}, false
}

// HasWriter reports whether a holder that is not fenced has the sandbox open.
func HasWriter(v *schema.View, box schema.Sandbox) bool {
	writer, none := ids.ParseHolder(box.Writer)
	return none == nil && !v.Has(schema.Table(schema.TableFenced).Holder(writer.Number))
}

// A Cursor is a place in a listing of sandboxes. The zero value is its start.
type Cursor struct {
	Own    string
	Serial uint64
}

// List reads a page of a namespace's live or trashed sandboxes, by name. The next cursor is zero at the end.
func List(v *schema.View, namespace string, trashed bool, after Cursor, limit int) (page []schema.Sandbox, next Cursor) {
	wanted := schema.SandboxLive
	if trashed {
		wanted = schema.SandboxTrashed
	}
	prefix := schema.SandboxesKey(namespace, trashed)
	end := prefix.End()
	keys := v.Keys(prefix.Text(after.Own).Serial(after.Serial+1), end, limit)
	for _, k := range keys {
		if box, found := v.Sandbox(k.LastSerial()); found && box.Stage == wanted {
			page = append(page, box)
		}
	}
	if len(keys) == limit {
		last := keys[limit-1]
		next = Cursor{Own: last[:len(last)-8].TextAt(len(prefix)), Serial: last.LastSerial()}
	}
	return page, next
}

// Checkpoints reads a page of a sandbox's checkpoints after a sequence, oldest first. The next sequence is 0 at the end.
func Checkpoints(v *schema.View, id ids.Sandbox, after uint64, limit int) (page []schema.Snapshot, next uint64) {
	from := schema.CheckpointKey(schema.Checkpoint{Sandbox: id.Serial, Sequence: after}).End()
	keys := v.Keys(from, schema.CheckpointsKey(id.Serial).End(), limit)
	labelBytes := 0
	for i, k := range keys {
		if s, gone := CheckpointAt(v, id, k.LastSerial()); gone == nil {
			page = append(page, s)
			for _, l := range s.Labels {
				labelBytes += len(l.Name) + len(l.Value)
			}
		}
		if i+1 == limit || labelBytes > schema.MaxPageBytes {
			return page, k.LastSerial()
		}
	}
	return page, 0
}

// CheckpointAt returns the checkpoint of a sandbox that has a sequence.
func CheckpointAt(v *schema.View, id ids.Sandbox, sequence uint64) (schema.Snapshot, error) {
	var snapshot schema.Pointer
	listed := v.Get(schema.CheckpointKey(schema.Checkpoint{Sandbox: id.Serial, Sequence: sequence}), &snapshot)
	if !listed {
		return schema.Snapshot{}, fmt.Errorf("the sandbox has no checkpoint %d: %w", sequence, schema.UnknownSnapshot)
	}
	return v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: snapshot.To})
}

// update changes a stored sandbox, and keeps its indexes right.
func update(tx *catalog.Tx, box *schema.Sandbox, change func()) {
	before := *box
	change()
	staysLive := before.Stage == schema.SandboxLive && box.Stage == schema.SandboxLive
	if !staysLive || box.Expires != before.Expires || box.Lost != before.Lost {
		unindex(tx, &before)
		index(tx, box)
	}
	tx.PutRow(schema.SandboxKey(box.ID.Serial), box)
}

func index(tx *catalog.Tx, box *schema.Sandbox) {
	for _, k := range box.IndexKeys() {
		tx.PutKey(k)
	}
}

func unindex(tx *catalog.Tx, box *schema.Sandbox) {
	for _, k := range box.IndexKeys() {
		tx.DeleteRow(k)
	}
}

// depose frees the writer's place under a new generation, so that every request which names an earlier one is refused.
func depose(tx *catalog.Tx, box *schema.Sandbox) {
	box.Generation = tx.NewSerial()
	box.Writer = ""
}

// A Change is what the requests have in common that change a sandbox without being its writer.
type Change struct {
	catalog.Request
	Sandbox ids.Sandbox
	Access  Access
}

// Expected is the state of a sandbox on which a caller has based its request.
type Expected struct {
	Generation, Sequence uint64
}

func (e Expected) check(box schema.Sandbox) error {
	if e.Generation != box.Generation {
		return taken(box)
	}
	return checkSequence(box, e.Sequence)
}

func taken(box schema.Sandbox) error {
	return fmt.Errorf("%v is at generation %d: %w", box.Name, box.Generation, schema.SandboxTaken)
}

func checkSequence(box schema.Sandbox, expected uint64) error {
	if expected != box.Sequence {
		return fmt.Errorf("%v is at sequence %d, and not %d: %w", box.Name, box.Sequence, expected, schema.SandboxMoved)
	}
	return nil
}

// decideOnce decides a request that has no holder, once for each token (I8). It returns the sandbox as it is now.
func decideOnce(tx *catalog.Tx, req catalog.Request, decide func() (ids.Sandbox, error)) (schema.Sandbox, error) {
	rec, err := tx.DecideOnce(req, func() (schema.TokenRecord, error) {
		id, err := decide()
		return schema.TokenRecord{Outcome: schema.OutcomeSandbox, Serial: id.Serial}, err
	})
	if err != nil {
		return schema.Sandbox{}, err
	}
	if rec.Outcome != schema.OutcomeSandbox {
		return schema.Sandbox{}, schema.TokenMismatch
	}
	box, found := tx.Sandbox(rec.Serial)
	if !found {
		box.Stage = schema.SandboxPurging
	}
	return box, nil
}
