package tenants

import (
	"fmt"
	"maps"
	"slices"
)

// A Recount checks a shard's balances against the things that they count, and shard 0's
// totals against their shares. It must be shown all rows as they were at one moment.
type Recount struct {
	view View

	counted, balances map[Account]Amounts
	shares, totals    map[Account]total
}

// NewRecount returns a recount that reports damaged rows to a view.
func NewRecount(view View) *Recount {
	return &Recount{
		view: view, counted: map[Account]Amounts{}, balances: map[Account]Amounts{},
		shares: map[Account]total{}, totals: map[Account]total{},
	}
}

// Count adds a layer, a snapshot, a name or a holder.
func (r *Recount) Count(a Account, amounts Amounts) { r.counted[a] = r.counted[a].Plus(amounts) }

// Row takes a row of one of this package's tables.
func (r *Recount) Row(key, value []byte) {
	switch {
	case key[0] == TableBalances:
		var b balance
		r.view.decode(key, value, &b)
		r.balances[Account(key[1:])] = b.used
	case len(key) < 2:
		r.view.Rows.Damaged(key)
	case key[1] == partLingering:
		var l lingering
		r.view.decode(key, value, &l)
		r.Count(Account(l.account), l.amounts)
	case key[1] == partShare:
		var s share
		r.view.decode(key, value, &s)
		shard, a := accountOfShare(key)
		t := r.shares[a]
		t.sum = share{used: t.sum.used.Plus(s.used), counted: t.sum.counted.Plus(s.counted)}
		t.holding = t.holding.with(shard, s.used[Snapshots] > 0)
		r.shares[a] = t
	case key[1] == partTotal:
		var t total
		r.view.decode(key, value, &t)
		r.totals[Account(key[2:])] = total{sum: t.sum, holding: t.holding}
	}
}

// Problems says where the counts are wrong.
func (r *Recount) Problems() (problems []string) {
	for _, a := range differing(r.counted, r.balances) {
		for resource := range resources {
			found := r.counted[a][resource]
			said := r.balances[a][resource]
			if found != said {
				problems = append(problems, fmt.Sprintf("%v has %d %v, and is charged for %d", a, found, resource, said))
			}
		}
	}
	for _, a := range differing(r.shares, r.totals) {
		problems = append(problems, fmt.Sprintf("the total usage of %v is not the sum of what the shards have reported", a))
	}
	return problems
}

// differing lists, in order, the accounts whose values differ. An absent value is zero.
func differing[V comparable](one, other map[Account]V) []Account {
	accounts := slices.AppendSeq(slices.Collect(maps.Keys(one)), maps.Keys(other))
	slices.Sort(accounts)
	return slices.DeleteFunc(slices.Compact(accounts), func(a Account) bool { return one[a] == other[a] })
}
