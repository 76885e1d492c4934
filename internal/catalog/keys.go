package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// The schema. A key is its table's letter and then its fields; numbers are
// big-endian. Layers, links, snapshots, holds and places in queues all take
// their serials from one counter, so most tables grow only at their end.
//
// Rows that live for seconds (holds, queues) have tables of their own, so
// that their churn never makes the engine rewrite the big tables.
const (
	tableState = 'm' // → State
	tableEra   = 'E' // number of a forced start that has unsettled the shard

	tableEpoch  = 'O' // an epoch's random value, 0 → the number of its last ownership record
	tableIssued = 'I' // block of serials → one more than the last ID that was issued from it

	tableLayer    = 'l' // serial → Layer, which may be a link
	tableSnapshot = 's' // serial → Snapshot
	tableHold     = 'H' // holder, serial → Hold

	// The references. A layer is garbage when it has no row in either.
	tableKeeper = 'r' // layer, byHead or byChild, serial of the snapshot or child
	tableHeld   = 'h' // layer, serial of the hold → its holder, if it has a key

	// A condemned child no longer keeps its parent, but must be deleted before it.
	tableDyingChild = 'c' // layer or link, serial of a child that is condemned and not yet deleted

	tableNamespace = 'n' // namespace, 0, serial of a snapshot that is not deleted
	tableLabel     = 'b' // hash of a namespace and a label, serial of such a snapshot
	tableExpiry    = 'X' // time of its expiry, serial of such a snapshot
	tableLinkTo    = 'k' // shard and serial of a foreign parent → serial of its pending or live link
	tableDyingTo   = 'K' // shard and serial of a foreign parent, serial of a dying link to it

	tableToken      = 't' // token → record
	tableOldForward = 'w' // forwarded token below the horizon → shard
	tableTombstone  = 'x' // horizon at which to forget, serial → the rows to forget

	tableProposed  = 'p' // place → queued
	tableCondemned = 'd' // place → queued
	tableDyingLink = 'e' // place → queued
	tableLost      = 'z' // layer or link that settling has dropped, and that may still have children or snapshots

	tableMissing     = 'M' // shard and serial of a layer, or of a link's parent → finding
	tableUnaccounted = 'U' // serial of an object → finding

	tableFenced   = 'f' // holder
	tableDraining = 'g' // fenced holder that may still have holds here

	// Package tenants has the tables 'u' and 'v'.

	// Only on shard 0.
	tableHolder  = 'o' // holder → Holder
	tableBoot    = 'i' // host, 0, boot ID → holder
	tableDriving = 'F' // fenced holder that some shard may not yet refuse
	tableWatched = 'W' // holder → Watched
	tableName    = 'N' // name, 0 → Name
	tableNamed   = 'S' // shard and serial of a snapshot, one of its names, 0
	tableTicket  = 'T' // shard and serial of a snapshot → ticket
)

const (
	byHead  = 0
	byChild = 1
)

// Reread has the tables whose rows are often read twice.
var Reread = []byte{tableLayer, tableSnapshot, tableLinkTo, tableName, tenants.TableBalances, tenants.TableRecords}

// ReadAhead has the tables whose rows are read just before a decision and in it,
// and are seldom read soon after they are written.
var ReadAhead = []byte{tableToken, tableHold}

// A key is built by appending fields to a table.
type key []byte

func in(table byte) key { return append(make(key, 0, 24), table) }

func (k key) serial(n uint64) key   { return binary.BigEndian.AppendUint64(k, n) }
func (k key) holder(n uint32) key   { return binary.BigEndian.AppendUint32(k, n) }
func (k key) shard(s ids.Shard) key { return binary.BigEndian.AppendUint16(k, uint16(s)) }
func (k key) tag(b byte) key        { return append(k, b) }
func (k key) text(s string) key     { return append(append(k, s...), 0) }
func (k key) token(t ids.Token) key { return append(k, t[:]...) }

// end returns the first key after all that start with k.
func (k key) end() key {
	end := slices.Clone(k)
	for i := len(end) - 1; ; i-- {
		if end[i]++; end[i] != 0 {
			return end[:i+1]
		}
	}
}

// serialAt and those after it read fields back. A key that is too
// short, as only damage can make it, gives 0, which names nothing.
func (k key) serialAt(i int) uint64 {
	if i < 1 || len(k) < i+8 {
		return 0
	}
	return binary.BigEndian.Uint64(k[i:])
}

func (k key) lastSerial() uint64 { return k.serialAt(len(k) - 8) }

func (k key) holderAt(i int) uint32 {
	if len(k) < i+4 {
		return 0
	}
	return binary.BigEndian.Uint32(k[i:])
}

func (k key) shardAt(i int) ids.Shard { return ids.Shard(k.holderAt(i) >> 16) }

func (k key) textAt(i int) string { return string(k[i:max(i, len(k)-1)]) }

func (k key) tokenAt(i int) (t ids.Token) {
	copy(t[:], k[i:])
	return t
}

func layerKey(serial uint64) key    { return in(tableLayer).serial(serial) }
func snapshotKey(serial uint64) key { return in(tableSnapshot).serial(serial) }
func tokenKey(t ids.Token) key      { return in(tableToken).token(t) }
func holdKey(h ids.Hold) key        { return in(tableHold).holder(h.Holder).serial(h.Serial) }

func headKey(layer, snapshot uint64) key {
	return in(tableKeeper).serial(layer).tag(byHead).serial(snapshot)
}

func childKey(layer, child uint64) key {
	return in(tableKeeper).serial(layer).tag(byChild).serial(child)
}

func dyingChildKey(layer, child uint64) key { return in(tableDyingChild).serial(layer).serial(child) }

func epochKey(epoch string) key        { return in(tableEpoch).text(epoch) }
func issuedKey(block uint64) key       { return in(tableIssued).serial(block) }
func unaccountedKey(serial uint64) key { return in(tableUnaccounted).serial(serial) }
func missingKey(id ids.Layer) key      { return in(tableMissing).shard(id.Shard).serial(id.Serial) }
func dyingToKey(id ids.Layer) key      { return in(tableDyingTo).shard(id.Shard).serial(id.Serial) }

func heldKey(layer, hold uint64) key { return in(tableHeld).serial(layer).serial(hold) }

func namespaceKey(namespace string, snapshot uint64) key {
	return in(tableNamespace).text(namespace).serial(snapshot)
}

func expiryKey(at int64, snapshot uint64) key {
	return in(tableExpiry).serial(uint64(at)).serial(snapshot)
}

func linkToKey(parent ids.Layer) key {
	return in(tableLinkTo).shard(parent.Shard).serial(parent.Serial)
}

// labelKey has a hash, because a label may be a kilobyte long.
func labelKey(namespace string, l Label) key {
	sum := sha256.Sum256(key(nil).text(namespace).text(l.Name).text(l.Value))
	return append(in(tableLabel), sum[:8]...)
}

func watchedKey(holder uint32) key { return in(tableWatched).holder(holder) }
func nameKey(name string) key      { return in(tableName).text(name) }
func namedKey(s ids.Snapshot) key  { return in(tableNamed).shard(s.Shard).serial(s.Serial) }
func ticketKey(s ids.Snapshot) key { return in(tableTicket).shard(s.Shard).serial(s.Serial) }
