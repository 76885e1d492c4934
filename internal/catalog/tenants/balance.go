package tenants

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// A policy is what an operator or a tenant has set for an account.
type policy struct {
	own limits
	// rule is the version of the namespace's retention rule, or 0 if it has none.
	rule uint64
}

func (p *policy) fields(c *codec) {
	c.limits(&p.own)
	c.unsigned(&p.rule)
}

// A balance is one shard's row for an account.
type balance struct {
	used Amounts
	// counted is the usage that shard 0 is known to count for this shard. It is never more than
	// shard 0 has set aside.
	counted Amounts
	// full has a bit for each resource whose total was at its limit when shard 0 last answered.
	full   uint64
	policy policy // a copy of shard 0's
	// leastTrash is a copy of shard 0's too.
	leastTrash int64
	// bulk is the part of the account's Weight that used does not show.
	bulk int64
}

func (b *balance) fields(c *codec) {
	c.amounts(&b.used)
	c.amounts(&b.counted)
	c.unsigned(&b.full)
	b.policy.fields(c)
	// Zeros at the end are left out.
	if b.leastTrash != 0 || b.bulk != 0 || c.hasMore() {
		c.signed(&b.leastTrash)
	}
	if b.bulk != 0 || c.hasMore() {
		c.signed(&b.bulk)
	}
}

// Every checkpoint reads and writes several balances, inside its decisions. So these functions
// avoid the interface type row, which would move both the row and its codec to the heap.

func (v View) balance(a Account) balance { return v.balanceAt(v.balanceKey(a)) }

func (v View) balanceAt(key []byte) (b balance) {
	value, found := v.Rows.Get(key)
	if !found {
		return b
	}
	c := codec{data: value, reading: true}
	b.fields(&c)
	if !c.intact() {
		v.Rows.Damaged(key)
	}
	return b
}

// changeBalance applies a function to a balance, and writes the balance if it has changed.
func (tx Tx) changeBalance(a Account, change func(b balance) balance) {
	key := tx.balanceKey(a)
	before := tx.balanceAt(key)
	switch after := change(before); after {
	case before:
	case balance{}:
		tx.writes.Delete(key)
	default:
		_, buffer := tx.Rows.Buffers()
		c := codec{data: buffer}
		after.fields(&c)
		tx.writes.Put(key, c.data)
	}
}

func (v View) defaultsFor(a Account) limits { return v.balance(a.defaults()).policy.own }

// Used returns what an account uses on this shard.
func (v View) Used(a Account) Amounts { return v.balance(a).used }

// HasSnapshots reports whether a namespace has any snapshots on this shard.
func (v View) HasSnapshots(namespace string) bool { return v.Used(Namespace(namespace))[Snapshots] > 0 }

// RuleVersion returns the version of a namespace's retention rule that this shard knows of, or 0.
func (v View) RuleVersion(namespace string) uint64 {
	return v.balance(Namespace(namespace)).policy.rule
}

// NamespacesWithRules looks at up to limit namespaces after one, and returns those that have
// a retention rule. It also returns where to go on, or "" at the end.
func (v View) NamespacesWithRules(after string, limit int) (found []string, next string) {
	seen := 0
	v.scanAccounts([]byte{TableBalances, namespacePrefix[0]}, Account(after), limit, func(name Account, key, value []byte) {
		var b balance
		v.decode(key, value, &b)
		if b.policy.rule != 0 {
			found = append(found, string(name))
		}
		seen++
		if seen == limit {
			next = string(name)
		}
	})
	return found, next
}

// Charge adds to what an account uses. It never refuses: Admit comes first where a quota applies.
func (tx Tx) Charge(a Account, change Amounts) { tx.ChargeWithBulk(a, change, 0) }

// ChargeWithBulk also counts bytes of rows that the amounts do not show: those of sealed layers and of labels.
func (tx Tx) ChargeWithBulk(a Account, change Amounts, bulk int64) {
	tx.changeBalance(a, func(b balance) balance {
		b.used = b.used.Plus(change)
		b.bulk = max(b.bulk+bulk, 0) // What was made before format 12 has not been counted.
		return b
	})
	tx.Changed.add(a, false)
}

// A Want is room that a request needs in an account.
type Want struct {
	Account Account
	Amounts Amounts
	Merge   bool // see limits.allowing
}

// NeedRoom leaves a request undecided until shard 0 has been asked to reserve room for it.
type NeedRoom struct {
	Wants []Want
}

func (n *NeedRoom) Error() string {
	return fmt.Sprintf("shard 0 must first agree that %v has room in its quota", n.Wants[0].Account)
}

// overshoot is the part of a limit that all shards together may use without asking: a tenth.
const overshoot = 10

// Admit returns nil if each of some accounts has room for a request. Otherwise it
// returns *Exceeded or *NeedRoom. It changes nothing.
func (tx Tx) Admit(asked Amounts, accounts ...Account) error { return tx.admit(asked, false, accounts) }

// AdmitMerge is Admit for layers that replace larger ones.
func (tx Tx) AdmitMerge(asked Amounts, accounts ...Account) error {
	return tx.admit(asked, true, accounts)
}

func (tx Tx) admit(asked Amounts, merge bool, accounts []Account) error {
	var wants []Want
	for _, a := range accounts {
		fits, err := tx.fits(a, asked, merge)
		if err != nil {
			return err
		}
		if !fits {
			wants = append(wants, Want{a, asked, merge})
		}
	}
	switch {
	case len(wants) == 0:
		return nil
	case tx.Denied != nil:
		return tx.Denied
	}
	return &NeedRoom{wants}
}

// fits reports whether this shard may grant a request without asking shard 0. It
// returns an error if this shard's usage alone leaves no room for it.
func (tx Tx) fits(a Account, asked Amounts, merge bool) (bool, error) {
	b := tx.balance(a)
	fits := true
	for i, l := range inForce(a, b.policy.own, tx.defaultsFor(a), tx.Shards).allowing(merge) {
		r := Resource(i)
		if !l.binds() || asked[r] <= 0 {
			continue
		}
		wanted := b.used[r] + asked[r]
		if wanted > l.most {
			return false, &Exceeded{Account: a, Resource: r, Limit: l.most, Asked: asked[r]}
		}
		var slack int64
		if b.full&(1<<r) == 0 {
			slack = l.most / int64(overshoot*max(tx.Shards, 1))
		}
		if merge && r == Bytes {
			slack /= 2 // It is a share of the limit itself.
		}
		if !r.onlyOnShard0() && wanted > b.counted[r]+slack {
			fits = false
		}
	}
	return fits, nil
}

// LingerFor is how long an abandoned upload or a fenced holder goes on counting. It is as
// long as an upload's URL works. Without it, adding and abandoning in a loop would have no limit.
const LingerFor = time.Hour

// lingering is usage that still counts, although the upload or holder that caused it has gone.
type lingering struct {
	amounts Amounts
	account string
}

func (l *lingering) fields(c *codec) {
	c.amounts(&l.amounts)
	c.rest(&l.account)
}

// Linger subtracts amounts from an account once LingerFor has passed.
func (tx Tx) Linger(a Account, amounts Amounts) { tx.LingerUnlessRevoked(a, amounts, "") }

// LingerUnlessRevoked is Linger for usage that a credential caused, and that ends sooner if that is revoked.
// Otherwise a thief could keep its victim's quota full. A fence is not enough, since a host can fence itself.
func (tx Tx) LingerUnlessRevoked(a Account, amounts Amounts, credential string) {
	// A horizon that lags may catch up at any moment, so the lag is added. It is capped because the
	// clock may be wrong.
	life := LingerFor.Milliseconds()
	ends := tx.Horizon + life + min(max(tx.Lag, 0), life)
	key := binary.BigEndian.AppendUint64(serialKey(partLingering, uint64(ends)), tx.writes.NewSerial())
	store(tx, append(key, credential...), lingering{}, lingering{amounts: amounts, account: string(a)})
}

// RevokedLingering looks at up to limit rows of lingering usage after a key, or from the first if that is nil.
// It returns the keys of those whose credential is revoked, and where to go on, or nil at the end.
func (v View) RevokedLingering(after []byte, limit int, revoked func(credential string) bool) (keys [][]byte, next []byte) {
	const credentialAt = 2 + 8 + 8
	from := part(partLingering)
	if after != nil {
		from = append(slices.Clone(after), 0)
	}
	seen := 0
	v.Rows.Scan(from, endOf(part(partLingering)), limit, func(key, _ []byte) {
		if len(key) > credentialAt && revoked(string(key[credentialAt:])) {
			keys = append(keys, slices.Clone(key))
		}
		seen++
		if seen == limit {
			next = slices.Clone(key)
		}
	})
	return keys, next
}

// EndLingering ends the lingering usage under some keys, unless it has ended already.
func (tx Tx) EndLingering(keys [][]byte) {
	for _, key := range keys {
		value, found := tx.Rows.Get(key)
		if !found {
			continue
		}
		var l lingering
		tx.decode(key, value, &l)
		tx.writes.Delete(key)
		tx.Charge(Account(l.account), l.amounts.Negated())
	}
}

// endLingering ends up to limit of those that are due, and reports whether there may be more.
func (tx Tx) endLingering(limit int) (more bool) {
	var keys [][]byte
	tx.Rows.Scan(part(partLingering), serialKey(partLingering, uint64(tx.Horizon)), limit, func(key, _ []byte) {
		keys = append(keys, slices.Clone(key))
	})
	tx.EndLingering(keys)
	return len(keys) == limit
}

// Changed remembers which balances have changed since they were last collected for a
// report. It is not stored, because each epoch begins by reporting all of them.
type Changed struct {
	inOrder []Account
	// mustSend has each account of the list. Its value is true if the account's share on
	// shard 0 may be wrong, even if the balance uses just what is counted.
	mustSend map[Account]bool
}

func (c *Changed) add(a Account, mustSend bool) {
	already, listed := c.mustSend[a]
	if listed && (already || !mustSend) {
		return
	}
	if c.mustSend == nil {
		c.mustSend = map[Account]bool{}
	}
	c.mustSend[a] = mustSend
	if !listed {
		c.inOrder = append(c.inOrder, a)
	}
}

// moveTo empties the list into another.
func (c *Changed) moveTo(other *Changed) {
	for _, a := range c.inOrder {
		other.add(a, c.mustSend[a])
	}
	*c = Changed{}
}

func (c *Changed) dropFirst(n int) {
	for _, a := range c.inOrder[:n] {
		delete(c.mustSend, a)
	}
	c.inOrder = c.inOrder[n:]
}
