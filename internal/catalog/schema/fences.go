package schema

// Shard 0 numbers its fences in a log, which it sends to the other shards (I9). The log has only the
// fences that some shard may lack. A shard that joins later copies TableFenced instead.

// A LoggedFence is an entry of the log.
type LoggedFence struct {
	Position uint64
	Holder   uint32
}

func fenceKey(position uint64) Key { return Table(TableFenceLog).Serial(position) }

// LogFence appends a fence to the log.
func (tx *Tx) LogFence(holder uint32) {
	position := tx.LastFence() + 1
	tx.PutRow(Table(TableFenceLog), &Pointer{position})
	tx.PutRow(fenceKey(position), &Pointer{uint64(holder)})
	tx.PutRow(Table(TableDriving).Holder(holder), &Pointer{position})
}

// LastFence returns the position of the latest fence, even if that has left the log.
func (v *View) LastFence() uint64 {
	var last Pointer
	v.Get(Table(TableFenceLog), &last)
	return last.To
}

// FencePosition returns the position of a holder's fence, or 0 if that is not in the log.
func (v *View) FencePosition(holder uint32) uint64 {
	var position Pointer
	v.Get(Table(TableDriving).Holder(holder), &position)
	return position.To
}

// LoggedFences lists the entries after one position, and up to another.
func (v *View) LoggedFences(after, upTo uint64, limit int) (fences []LoggedFence) {
	v.Scan(fenceKey(after+1), fenceKey(upTo+1), limit, func(k Key, data []byte) {
		var holder Pointer
		v.DecodeRow(k, data, &holder)
		fences = append(fences, LoggedFence{k.LastSerial(), uint32(holder.To)})
	})
	return fences
}

// TrimFences drops at most limit entries, up to a position that every shard has reached.
func (tx *Tx) TrimFences(upTo uint64, limit int) {
	for _, f := range tx.LoggedFences(0, upTo, limit) {
		tx.DeleteRow(fenceKey(f.Position))
		tx.DeleteRow(Table(TableDriving).Holder(f.Holder))
	}
}
