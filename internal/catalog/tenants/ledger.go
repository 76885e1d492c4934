package tenants

import (
	"cmp"
	"encoding/binary"
	"errors"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// Everything in this file runs on shard 0.

// A share is what one shard last reported of an account.
type share struct {
	used    Amounts
	counted Amounts // used, and the room that was reserved with that report
}

func (s *share) fields(c *codec) {
	c.amounts(&s.used)
	c.amounts(&s.counted)
}

// A total is the ledger's row for an account.
type total struct {
	sum     share
	policy  policy
	changed uint64   // the serial of the policy's last change, or 0
	holding shardSet // the shards that have snapshots of it
}

func (t *total) fields(c *codec) {
	t.sum.fields(c)
	t.policy.fields(c)
	c.unsigned(&t.changed)
	c.rest((*string)(&t.holding))
}

func (v View) total(a Account) (t total) {
	v.get(totalKey(a), &t)
	return t
}

func (tx Tx) limitsInForce(a Account, t total) limits {
	return inForce(a, t.policy.own, tx.total(a.defaults()).policy.own, tx.Shards)
}

// A shardSet has a bit for each shard, and no zero bytes at its end.
type shardSet string

func (s shardSet) with(shard ids.Shard, member bool) shardSet {
	bits := make([]byte, max(len(s), int(shard/8)+1))
	copy(bits, s)
	bits[shard/8] &^= 1 << (shard % 8)
	if member {
		bits[shard/8] |= 1 << (shard % 8)
	}
	return shardSet(strings.TrimRight(string(bits), "\x00"))
}

func (s shardSet) list() (shards []uint32) {
	for shard := range uint32(8 * len(s)) {
		if s[shard/8]&(1<<(shard%8)) != 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}

// A lastReport keeps a report that arrives late from undoing a newer one.
type lastReport struct {
	coldStart, serial uint64 // as in the report
	// since is a serial of shard 0's, from when it first heard of that cold start.
	since uint64
}

func (l *lastReport) fields(c *codec) {
	c.unsigned(&l.coldStart)
	c.unsigned(&l.serial)
	c.unsigned(&l.since)
}

// ErrLateReport refuses a report that a later one has overtaken.
var ErrLateReport = errors.New("a later report of this shard's usage has already arrived")

// Record takes a shard's report into the ledger, and reserves what room it can. Its reply
// has at most page of each thing that it lists.
func (tx Tx) Record(report *api.UsageReport, page int) (*api.UsageReply, error) {
	shard := ids.Shard(report.Shard)
	var before lastReport
	tx.get(shardKey(partReporter, shard), &before)
	last := before
	if last.since == 0 || last.coldStart != report.ColdStart {
		last = lastReport{coldStart: report.ColdStart, since: tx.writes.NewSerial()}
	}
	if report.Serial <= last.serial {
		return nil, ErrLateReport
	}
	if len(report.Accounts) > 0 || report.SharesAfter != nil { // an idle shard costs no write
		last.serial = report.Serial
	}
	store(tx, shardKey(partReporter, shard), before, last)

	reply := &api.UsageReply{ColdStart: tx.ColdStart, Since: last.since}
	for _, account := range report.Accounts {
		reply.Accounts = append(reply.Accounts, tx.recordShare(shard, account))
	}
	if report.SharesAfter != nil {
		tx.scanAccounts(shardKey(partShare, shard), Account(*report.SharesAfter), page, func(a Account, _, _ []byte) {
			reply.Shares = append(reply.Shares, string(a))
		})
	}
	reply.Policies = tx.ChangesAfter(report.PoliciesAfter, page)
	reply.MorePolicies = len(reply.Policies) == page
	return reply, nil
}

func (tx Tx) recordShare(shard ids.Shard, report *api.AccountReport) *api.AccountReply {
	a := Account(report.Account)
	var old share
	tx.get(shareKey(shard, a), &old)
	before := tx.total(a)
	limits := tx.limitsInForce(a, before)
	others := before.sum.counted.Minus(old.counted)

	reply := &api.AccountReply{}
	present := share{used: amountsOf(report.Used), counted: amountsOf(report.Used)}
	for _, want := range report.Wants {
		asked := amountsOf(want.Amounts)
		answer := limits.allowing(want.Merge).answer(others.Plus(present.counted), asked)
		if answer.Granted {
			present.counted = present.counted.Plus(asked)
		}
		reply.Answers = append(reply.Answers, answer)
	}
	store(tx, shareKey(shard, a), old, present)

	after := before
	after.sum.used = before.sum.used.Minus(old.used).Plus(present.used)
	after.sum.counted = others.Plus(present.counted)
	after.holding = before.holding.with(shard, present.used[Snapshots] > 0)
	store(tx, totalKey(a), before, after)

	reply.Counted = present.counted[:]
	reply.Policy = tx.policyReply(a, after, limits)
	return reply
}

// answer reserves either all the room that is asked for or none of it, so that a refused request
// keeps no room from others.
func (l limits) answer(taken, asked Amounts) *api.WantAnswer {
	for r := range l {
		if l[r].binds() && asked[r] > 0 && taken[r]+asked[r] > l[r].most {
			return &api.WantAnswer{Resource: uint32(r), Limit: l[r].most}
		}
	}
	return &api.WantAnswer{Granted: true}
}

func (tx Tx) policyReply(a Account, t total, inForce limits) *api.AccountPolicy {
	reply := &api.AccountPolicy{Account: string(a), Quota: t.policy.own.quota(), RuleVersion: t.policy.rule, Changed: t.changed}
	reply.LeastTrashMs = tx.leastTrashOf(a, t)
	for r, l := range inForce {
		if l.binds() && t.sum.counted[r] >= l.most {
			reply.Full |= 1 << r
		}
	}
	return reply
}

// ChangesAfter lists the policies that were last changed after a serial, in the order of their changes.
func (tx Tx) ChangesAfter(serial uint64, limit int) (policies []*api.AccountPolicy) {
	var accounts []Account
	tx.Rows.Scan(serialKey(partChange, serial+1), part(partChange+1), limit, func(_, value []byte) {
		accounts = append(accounts, Account(value))
	})
	for _, a := range accounts {
		t := tx.total(a)
		policies = append(policies, tx.policyReply(a, t, tx.limitsInForce(a, t)))
	}
	return policies
}

// changePolicy moves an account to the end of the list of changes, which the shards follow.
func (tx Tx) changePolicy(a Account, change func(p *policy, serial uint64)) {
	before := tx.total(a)
	after := before
	after.changed = tx.writes.NewSerial()
	change(&after.policy, after.changed)
	if before.changed != 0 {
		tx.writes.Delete(serialKey(partChange, before.changed))
	}
	tx.writes.Put(serialKey(partChange, after.changed), []byte(a))
	store(tx, totalKey(a), before, after)
}

var quotaFields = (&api.Quota{}).ProtoReflect().Descriptor().Fields()

// IsLimit reports whether a quota has a field of that name.
func IsLimit(name string) bool { return quotaFields.ByTextName(name) != nil }

// SetQuota replaces an account's own limits, or only those that are named.
func (tx Tx) SetQuota(a Account, q *api.Quota, only ...string) {
	tx.changePolicy(a, func(p *policy, _ uint64) {
		if len(only) > 0 {
			q = mergeLimits(cmp.Or(p.own.quota(), &api.Quota{}), q, only)
		}
		p.own = limitsOf(q)
	})
}

func mergeLimits(into, from *api.Quota, names []string) *api.Quota {
	for _, name := range names {
		if field := quotaFields.ByTextName(name); from.ProtoReflect().Has(field) {
			into.ProtoReflect().Set(field, from.ProtoReflect().Get(field))
		} else {
			into.ProtoReflect().Clear(field)
		}
	}
	return into
}

// SetRule replaces a namespace's retention rule with one that is already encoded, or
// removes it if that is empty. Each rule gets a version of its own.
func (tx Tx) SetRule(namespace string, encoded []byte) {
	a := Namespace(namespace)
	tx.changePolicy(a, func(p *policy, serial uint64) {
		if len(encoded) == 0 {
			p.rule = 0
			tx.writes.Delete(ruleKey(a))
		} else {
			p.rule = serial
			tx.writes.Put(ruleKey(a), encoded)
		}
	})
}

func (v View) rule(a Account, t total) *api.RetentionRule {
	if t.policy.rule == 0 {
		return nil
	}
	value, found := v.Rows.Get(ruleKey(a))
	if !found { // A reader outside a decision may find that it has just been removed.
		return nil
	}
	rule := &api.RetentionRule{}
	if err := proto.Unmarshal(value, rule); err != nil {
		v.Rows.Damaged(ruleKey(a))
	}
	return rule
}

// Retention returns a namespace's rule, and where its snapshots are. Call it in a decision,
// so that the rule and its version belong together.
func (tx Tx) Retention(namespace string) *api.ReadRetentionResponse {
	a := Namespace(namespace)
	t := tx.total(a)
	return &api.ReadRetentionResponse{Rule: tx.rule(a, t), Version: t.policy.rule, Shards: t.holding.list()}
}

// Quota describes an account's limits and usage.
func (tx Tx) Quota(a Account) *api.GetQuotaResponse {
	t := tx.total(a)
	reply := &api.GetQuotaResponse{Own: t.policy.own.quota(), InForce: tx.limitsInForce(a, t).binding().quota()}
	if a != a.defaults() {
		reply.Usage = t.sum.used.Usage()
	}
	return reply
}

// Namespace describes a namespace.
func (v View) Namespace(name string) *api.Namespace {
	a := Namespace(name)
	return v.describe(a, v.total(a), v.total(NamespaceDefault).policy.own)
}

func (v View) describe(a Account, t total, defaults limits) *api.Namespace {
	return &api.Namespace{
		Name: a.Name(), Usage: t.sum.used.Usage(), Retention: v.rule(a, t), LeastTrashMs: v.leastTrashOf(a, t),
		Quota: inForce(a, t.policy.own, defaults, 0).binding().quota(), // the number of shards matters only to hosts
	}
}

// Namespaces looks at up to limit namespaces that have a prefix and come after one. It
// describes those that use something or have a policy, and returns where to go on, or "".
func (v View) Namespaces(prefix, after string, limit int) (found []*api.Namespace, next string) {
	var accounts []Account
	var totals []total
	start := len(part(partTotal))
	from := totalKey(Account(namespacePrefix + max(prefix, after+"\x00")))
	v.Rows.Scan(from, endOf(totalKey(Account(namespacePrefix+prefix))), limit, func(key, value []byte) {
		var t total
		v.decode(key, value, &t)
		accounts = append(accounts, Account(key[start:]))
		totals = append(totals, t)
	})
	defaults := v.total(NamespaceDefault).policy.own
	for i, t := range totals {
		hasSettings := t.policy != (policy{}) || v.leastTrashOf(accounts[i], t) != 0
		if t.sum.used != (Amounts{}) || hasSettings {
			found = append(found, v.describe(accounts[i], t, defaults))
		}
	}
	if len(accounts) == limit {
		next = accounts[limit-1].Name()
	}
	return found, next
}

// accountOfShare reads a key that shareKey has made.
func accountOfShare(key []byte) (shard ids.Shard, a Account) {
	fields := key[len(part(partShare)):]
	if len(fields) < 2 {
		return 0, ""
	}
	return ids.Shard(binary.BigEndian.Uint16(fields)), Account(fields[2:])
}
