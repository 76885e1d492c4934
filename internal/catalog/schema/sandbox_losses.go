package schema

// lostSandboxesKey returns the prefix under which the live sandboxes that are Lost are listed.
func lostSandboxesKey() Key { return Table(TableSandboxName).Tag(3) }

// LostSandboxes reads up to limit of the live sandboxes that are Lost.
func (v *View) LostSandboxes(limit int) (lost []Sandbox) {
	for _, k := range v.Keys(lostSandboxesKey(), lostSandboxesKey().End(), limit) {
		if box, _ := v.Sandbox(k.LastSerial()); box.Lost {
			lost = append(lost, box)
		}
	}
	return lost
}

// MarkSandboxLost records that a sandbox's head or base has been given up. Its next checkpoint ends that.
func (tx *Tx) MarkSandboxLost(serial uint64) {
	box, found := tx.Sandbox(serial)
	if !found {
		return
	}
	box.Lost = true
	tx.PutRow(SandboxKey(serial), &box)
	for _, k := range box.IndexKeys() {
		tx.PutKey(k)
	}
}

// MayNeedRollback reports whether a sandbox's last checkpoint is gone, or has a layer that is known to be missing or damaged.
func (v *View) MayNeedRollback(box Sandbox) bool {
	head, gone := v.BriefSnapshot(box.Head)
	if gone != nil {
		return true
	}
	if v.Count(Table(TableMissing), 1) == 0 {
		return false
	}
	_, missing := v.findIn(head.Head, true)
	return missing
}

// HasLostBase reports whether a sandbox's base has been given up. Nothing else ends its reference and leaves the base in its row.
func (v *View) HasLostBase(box Sandbox) bool {
	return box.Base.Row != 0 && !v.HasReference(box.Reference())
}
