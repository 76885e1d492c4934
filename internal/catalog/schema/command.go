package schema

// A Command is shard 0's row of a holder of the command line. Without Last, it says that a command was running when last heard of.
type Command struct {
	// Last says that the holder's last command has ended.
	Last bool
}

func (r *Command) fields(c *codec) { c.flags(&r.Last) }

// CommandKey returns the key of a holder's Command.
func CommandKey(holder uint32) Key { return Table(TableCommand).Holder(holder) }
