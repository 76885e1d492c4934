package tenants

import (
	"errors"

	"github.com/tidemark/tidemark/api"
)

// ReportPage is how many accounts a report covers. Shard 0 records them in one decision.
const ReportPage = 256

const recheckFullEvery = 60

// A Reporter brings shard 0's ledger up to date with one shard, for one epoch. Its caller
// takes rounds, one at a time: Prepare in a decision, the call to shard 0, and Accept in
// another decision. A round may be given up if the call fails. If either decision fails,
// the caller must go on with a new Reporter.
//
// A sweep is the rounds that it takes to report every account that had changed when it
// began. The first sweep of a Reporter covers all accounts that either side has heard of.
type Reporter struct {
	page int

	queue    Changed // the accounts that the sweep under way has yet to report
	sweeping bool
	// full has accounts that were at a limit, in which this shard has no slack. Deletions on
	// other shards may have ended that, so it asks again every recheckFullEvery sweeps.
	full   Changed
	sweeps int

	// These say how far the first sweep has listed the two sides. They are nil once it has finished.
	balancesAfter, sharesAfter *string
	policiesAfter              uint64
	// These are from shard 0's last reply. They change if either side may have lost commits.
	coldStart, since uint64
}

// NewReporter returns a reporter that handles page accounts in a round.
func NewReporter(page int) *Reporter {
	return &Reporter{page: page, balancesAfter: new(""), sharesAfter: new("")}
}

// A Round is one report.
type Round struct {
	Report *api.UsageReport
	// BeginsSweep says that the round is the first of a sweep.
	BeginsSweep bool

	wants     []Want
	fromQueue int  // how many of the queue's first accounts it covers
	lingering bool // more lingering usage may be due
}

// Prepare makes a report that asks for some wants. If sweep is set, and no sweep is
// under way, it begins one.
func (r *Reporter) Prepare(tx Tx, wants []Want, sweep bool) *Round {
	round := &Round{wants: wants, BeginsSweep: sweep && !r.sweeping}
	if round.BeginsSweep {
		r.sweeping = true
		round.lingering = tx.endLingering(r.page)
		tx.Changed.moveTo(&r.queue)
		r.sweeps++
		if r.sweeps%recheckFullEvery == 0 {
			r.full.moveTo(&r.queue)
		}
	}
	r.listBalances(tx)
	report := &api.UsageReport{
		Shard: uint32(tx.Shard), ColdStart: tx.ColdStart, Serial: tx.writes.NewSerial(),
		SharesAfter: r.sharesAfter, PoliciesAfter: r.policiesAfter,
	}
	round.Report = report
	included := map[Account]*api.AccountReport{}
	include := func(a Account) *api.AccountReport {
		if included[a] == nil {
			included[a] = &api.AccountReport{Account: string(a), Used: tx.giveBack(a)}
			report.Accounts = append(report.Accounts, included[a])
			r.queue.add(a, true) // in case the reply is lost
		}
		return included[a]
	}
	for _, want := range wants {
		account := include(want.Account)
		account.Wants = append(account.Wants, &api.UsageWant{Amounts: want.Amounts[:], Merge: want.Merge})
	}
	round.fromQueue = fitting(r.queue.inOrder[:min(len(r.queue.inOrder), r.page)])
	for _, a := range r.queue.inOrder[:round.fromQueue] {
		if b := tx.balance(a); r.queue.mustSend[a] || b.used != b.counted {
			include(a)
		}
	}
	return round
}

// fitting returns how many of the first accounts fit in one report. Rows of format 8 may have
// accounts with names of up to 8 KiB, and a page of those is more than a node accepts.
func fitting(accounts []Account) int {
	room := 512 << 10
	for i, a := range accounts {
		room -= len(a)
		if room < 0 {
			return i
		}
	}
	return len(accounts)
}

// listBalances adds a page of the shard's own accounts to the first sweep.
func (r *Reporter) listBalances(tx Tx) {
	if r.balancesAfter == nil {
		return
	}
	var listed []string
	tx.scanAccounts([]byte{TableBalances}, Account(*r.balancesAfter), r.page, func(a Account, _, _ []byte) {
		listed = append(listed, string(a))
	})
	r.balancesAfter = r.enqueueListed(listed)
}

// enqueueListed takes a page of a listing, and returns where that goes on, or nil at its end.
func (r *Reporter) enqueueListed(accounts []string) (after *string) {
	for _, a := range accounts {
		r.queue.add(Account(a), true)
	}
	if len(accounts) < r.page {
		return nil
	}
	return &accounts[len(accounts)-1]
}

// giveBack returns what an account uses, and gives up the room that this shard had reserved beyond
// that. This must be committed before shard 0 hears of it, because shard 0 may then give that room
// to another shard.
func (tx Tx) giveBack(a Account) []int64 {
	var used Amounts
	tx.changeBalance(a, func(b balance) balance {
		used = b.used
		for r := range b.counted {
			b.counted[r] = min(b.counted[r], b.used[r])
		}
		return b
	})
	return used[:]
}

// An Outcome is the result of a round.
type Outcome struct {
	// Denied has an entry for each want, which is nil if its room is reserved. The room
	// stays reserved until the account is next reported.
	Denied []*Exceeded
	// EndsSweep says that shard 0 has all that had changed before the sweep began, and that
	// this shard has every policy from before then.
	EndsSweep bool
	// More says that the next round should follow at once.
	More bool
	// NewPolicy says that the shard's copy of a quota, a rule or a time in the trash has changed. That must not be lost.
	NewPolicy bool
}

// Accept takes shard 0's reply to the last round that was prepared.
func (r *Reporter) Accept(tx Tx, round *Round, reply *api.UsageReply) (Outcome, error) {
	if !answers(reply, round.Report) {
		return Outcome{}, errors.New("shard 0's reply does not match the report of usage")
	}
	r.queue.dropFirst(round.fromQueue)
	var outcome Outcome
	for _, p := range reply.Policies {
		r.copyPolicy(tx, p, &outcome)
		r.policiesAfter = p.Changed
	}
	unanswered := map[Account][]*api.WantAnswer{}
	for i, account := range reply.Accounts {
		tx.acceptShare(round.Report.Accounts[i], account)
		r.copyPolicy(tx, account.Policy, &outcome)
		unanswered[Account(round.Report.Accounts[i].Account)] = account.Answers
	}
	for _, want := range round.wants {
		outcome.Denied = append(outcome.Denied, denial(want, unanswered[want.Account][0]))
		unanswered[want.Account] = unanswered[want.Account][1:]
	}
	if r.sharesAfter != nil {
		r.sharesAfter = r.enqueueListed(reply.Shares)
	}
	r.noteHistory(reply)
	unfinished := len(r.queue.inOrder) > 0 || r.balancesAfter != nil || r.sharesAfter != nil || reply.MorePolicies
	outcome.EndsSweep = r.sweeping && !unfinished
	outcome.More = unfinished || round.lingering
	r.sweeping = r.sweeping && unfinished
	return outcome, nil
}

func answers(reply *api.UsageReply, report *api.UsageReport) bool {
	if len(reply.Accounts) != len(report.Accounts) {
		return false
	}
	for i, account := range reply.Accounts {
		if len(account.Answers) != len(report.Accounts[i].Wants) || account.Policy == nil {
			return false
		}
	}
	return true
}

// noteHistory lists both sides again if shard 0 may have lost what it was told, or has
// been told something by another history of this shard.
func (r *Reporter) noteHistory(reply *api.UsageReply) {
	if r.since != 0 && (r.coldStart != reply.ColdStart || r.since != reply.Since) {
		r.balancesAfter = new("")
		r.sharesAfter = new("")
		r.policiesAfter = 0
	}
	r.coldStart = reply.ColdStart
	r.since = reply.Since
}

func denial(want Want, answer *api.WantAnswer) *Exceeded {
	if answer.Granted {
		return nil
	}
	r := Resource(answer.Resource) % resources
	return &Exceeded{Account: want.Account, Resource: r, Limit: answer.Limit, Asked: want.Amounts[r], Merge: want.Merge}
}

func (r *Reporter) copyPolicy(tx Tx, p *api.AccountPolicy, outcome *Outcome) {
	if isNew := tx.CopyPolicy(p); isNew {
		outcome.NewPolicy = true
	}
	if a := Account(p.Account); p.Full != 0 && tx.balance(a).full != 0 {
		r.full.add(a, true)
	}
}

// CopyPolicy stores what shard 0 says about an account. It reports whether the quota, the rule or the time in the trash has changed.
func (tx Tx) CopyPolicy(p *api.AccountPolicy) (isNew bool) {
	a := Account(p.Account)
	hadOtherRule := false
	tx.changeBalance(a, func(b balance) balance {
		before := b
		b.policy = policy{own: limitsOf(p.Quota), rule: p.RuleVersion}
		b.full = p.Full
		b.leastTrash = p.LeastTrashMs
		isNew = b.policy != before.policy || b.leastTrash != before.leastTrash
		hadOtherRule = before.policy.rule != 0 && before.policy.rule != b.policy.rule
		if b == (balance{full: b.full}) {
			return balance{} // nothing would ever remove a row that had only this
		}
		return b
	})
	if hadOtherRule {
		tx.SetTrial(a.Name(), Trial{})
	}
	return isNew
}

func (tx Tx) acceptShare(report *api.AccountReport, reply *api.AccountReply) {
	a := Account(report.Account)
	counted := amountsOf(reply.Counted)
	tx.changeBalance(a, func(b balance) balance {
		b.counted = counted
		return b
	})
	// Reserved room must be reported again, whether it is used or not.
	if counted != amountsOf(report.Used) {
		tx.Changed.add(a, true)
	}
}
