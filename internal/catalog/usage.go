package catalog

import (
	"errors"
	"fmt"
	"math"

	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file tells package tenants what the rules have added and removed. A quota can
// only refuse a new layer, snapshot, name or holder, so no invariant rests on any of it.

// tenantReader and tenantWriter are a View and a Tx as package tenants sees them.
type (
	tenantReader View
	tenantWriter Tx
)

func (r *tenantReader) Get(k []byte) ([]byte, bool) { return (*View)(r).raw(k) }
func (r *tenantReader) Damaged(k []byte)            { (*View)(r).damaged(k) }

func (r *tenantReader) Scan(from, to []byte, limit int, visit func(k, data []byte)) {
	(*View)(r).scan(from, to, limit, func(k key, data []byte) { visit(k, data) })
}

func (w *tenantWriter) Get(k []byte) ([]byte, bool) { return w.raw(k) }
func (w *tenantWriter) Damaged(k []byte)            { w.damaged(k) }
func (w *tenantWriter) Put(k, data []byte)          { w.writes.Put(k, data) }
func (w *tenantWriter) Delete(k []byte)             { w.writes.Delete(k) }
func (w *tenantWriter) NewSerial() uint64           { return (*Tx)(w).newSerial() }

func (w *tenantWriter) Scan(from, to []byte, limit int, visit func(k, data []byte)) {
	(*tenantReader)(&w.View).Scan(from, to, limit, visit)
}

// Usage returns a view of usage and quotas.
func (v *View) Usage() tenants.View { return tenants.View{Rows: (*tenantReader)(v)} }

// Tenants returns this decision's access to usage and quotas.
func (tx *Tx) Tenants() tenants.Tx {
	s := tx.State
	return tenants.NewTx((*tenantWriter)(tx), tenants.Env{
		Shard: tx.shard, Shards: s.Shards, ColdStart: s.Ownership.coldStart,
		Horizon: s.Horizon, Lag: tx.env.Now - tx.env.Window - s.Horizon,
		Changed: &s.memo.changed, Denied: tx.NoRoom,
	})
}

// withinQuota returns a refusal, or a *tenants.NeedRoom that leaves the request undecided, or nil.
func (tx *Tx) withinQuota(asked tenants.Amounts, accounts ...tenants.Account) error {
	err := tx.Tenants().Admit(asked, accounts...)
	if exceeded, ok := errors.AsType[*tenants.Exceeded](err); ok {
		return fmt.Errorf("%v; %w", exceeded, QuotaExceeded)
	}
	return err
}

// A Payer is who a layer is charged to.
type Payer struct {
	Namespace string // "" is the default one
	Host      string // only until the layer is sealed; "" if it is not known
}

func (p Payer) accounts() []tenants.Account {
	accounts := []tenants.Account{tenants.Namespace(p.Namespace), tenants.Host(p.Host)}
	if p.Host == "" {
		return accounts[:1]
	}
	return accounts
}

// uploads returns what the layers of a request count as until they are sealed.
func (req *Add) uploads() (sum tenants.Amounts) {
	for _, spec := range req.Specs {
		sum = sum.Plus(tenants.Upload(spec.Size))
	}
	return sum
}

// charge returns what a layer that is not deleted counts as, in each of its payer's accounts.
func (l *Layer) charge() tenants.Amounts {
	if l.neverSealed {
		return tenants.Upload(l.Spec.Size)
	}
	return tenants.Amounts{tenants.Bytes: l.Spec.Size}
}

// storedBytes is 0 for a layer that was never sealed, whose bytes may never have been uploaded.
func (l *Layer) storedBytes() int64 {
	if l.neverSealed {
		return 0
	}
	return l.Spec.Size
}

// countLayer charges for a new layer.
func (tx *Tx) countLayer(l *Layer) {
	tx.State.Counts.Layers++
	tx.State.Counts.Bytes += l.storedBytes()
	for _, a := range l.payer.accounts() {
		tx.Tenants().Charge(a, l.charge())
	}
}

// countSealing turns an open upload into stored bytes. The caller then stores the layer.
func (tx *Tx) countSealing(l *Layer) {
	upload := l.charge()
	if l.payer.Host != "" {
		tx.Tenants().Charge(tenants.Host(l.payer.Host), upload.Negated())
	}
	l.neverSealed = false
	l.payer.Host = ""
	tx.State.Counts.Bytes += l.Spec.Size
	tx.Tenants().Charge(tenants.Namespace(l.payer.Namespace), l.charge().Minus(upload))
}

// uncountLayer ends the charge for a layer that is deleted. An abandoned upload goes on
// counting for a while, because its URL still works.
func (tx *Tx) uncountLayer(l *Layer) {
	tx.State.Counts.Layers--
	tx.State.Counts.Bytes -= l.storedBytes()
	for _, a := range l.payer.accounts() {
		if l.neverSealed {
			tx.Tenants().Linger(a, l.charge())
		} else {
			tx.Tenants().Charge(a, l.charge().Negated())
		}
	}
}

var (
	oneSnapshot = tenants.Amounts{tenants.Snapshots: 1}
	oneName     = tenants.Amounts{tenants.Names: 1}
	oneHolder   = tenants.Amounts{tenants.Holders: 1}
)

// ChangePolicy changes a quota or a retention rule, once for each token. A retry that comes
// late must not undo a later change. It runs on shard 0.
func (tx *Tx) ChangePolicy(req Request, change func(tenants.Tx)) error {
	return tx.changeOnce(req, func() error {
		if err := tx.mayIssue(); err != nil { // a rule's version must be as unique as an ID
			return err
		}
		change(tx.Tenants())
		return nil
	})
}

// changeOnce is once for a request that makes nothing.
func (tx *Tx) changeOnce(req Request, change func() error) error {
	rec, err := tx.once(req, func() (record, error) { return record{outcome: changed}, change() })
	if err == nil && rec.outcome != changed {
		return TokenMismatch
	}
	return err
}

// RecountUsage reads the whole shard as it was at one moment, and says where its counts
// differ from what it has.
func (v *View) RecountUsage() (problems []string) {
	recount := tenants.NewRecount(v.Usage())
	var state State
	var storedBytes int64
	v.scan(in(tableName), in(tenants.TableRecords).end(), math.MaxInt, func(k key, data []byte) {
		switch k[0] {
		case tableState:
			v.decode(k, data, &state)
		case tenants.TableBalances, tenants.TableRecords:
			recount.Row(k, data)
		default:
			storedBytes += v.recountRow(recount, k, data)
		}
	})
	problems = recount.Problems()
	if storedBytes != state.Counts.Bytes {
		problems = append(problems, fmt.Sprintf("its sealed layers have %d bytes, and it counts %d", storedBytes, state.Counts.Bytes))
	}
	return problems
}

// recountRow returns the stored bytes of the row's layer, if it is one. Damaged rows are left to AuditPage.
func (v *View) recountRow(recount *tenants.Recount, k key, data []byte) (storedBytes int64) {
	switch k[0] {
	case tableLayer:
		l := Layer{ID: v.layerID(k.lastSerial())}
		if decode(data, &l) && !l.isLink && !l.stray && l.State != Deleted {
			for _, a := range l.payer.accounts() {
				recount.Count(a, l.charge())
			}
			return l.storedBytes()
		}
	case tableSnapshot:
		s := Snapshot{ID: ids.Snapshot{Shard: v.shard, Serial: k.lastSerial()}}
		if decode(data, &s) && !s.Deleted {
			recount.Count(tenants.Namespace(s.Namespace), oneSnapshot)
		}
	case tableName:
		recount.Count(tenants.OwnerOfName(k.textAt(1)), oneName)
	case tableHolder:
		var h Holder
		if decode(data, &h) && !h.Fenced && h.Host != "" {
			recount.Count(tenants.Host(h.Host), oneHolder)
		}
	}
	return 0
}
