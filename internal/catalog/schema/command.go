package schema

// CommandKey returns the key of a row on shard 0, which says that one of a holder's commands was running when last heard of.
func CommandKey(holder uint32) Key { return Table(TableCommand).Holder(holder) }
