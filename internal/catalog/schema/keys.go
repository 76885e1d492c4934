package schema

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// The schema. A key is its table's letter and then its fields; numbers are
// big-endian. Layers, links, snapshots, holds and places in queues all take
// their serials from one counter, so most tables grow only at their end.
//
// Rows that live for seconds (holds, queues) have tables of their own, so
// that their churn never makes the engine rewrite the big tables.
const (
	TableState = 'm' // → State

	tableEpoch  = 'O' // an epoch's random value, 0 → the number of its last ownership record
	tableIssued = 'I' // block of serials → one more than the last ID that was issued from it
	TableGap    = '$' // the serial after a gap → its first

	TableLayer    = 'l' // serial → Layer, which may be a link
	TableSnapshot = 's' // serial → Snapshot
	TableHold     = 'H' // holder, serial → Hold

	// The references. A layer is garbage when it has no row in either.
	TableReference = 'r' // layer, the kind of reference, serial of the snapshot or child → Copy, if the snapshot is one
	tableHeld      = 'h' // layer, serial of the hold → its holder, if it has a key

	// A condemned child no longer keeps its parent, but must be deleted before it.
	TableDyingChild = 'c' // layer or link, serial of a child that is condemned and not yet deleted
	// So must the children on other shards of a dropped layer, although their links' holds have ended.
	TableDyingAbroad = 'A' // layer, token of such a hold

	TableNamespace = 'n' // namespace, 0, serial of a snapshot that is not deleted
	tableLabel     = 'b' // hash of a namespace and a label, serial of such a snapshot
	tableExpiry    = 'X' // time of its expiry, serial of such a snapshot
	TableLinkTo    = 'k' // shard and serial of a foreign parent → serial of its pending or live link
	tableDyingTo   = 'K' // shard and serial of a foreign parent, serial of a dying link to it

	TableToken      = 't' // token, and the holder unless it was the first to send it → TokenRecord
	TableOldForward = 'w' // forwarded token below the horizon → shard
	TableTombstone  = 'x' // horizon at which to forget, serial → the rows to forget

	TableSetting    = 'G' // setting, 0 → the latest date of the tokens that have changed it, or an Order
	TableOldSetting = 'J' // the time until which that row stays, setting, 0

	TableProposed  = 'p' // place → QueueEntry
	TableCondemned = 'd' // place → QueueEntry
	TableDyingLink = 'e' // place → QueueEntry
	TableLost      = 'z' // dropped layer or link that may still have children or snapshots
	TableLostNamed = '~' // serial of a dropped snapshot that may still have names

	TableIdleLink = '"' // serial of a link that lingers with no reference → since when

	TableSpared = '%' // serial of a layer or link that a doubt keeps from being condemned → QueueEntry
	TableBarred = '+' // holder, and the serial of a hold or the token of a link, that must not be restored
	TableVoid   = '*' // another shard, the serial after one of its gaps → that gap's first

	TableMissing     = 'M'  // shard and serial of a layer, or of a link's parent → Finding
	TableUnaccounted = 'U'  // serial of an object → Finding
	TableReported    = '\\' // serial of a layer that a reader has reported as damaged, and that the node has yet to read
	TableForeignLoss = 'Q'  // shard and serial of a layer that its own shard has reported as missing

	TableFenced   = 'f' // holder
	TableDraining = 'g' // fenced holder that may still have holds here

	// Package tenants has the tables 'u' and 'v', and sandbox.go has '0' to '4'.

	// Only on shard 0.
	TableHolder  = 'o' // holder → Holder
	TableBoot    = 'i' // host, 0, boot ID → holder
	TableDriving = 'F' // fenced holder that some shard may not yet refuse → its position in TableFenceLog
	TableWatched = 'W' // holder → Watched
	TableAgent   = 'j' // holder that has an agent; only until the migration to format 11
	TableName    = 'N' // name, 0 → Name
	TableNamed   = 'S' // shard and serial of a snapshot, one of its names, 0
	TableIntent  = 'T' // shard and serial of a snapshot → Intent

	TablePrevious = '#' // name, 0 → Previous
	TableRoll     = '&' // tickets and roll calls; see TicketsKey
	TableFenceLog = '=' // position → holder; the table's letter alone → the last position
	TableUncopied = '>' // name, 0 → Uncopied
	TableCommand  = '@' // holder → Command

	// Only on the shards that keep copies of the names.
	TableNameCopy = '<' // name, 0 → Name; the table's letter alone → the highest version that was withdrawn
)

// A Key is built by appending fields to a table.
type Key []byte

// Table returns the prefix of all keys in a table.
func Table(table byte) Key { return append(make(Key, 0, 24), table) }

// These methods append one field each.

func (k Key) Serial(n uint64) Key   { return binary.BigEndian.AppendUint64(k, n) }
func (k Key) Holder(n uint32) Key   { return binary.BigEndian.AppendUint32(k, n) }
func (k Key) Shard(s ids.Shard) Key { return binary.BigEndian.AppendUint16(k, uint16(s)) }
func (k Key) Tag(b byte) Key        { return append(k, b) }
func (k Key) Text(s string) Key     { return append(append(k, s...), 0) }
func (k Key) Token(t ids.Token) Key { return append(k, t[:]...) }

// End returns the first key after all that start with k.
func (k Key) End() Key {
	end := slices.Clone(k)
	for i := len(end) - 1; ; i-- {
		end[i]++
		if end[i] != 0 {
			return end[:i+1]
		}
	}
}

// SerialAt reads a field at an offset, as do the methods after it. Only damage can make a key too
// short. The result is then 0, which identifies nothing.
func (k Key) SerialAt(i int) uint64 {
	if i < 1 || len(k) < i+8 {
		return 0
	}
	return binary.BigEndian.Uint64(k[i:])
}

func (k Key) LastSerial() uint64 { return k.SerialAt(len(k) - 8) }

func (k Key) HolderAt(i int) uint32 {
	if len(k) < i+4 {
		return 0
	}
	return binary.BigEndian.Uint32(k[i:])
}

func (k Key) ShardAt(i int) ids.Shard {
	if len(k) < i+2 {
		return 0
	}
	return ids.Shard(binary.BigEndian.Uint16(k[i:]))
}

func (k Key) TextAt(i int) string { return string(k[i:max(i, len(k)-1)]) }

func (k Key) TokenAt(i int) (t ids.Token) {
	copy(t[:], k[i:])
	return t
}

func LayerKey(serial uint64) Key    { return Table(TableLayer).Serial(serial) }
func SnapshotKey(serial uint64) Key { return Table(TableSnapshot).Serial(serial) }
func TokenKey(t ids.Token) Key      { return Table(TableToken).Token(t) }
func HoldKey(h ids.Hold) Key        { return Table(TableHold).Holder(h.Holder).Serial(h.Serial) }

func EpochKey(epoch string) Key        { return Table(tableEpoch).Text(epoch) }
func IssuedKey(block uint64) Key       { return Table(tableIssued).Serial(block) }
func UnaccountedKey(serial uint64) Key { return Table(TableUnaccounted).Serial(serial) }
func MissingKey(id ids.Layer) Key      { return Table(TableMissing).Shard(id.Shard).Serial(id.Serial) }
func DyingToKey(id ids.Layer) Key      { return Table(tableDyingTo).Shard(id.Shard).Serial(id.Serial) }

func ForeignLossKey(id ids.Layer) Key {
	return Table(TableForeignLoss).Shard(id.Shard).Serial(id.Serial)
}

func NamespaceKey(namespace string, snapshot uint64) Key {
	return Table(TableNamespace).Text(namespace).Serial(snapshot)
}

func ExpiryKey(at int64, snapshot uint64) Key {
	return Table(tableExpiry).Serial(uint64(at)).Serial(snapshot)
}

func LinkToKey(parent ids.Layer) Key {
	return Table(TableLinkTo).Shard(parent.Shard).Serial(parent.Serial)
}

// LabelKey has a hash, because a label may be a kilobyte long.
func LabelKey(namespace string, l Label) Key {
	sum := sha256.Sum256(Key(nil).Text(namespace).Text(l.Name).Text(l.Value))
	return append(Table(tableLabel), sum[:8]...)
}

func WatchedKey(holder uint32) Key { return Table(TableWatched).Holder(holder) }
func NameKey(name string) Key      { return Table(TableName).Text(name) }
func NamedKey(s ids.Snapshot) Key  { return Table(TableNamed).Shard(s.Shard).Serial(s.Serial) }
func IntentKey(s ids.Snapshot) Key { return Table(TableIntent).Shard(s.Shard).Serial(s.Serial) }
