package tenants

// RowWeight is about how many bytes of memory a layer, a snapshot, a sandbox or a name takes, with its indexes.
const RowWeight = 300

// Weight estimates how many bytes of memory an account's rows take on this shard.
func (v View) Weight(a Account) int64 {
	b := v.balance(a)
	return b.bulk + RowWeight*(b.used[Snapshots]+b.used[Names]+b.used[Uploads])
}
