package tenants

import (
	"encoding/binary"
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// The catalog lends this package two of its tables.
const (
	// TableBalances has a balance for each account.
	TableBalances = 'u'
	// TableRecords has everything else, under the second letters below.
	TableRecords = 'v'
)

const (
	partLingering = 'l' // horizon at which it ends, serial, credential (if any) → lingering
	partTrial     = 'f' // account → Trial

	// Only on shard 0.
	partTotal    = 't' // account → total
	partShare    = 's' // shard, account → share
	partRule     = 'r' // account → api.RetentionRule
	partHasTrial = 'p' // account → hasTrial
	partTrash    = 'k' // account → leastTrash
	partChange   = 'c' // serial → the account whose policy was last changed then
	partReporter = 'q' // shard → lastReport
)

// A Reader reads a shard's rows. After a failure every row looks absent, and the
// caller of this package must throw away whatever it returned.
type Reader interface {
	// Get returns a value that is valid until the next call.
	Get(key []byte) (value []byte, found bool)
	// Buffers returns room for the key and the value of the next calls, which saves allocating them. Both may be nil.
	Buffers() (key, value []byte)
	// Scan visits up to limit rows in [from, to). The slices are valid only during the visit.
	Scan(from, to []byte, limit int, visit func(key, value []byte))
	// Damaged reports a row that cannot be decoded, which counts as a failure.
	Damaged(key []byte)
}

// A Writer is a decision's access to the rows.
type Writer interface {
	Reader
	Put(key, value []byte)
	Delete(key []byte)
	// NewSerial returns a number that is higher than any that it has returned before.
	NewSerial() uint64
}

// A View reads usage and quotas.
type View struct {
	Rows Reader
}

// Env is what a decision knows besides the rows.
type Env struct {
	Shard     ids.Shard
	Shards    int
	ColdStart uint64 // it is new whenever the shard may have lost commits
	Horizon   int64  // the catalog's time, which one wrong clock cannot move
	Lag       int64  // how far the horizon seems to have fallen behind

	// Changed lasts for an epoch.
	Changed *Changed
	// Denied is shard 0's refusal to reserve room for this request, if it has refused.
	Denied *Exceeded
}

// A Tx is this package's part of one decision.
type Tx struct {
	View
	Env
	writes Writer
}

// NewTx is cheap enough to call for each use.
func NewTx(rows Writer, env Env) Tx { return Tx{View: View{rows}, Env: env, writes: rows} }

func (v View) balanceKey(a Account) []byte {
	key, _ := v.Rows.Buffers()
	return append(append(key, TableBalances), a...)
}

func part(letter byte) []byte { return append(make([]byte, 0, 32), TableRecords, letter) }

func totalKey(a Account) []byte { return append(part(partTotal), a...) }
func ruleKey(a Account) []byte  { return append(part(partRule), a...) }

func shardKey(letter byte, shard ids.Shard) []byte {
	return binary.BigEndian.AppendUint16(part(letter), uint16(shard))
}

func shareKey(shard ids.Shard, a Account) []byte { return append(shardKey(partShare, shard), a...) }

func serialKey(letter byte, n uint64) []byte { return binary.BigEndian.AppendUint64(part(letter), n) }

// endOf returns a key after all that consist of a prefix and some text. No text has this byte.
func endOf(prefix []byte) []byte { return append(slices.Clone(prefix), 0xff) }

// scanAccounts visits the rows under a prefix whose accounts come after one.
func (v View) scanAccounts(prefix []byte, after Account, limit int, visit func(a Account, key, value []byte)) {
	from := append(append(slices.Clone(prefix), after...), 0)
	v.Rows.Scan(from, endOf(prefix), limit, func(key, value []byte) {
		visit(Account(key[len(prefix):]), key, value)
	})
}

// A row lists its fields once, for both encoding and decoding.
type row interface {
	fields(*codec)
}

// A codec appends fields to data or, when reading, takes them from it.
type codec struct {
	data             []byte
	reading, damaged bool
}

func (c *codec) signed(v *int64) {
	if !c.reading {
		c.data = binary.AppendVarint(c.data, *v)
		return
	}
	n, size := binary.Varint(c.data)
	if size <= 0 {
		c.damaged = true
		return
	}
	*v = n
	c.data = c.data[size:]
}

func (c *codec) unsigned(v *uint64) {
	n := int64(*v)
	c.signed(&n)
	*v = uint64(n)
}

func (c *codec) amounts(a *Amounts) {
	data := c.data
	for r := range a {
		switch {
		case !c.reading:
			data = binary.AppendVarint(data, a[r])
		case len(data) > 0 && data[0] == 0: // as most are
			a[r] = 0
			data = data[1:]
		default:
			c.data = data
			c.signed(&a[r])
			data = c.data
		}
	}
	c.data = data
}

func (c *codec) limits(l *limits) {
	const unset = NoLimit - 1
	for r := range l {
		n := int64(unset)
		if l[r].set {
			n = l[r].most
		}
		c.signed(&n)
		if n != unset {
			l[r] = limit{set: true, most: n}
		}
	}
}

// rest codes the last field of a row, which needs no length.
func (c *codec) rest(v *string) {
	if c.reading {
		*v = string(c.data)
		c.data = nil
	} else {
		c.data = append(c.data, *v...)
	}
}

// hasMore reports whether a row that is being read has further fields.
func (c *codec) hasMore() bool { return c.reading && len(c.data) > 0 }

func (c *codec) intact() bool { return !c.damaged && len(c.data) == 0 }

func (v View) decode(key, value []byte, r row) {
	c := codec{data: value, reading: true}
	r.fields(&c)
	if !c.intact() {
		v.Rows.Damaged(key)
	}
}

// get leaves r as it is if there is no such row.
func (v View) get(key []byte, r row) {
	if value, found := v.Rows.Get(key); found {
		v.decode(key, value, r)
	}
}

// store writes a row if it has changed. A row of zeros is the same as none, so it is deleted.
func store[Row comparable, P interface {
	*Row
	row
}](tx Tx, key []byte, before, after Row) {
	var zero Row
	switch after {
	case before:
	case zero:
		tx.writes.Delete(key)
	default:
		c := codec{data: make([]byte, 0, 48)}
		P(&after).fields(&c)
		tx.writes.Put(key, c.data)
	}
}
