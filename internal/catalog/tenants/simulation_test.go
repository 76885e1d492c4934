package tenants

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

var seeds = flag.Uint64("seeds", 150, "how many schedules each simulation runs")

// memoryRows is a shard's rows. Every decision commits at once.
type memoryRows struct {
	rows   *btree.Map[string, []byte]
	serial uint64
	writes int
}

func (m *memoryRows) Get(key []byte) ([]byte, bool) { return m.rows.Get(string(key)) }
func (m *memoryRows) Buffers() (key, value []byte)  { return nil, nil }
func (m *memoryRows) Damaged(key []byte)            { panic(fmt.Sprintf("the row %q is damaged", key)) }

func (m *memoryRows) Scan(from, to []byte, limit int, visit func(key, value []byte)) {
	m.rows.Ascend(string(from), func(key string, value []byte) bool {
		if key >= string(to) || limit == 0 {
			return false
		}
		visit([]byte(key), value)
		limit--
		return true
	})
}

func (m *memoryRows) Put(key, value []byte) {
	m.writes++
	m.rows.Set(string(key), value)
}

func (m *memoryRows) Delete(key []byte) {
	m.writes++
	m.rows.Delete(string(key))
}

func (m *memoryRows) NewSerial() uint64 {
	m.serial++
	return m.serial
}

// A simulatedShard has its rows, and what its leader keeps in memory.
type simulatedShard struct {
	*memoryRows
	env      Env
	reporter *Reporter
	wants    []Want // that wait for a round
	round    *Round // that waits for its reply
	backup   *btree.Map[string, []byte]
}

func (s *simulatedShard) tx() Tx { return NewTx(s.memoryRows, s.env) }

// A message is a report on its way to shard 0 or, once it has a reply, on its way back.
type message struct {
	from  *simulatedShard
	round *Round
	reply *api.UsageReply
}

type cluster struct {
	t       testing.TB
	random  *rand.Rand
	page    int
	shards  []*simulatedShard
	network []message
	reports int // how many accounts have been reported
}

func newCluster(t testing.TB, seed uint64, shards, page int) *cluster {
	c := &cluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), page: page}
	for id := range shards {
		rows := new(btree.Map[string, []byte])
		s := &simulatedShard{memoryRows: &memoryRows{rows: rows}, env: Env{Shard: ids.Shard(id), Shards: shards, ColdStart: 1}, backup: rows.Copy()}
		c.shards = append(c.shards, s)
		c.failOver(s)
	}
	return c
}

func (c *cluster) ledger() Tx { return c.shards[0].tx() }

func (c *cluster) failOver(s *simulatedShard) {
	s.env.Changed = &Changed{}
	s.reporter = NewReporter(c.page)
	s.wants = nil
	s.round = nil
}

// goBack is a restore or a forced start. Serials go on rising, because their blocks are claimed in the bucket.
func (c *cluster) goBack(s *simulatedShard) {
	s.rows = s.backup.Copy()
	s.env.ColdStart++
	c.failOver(s)
}

// request charges an account if it has room, and otherwise leaves a want for the next round.
func (c *cluster) request(s *simulatedShard, want Want, denied *Exceeded) error {
	tx := s.tx()
	tx.Denied = denied
	err := tx.Admit(want.Amounts, want.Account)
	if need, undecided := errors.AsType[*NeedRoom](err); undecided {
		s.wants = append(s.wants, need.Wants...)
	} else if err == nil {
		tx.Charge(want.Account, want.Amounts)
	}
	return err
}

// prepare gives up the shard's last round, as after a timeout, and sends another.
func (c *cluster) prepare(s *simulatedShard, sweep bool) message {
	s.round = s.reporter.Prepare(s.tx(), s.wants, sweep)
	s.wants = nil
	c.reports += len(s.round.Report.Accounts)
	return message{from: s, round: s.round}
}

func (c *cluster) record(m message) (message, bool) {
	var err error
	m.reply, err = c.ledger().Record(m.round.Report, c.page)
	return m, err == nil
}

func (c *cluster) accept(m message) Outcome {
	s := m.from
	if s.round != m.round {
		return Outcome{}
	}
	s.round = nil
	outcome, err := s.reporter.Accept(s.tx(), m.round, m.reply)
	if err != nil {
		c.t.Fatal(err)
	}
	for i, want := range m.round.wants {
		if c.random.IntN(10) > 0 { // or its caller has gone
			_ = c.request(s, want, outcome.Denied[i])
		}
	}
	return outcome
}

// deliver takes any message a step further, or loses it. It may also leave a copy behind.
func (c *cluster) deliver() {
	if len(c.network) == 0 {
		return
	}
	i := len(c.network) - 1 - min(int(c.random.ExpFloat64()*3), len(c.network)-1)
	m := c.network[i]
	if c.random.IntN(8) > 0 {
		c.network = slices.Delete(c.network, i, i+1)
	}
	if c.random.IntN(10) == 0 {
		return
	}
	if m.reply != nil {
		c.accept(m)
	} else if answered, ok := c.record(m); ok {
		c.network = append(c.network, answered)
	}
}

// sync takes rounds with no fault until a whole sweep is done.
func (c *cluster) sync(s *simulatedShard) {
	for begun := false; ; {
		m, ok := c.record(c.prepare(s, true))
		if !ok {
			c.t.Fatal("shard 0 refuses the newest report")
		}
		begun = begun || m.round.BeginsSweep
		if c.accept(m).EndsSweep && begun {
			return
		}
	}
}

func (c *cluster) syncAll() {
	for _, s := range c.shards {
		c.sync(s)
	}
}

func (c *cluster) used(a Account) (sum Amounts) {
	for _, s := range c.shards {
		sum = sum.Plus(s.tx().Used(a))
	}
	return sum
}

var simulatedAccounts = []Account{Namespace("a"), Namespace("b"), Namespace("c"), Host("h")}

func bytesQuota(n int64) *api.Quota { return &api.Quota{Bytes: &n} }

// step does one thing at random. Requests outweigh deletions, so the accounts fill up.
func (c *cluster) step(largest int64) {
	s := c.shards[c.random.IntN(len(c.shards))]
	a := simulatedAccounts[c.random.IntN(len(simulatedAccounts))]
	size := 1 + c.random.Int64N(1+c.random.Int64N(largest))
	switch n := c.random.IntN(100); {
	case n < 40:
		_ = c.request(s, Want{Account: a, Amounts: Amounts{Bytes: size}}, nil)
	case n < 44:
		s.tx().Charge(a, Amounts{Bytes: -min(3*size, s.tx().Used(a)[Bytes])})
	case n < 62:
		if s.round == nil || c.random.IntN(4) == 0 {
			c.network = append(c.network, c.prepare(s, c.random.IntN(2) == 0))
		}
	case n < 99:
		c.deliver()
	default:
		c.failOver(s)
	}
}

func TestOvershootStaysWithinATenth(t *testing.T) {
	const limit = 1000
	var worst int64
	for seed := range *seeds {
		c := newCluster(t, seed, 2+int(seed%5), 1+int(seed%3))
		c.ledger().SetQuota(NamespaceDefault, bytesQuota(limit))
		c.ledger().SetQuota(HostDefault, bytesQuota(limit))
		c.syncAll()
		for range 3000 {
			c.step(20 << (seed % 4))
			for _, a := range simulatedAccounts {
				worst = max(worst, c.used(a)[Bytes])
				if worst > limit+limit/10 {
					t.Fatalf("seed %d: overshoot: %v uses %d of %d", seed, a, worst, limit)
				}
			}
		}
	}
	t.Logf("the most that was used is %.1f%% of the limit", 100*float64(worst)/limit)
	if worst < limit+limit/20 {
		t.Errorf("no schedule came near the bound, so the test shows little")
	}
}

func TestTheLedgerBecomesExactAfterAnyFault(t *testing.T) {
	for seed := range *seeds {
		c := newCluster(t, seed, 2+int(seed%3), 1+int(seed%3))
		for range 600 {
			s := c.shards[c.random.IntN(len(c.shards))]
			a := simulatedAccounts[c.random.IntN(len(simulatedAccounts))]
			switch n := c.random.IntN(200); {
			case n < 3:
				c.ledger().SetQuota(a, bytesQuota(c.random.Int64N(2000)))
			case n < 4:
				c.ledger().SetQuota(a, nil)
			case n < 5:
				c.ledger().SetRule("a", []byte("\x18\x01")[:2*c.random.IntN(2)])
			case n < 7:
				s.backup = s.rows.Copy()
			case n < 8:
				c.goBack(s)
			default:
				c.step(100)
			}
		}
		for _, s := range c.shards {
			s.wants = nil
			c.sync(s)
		}
		for len(c.network) > 0 { // old messages must not undo that
			c.deliver()
		}
		c.syncAll()
		if problem := c.disagreement(); problem != "" {
			t.Fatalf("seed %d: inexact: %s", seed, problem)
		}
	}
}

// disagreement says where the ledger differs from the shards.
func (c *cluster) disagreement() string {
	for _, a := range simulatedAccounts {
		total := c.ledger().total(a)
		if used := c.used(a); total.sum != (share{used, used}) {
			return fmt.Sprintf("%v uses %v, and the ledger has %v", a, used, total.sum)
		}
		for id, s := range c.shards {
			if copied := s.tx().balance(a).policy; copied != total.policy {
				return fmt.Sprintf("%v has the policy %v, and shard %d has %v", a, total.policy, id, copied)
			}
		}
	}
	return ""
}

func TestAQuotaCanBeUsedToTheLastByte(t *testing.T) {
	c := newCluster(t, 1, 4, 10)
	a := Namespace("a")
	c.ledger().SetQuota(a, bytesQuota(1000))
	c.syncAll()
	settle := func(s *simulatedShard, size int64) {
		for range 10 { // sync drops a request now and then
			before := c.used(a)
			_ = c.request(s, Want{Account: a, Amounts: Amounts{Bytes: size}}, nil)
			c.syncAll()
			if c.used(a) != before {
				return
			}
		}
	}
	settle(c.shards[1], 600)
	settle(c.shards[2], 401) // it is refused, and must keep none of the room
	settle(c.shards[3], 400)
	if used := c.used(a)[Bytes]; used != 1000 {
		t.Fatalf("it uses %d bytes", used)
	}
	c.shards[1].tx().Charge(a, Amounts{Bytes: -1})
	c.syncAll()
	settle(c.shards[3], 1)
	if used := c.used(a)[Bytes]; used != 1000 {
		t.Fatalf("after a deletion it uses %d bytes", used)
	}
}

func TestShardsStopNeedingShardZeroOnceATenantHasTidiedUp(t *testing.T) {
	c := newCluster(t, 1, 180, 10)
	a := Namespace("a")
	c.shards[1].tx().Charge(a, Amounts{Bytes: 1 << 20})
	c.syncAll()
	c.ledger().SetQuota(a, bytesQuota(1<<20))
	c.syncAll()
	if err := c.shards[2].tx().Admit(Amounts{Bytes: 1}, a); err == nil {
		t.Fatal("a shard has slack in an account that is full")
	}
	c.shards[1].tx().Charge(a, Amounts{Bytes: -1 << 20})
	for range recheckFullEvery + 1 {
		c.syncAll()
	}
	if err := c.shards[2].tx().Admit(Amounts{Bytes: 60, Uploads: 60}, a, Host("h")); err != nil {
		t.Fatal(err)
	}
}

func TestReportsAreIncremental(t *testing.T) {
	const shards, namespaces, active = 180, 30_000, 500
	c := newCluster(t, 1, shards, ReportPage)
	c.ledger().SetQuota(NamespaceDefault, bytesQuota(1<<40))
	write := func(namespace int) {
		want := Want{Account: Namespace(fmt.Sprint("tenant-", namespace)), Amounts: Amounts{Bytes: 20 << 20, Snapshots: 1}}
		if err := c.request(c.shards[c.random.IntN(shards)], want, nil); err != nil {
			t.Fatalf("a namespace that is far below its quota needs shard 0: %v", err)
		}
	}
	c.syncAll()
	for namespace := range 3 * namespaces {
		write(namespace % namespaces)
	}
	c.syncAll()
	if listed, _ := c.ledger().Namespaces("", "", 2*namespaces); len(listed) != namespaces || listed[0].Usage.Snapshots != 3 {
		t.Fatalf("%d namespaces are listed, such as %v", len(listed), listed[0])
	}

	c.reports = 0
	c.shards[0].writes = 0
	c.syncAll()
	if c.reports != 0 || c.shards[0].writes != 0 {
		t.Fatalf("idle shards reported %d accounts, and shard 0 wrote %d rows", c.reports, c.shards[0].writes)
	}
	for namespace := range active {
		write(namespace)
	}
	c.ledger().SetQuota(Namespace("tenant-7"), bytesQuota(1))
	c.syncAll()
	if c.reports != active {
		t.Fatalf("%d accounts were reported, where %d had changed", c.reports, active)
	}
}

func TestLingeringUsageEndsWithTheHorizon(t *testing.T) {
	c := newCluster(t, 1, 1, 10)
	s := c.shards[0]
	a := Host("h")
	hour := LingerFor.Milliseconds()
	s.tx().Charge(a, Upload(5).Plus(Upload(7)))
	s.tx().Linger(a, Upload(5))
	s.env.Lag = 1000 * hour // the clock is wild
	s.tx().Linger(a, Upload(7))
	for _, at := range []struct {
		horizon int64
		want    Amounts
	}{{hour, Upload(5).Plus(Upload(7))}, {hour + 1, Upload(7)}, {2*hour + 1, Amounts{}}} {
		s.env.Horizon = at.horizon
		c.sync(s)
		if got := c.ledger().total(a).sum.used; got != at.want {
			t.Fatalf("at %d the host uses %v, want %v", at.horizon, got, at.want)
		}
	}
	if rows := s.rows.Keys(); len(rows) != 1 { // the last report's
		t.Fatalf("these rows are left: %q", rows)
	}
}

func TestLingeringUsageEndsOnceWithItsRevokedCredential(t *testing.T) {
	c := newCluster(t, 1, 1, 10)
	s := c.shards[0]
	a := Namespace("n")
	for size, credential := range []string{"stolen", "", "stolen", "honest", "stolen"} {
		s.tx().Charge(a, Upload(int64(size)))
		s.tx().LingerUnlessRevoked(a, Upload(int64(size)), credential)
	}
	wantUsed := func(want Amounts) {
		t.Helper()
		c.sync(s)
		if got := c.ledger().total(a).sum.used; got != want {
			t.Fatalf("the namespace uses %v, want %v", got, want)
		}
	}
	var after []byte
	for first := true; first || after != nil; first = false {
		var keys [][]byte
		keys, after = s.tx().RevokedLingering(after, 2, func(id string) bool { return id != "honest" })
		s.tx().EndLingering(keys)
		s.tx().EndLingering(keys)
	}
	wantUsed(Upload(1).Plus(Upload(3)))
	s.env.Horizon = LingerFor.Milliseconds() + 1
	wantUsed(Amounts{})
}

func TestARecountFindsWrongCounts(t *testing.T) {
	c := newCluster(t, 1, 1, 10)
	s := c.shards[0]
	a := Namespace("a")
	s.tx().Charge(a, Amounts{Snapshots: 2})
	c.sync(s)
	problems := func(snapshots int64) []string {
		recount := NewRecount(s.tx().View)
		recount.Count(a, Amounts{Snapshots: snapshots})
		s.Scan(nil, []byte{0xff}, -1, recount.Row)
		return recount.Problems()
	}
	if found := problems(2); len(found) != 0 {
		t.Fatal(found)
	}
	s.Delete(shareKey(0, a))
	if found := problems(3); len(found) != 2 {
		t.Fatalf("a wrong balance and a wrong total gave %q", found)
	}
}
