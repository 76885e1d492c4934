package mend

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// mendSandboxes leaves each sandbox with its latest writer, and with a name that leads to it.
func (m *mender) mendSandboxes() {
	for _, tx := range m.shards {
		if anchors := sandbox.Anchors(&tx.View); anchors.Count > 0 {
			sandbox.LearnAnchors(m.shards[0], int(anchors.Count))
		}
	}
	for _, tx := range m.shards {
		m.withNewest(tx, func(newest *schema.View) { m.mendSandboxesOf(tx, newest) })
	}
}

func (m *mender) mendSandboxesOf(tx *catalog.Tx, newest *schema.View) {
	later := sequel{secret: secretOf(&tx.View), mayLackOpens: m.Shards[tx.Shard].FromDisk}
	for _, rows := range m.Shards[tx.Shard].Ends {
		later.add(schema.NewView(tx.Shard, rows))
	}
	later.add(newest)
	for k := range keysUnder(&tx.View, schema.Table(schema.TableSandbox)) {
		box, _ := tx.Sandbox(k.LastSerial())
		if box.Stage == schema.SandboxPurging {
			continue
		}
		m.keepWriter(tx, &box, later.lastTenure(box))
		m.anchor(tx, &box)
		tx.PutRow(k, &box)
	}
	for _, end := range later.ends {
		tx.Fail(end.Err())
	}
}

// A sequel is what has followed a shard's rows, in their own cluster and in those that salvages have begun since.
type sequel struct {
	secret       string // of the shard's rows
	ends         []end
	mayLackOpens bool
}

// An end has the last rows of one cluster.
type end struct {
	*schema.View
	secret string
}

func (s *sequel) add(rows *schema.View) { s.ends = append(s.ends, end{rows, secretOf(rows)}) }

// A tenure is the latest row that says who writes a sandbox.
type tenure struct {
	schema.Sandbox
	secret       string // of the row's cluster
	afterSalvage bool   // its generation is from a later cluster than the shard's rows
}

// lastTenure passes over a later cluster that lacks the sandbox, since that may have begun before it was created or undeleted.
func (s *sequel) lastTenure(box schema.Sandbox) tenure {
	last := tenure{Sandbox: box, secret: s.secret}
	for _, end := range s.ends {
		row, found := end.Sandbox(box.ID.Serial)
		isNewer := row.Generation > last.Generation
		switch {
		case end.secret == s.secret && !s.mayLackOpens:
			last.Sandbox = row
		case !found, row.Stage != schema.SandboxLive, row.Generation < last.Generation:
		case s.mayLackOpens && isNewer && row.Writer == "":
		default:
			last = tenure{row, end.secret, last.afterSalvage || isNewer}
		}
	}
	return last
}

// keepWriter gives a sandbox its latest generation and writer. The VM that runs now keeps
// its place, and none that another has deposed gets it back.
func (m *mender) keepWriter(tx *catalog.Tx, box *schema.Sandbox, last tenure) {
	writer, none := ids.ParseHolder(last.Writer)
	if none != nil || box.Stage != schema.SandboxLive {
		box.Generation = tx.NewSerial()
		box.Writer = ""
		return
	}
	tag, _ := writer.Verify([]byte(last.secret))
	box.Generation = last.Generation
	box.Writer = ids.SignTaggedHolder([]byte(m.Secret), writer.Home, writer.Number, tag).String()
	// Two clusters can give one sequence to different checkpoints, so the sequence alone might not refuse this writer.
	if last.afterSalvage && last.Head != box.Head {
		box.Generation = tx.NewSerial()
		m.report("sandbox %q has a head that its writer lacks; save that volume with --save-as, and take the sandbox over", box.Name)
	}
}

// anchor makes a sandbox's name lead to its shard. If shards from different times each have a sandbox of that name, one is renamed.
func (m *mender) anchor(tx *catalog.Tx, box *schema.Sandbox) {
	const longestStem = 200
	old := *box
	for !m.claimName(tx, box.Name) && tx.Err() == nil {
		box.Name.Own = fmt.Sprintf("%.*s.salvaged-%x", longestStem, old.Name.Own, tx.NewSerial())
	}
	if box.Name == old.Name {
		return
	}
	for _, k := range old.IndexKeys() {
		tx.DeleteRow(k)
	}
	for _, k := range box.IndexKeys() {
		tx.PutKey(k)
	}
	m.report("sandbox %v is renamed to %q: another sandbox has the name %q", box.ID, box.Name, old.Name)
}

// claimName points a name at a shard, unless it leads to a sandbox elsewhere.
func (m *mender) claimName(tx *catalog.Tx, name ids.SandboxName) bool {
	anchor, exists := m.shard(name.Anchor(int(sandbox.Anchors(&m.shards[0].View).Count)))
	if !exists {
		tx.FailDamaged(schema.Table(schema.TableAnchor))
		return false
	}
	if anchor == tx {
		tx.DeleteRow(schema.PlacementKey(name))
		return true
	}
	if !sandbox.IsVacant(&anchor.View, name) {
		return false
	}
	pointer := schema.Placement{Shard: tx.Shard}
	anchor.Get(schema.PlacementKey(name), &pointer)
	if rival, exists := m.shard(pointer.Shard); exists && rival != tx {
		if !sandbox.IsVacant(&rival.View, name) {
			return false
		}
	}
	pointer.Shard = tx.Shard
	anchor.PutRow(schema.PlacementKey(name), &pointer)
	return true
}
