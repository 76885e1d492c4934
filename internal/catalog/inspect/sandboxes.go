package inspect

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// checkSandboxRow says what is wrong with a sandbox, or with an entry of one of its indexes.
func checkSandboxRow(v *schema.View, k schema.Key, data []byte) string {
	if k[0] == schema.TableCheckpoint {
		return checkCheckpoint(v, k, data)
	}
	box, intact := intactSandbox(v, k.LastSerial())
	switch {
	case !intact:
		return fmt.Sprintf("the sandbox %v is gone or damaged", box.ID)
	case k[0] == schema.TableSandbox:
		return checkSandbox(v, box)
	case !slices.ContainsFunc(box.IndexKeys(), func(own schema.Key) bool { return bytes.Equal(k, own) }):
		return fmt.Sprintf("the sandbox %v is listed under a name or a time that it does not have", box.Name)
	}
	return ""
}

// intactSandbox reads a sandbox, and does not fail the view if the row is damaged.
func intactSandbox(v *schema.View, serial uint64) (schema.Sandbox, bool) {
	box := schema.Sandbox{ID: ids.Sandbox{Shard: v.Shard, Serial: serial}}
	data, found := v.GetBytes(schema.SandboxKey(serial))
	intact := found && schema.Decode(data, &box)
	return box, intact
}

func checkSandbox(v *schema.View, box schema.Sandbox) string {
	switch {
	case slices.ContainsFunc(box.IndexKeys(), func(k schema.Key) bool { return !v.Has(k) }):
		return fmt.Sprintf("the sandbox %v is not listed under its name, or under the time at which it goes", box.Name)
	case v.Count(schema.SandboxesKey(box.Name.Namespace, false).Text(box.Name.Own), 2) > 1:
		return fmt.Sprintf("two sandboxes have the name %v", box.Name)
	case box.Stage == schema.SandboxPurging || box.Head.Serial == 0:
		return ""
	case box.Stage == schema.SandboxTrashed && box.Lost: // Its loss was accepted, and it has been deleted. If it is undeleted, status names it.
		return ""
	case box.Sequence == 0:
		if base, _ := v.LayerOrLink(box.Base.Row); base.State != schema.Sealed || !v.HasReference(box.Reference()) {
			return fmt.Sprintf("the sandbox %v has lost its base; delete it", box.Name)
		}
		return ""
	}
	head, gone := v.Snapshot(box.Head)
	if gone != nil || head.Checkpoint != (schema.Checkpoint{Sandbox: box.ID.Serial, Sequence: box.Sequence}) {
		return fmt.Sprintf("the sandbox %v has lost its head; roll it back, or delete it", box.Name)
	}
	return ""
}

func checkCheckpoint(v *schema.View, k schema.Key, data []byte) string {
	place := schema.Checkpoint{Sandbox: k.SerialAt(1), Sequence: k.LastSerial()}
	box, intact := intactSandbox(v, place.Sandbox)
	if !intact || place.Sequence > box.Sequence {
		return fmt.Sprintf("the sandbox %v is gone, or is behind its checkpoint %d", box.ID, place.Sequence)
	}
	var listed schema.Pointer
	schema.Decode(data, &listed)
	if s, gone := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: listed.To}); gone != nil || s.Checkpoint != place {
		return fmt.Sprintf("the sandbox %v lists its checkpoint %d, which is gone", box.Name, place.Sequence)
	}
	return ""
}

// isKeptBase reports whether a reference is that of a sandbox which needs it.
func isKeptBase(v *schema.View, reference schema.Key) bool {
	kind := schema.Table(schema.TableReference).Serial(reference.SerialAt(1)).Tag(byte(schema.BySandbox))
	if !bytes.HasPrefix(reference, kind) {
		return false
	}
	box, intact := intactSandbox(v, reference.LastSerial())
	return intact && bytes.Equal(reference, box.Reference().Key())
}

func isUnlistedCheckpoint(v *schema.View, s schema.Snapshot) bool {
	hasSandbox := s.Checkpoint.Sandbox != 0 && v.Has(schema.SandboxKey(s.Checkpoint.Sandbox))
	return hasSandbox && !v.Has(schema.CheckpointKey(s.Checkpoint))
}
