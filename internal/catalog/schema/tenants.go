package schema

import "github.com/tidemark/tidemark/internal/catalog/tenants"

// tenantReader and tenantWriter are a View and a Tx as package tenants sees them.
type (
	tenantReader View
	tenantWriter Tx
)

func (r *tenantReader) Get(k []byte) ([]byte, bool) { return (*View)(r).read(k) }
func (r *tenantReader) Buffers() (k, value []byte)  { return r.key[:0], r.value[:0] }
func (r *tenantReader) Damaged(k []byte)            { (*View)(r).FailDamaged(k) }

func (r *tenantReader) Scan(from, to []byte, limit int, visit func(k, data []byte)) {
	(*View)(r).Scan(from, to, limit, func(k Key, data []byte) { visit(k, data) })
}

func (w *tenantWriter) Get(k []byte) ([]byte, bool) { return w.read(k) }
func (w *tenantWriter) Buffers() (k, value []byte)  { return w.key[:0], w.value[:0] }
func (w *tenantWriter) Damaged(k []byte)            { w.FailDamaged(k) }
func (w *tenantWriter) Put(k, data []byte)          { (*Tx)(w).put(k, data) }
func (w *tenantWriter) Delete(k []byte)             { (*Tx)(w).DeleteRow(k) }
func (w *tenantWriter) NewSerial() uint64           { return (*Tx)(w).NewSerial() }

func (w *tenantWriter) Scan(from, to []byte, limit int, visit func(k, data []byte)) {
	(*tenantReader)(&w.View).Scan(from, to, limit, visit)
}

// Usage returns a view of usage and quotas.
func (v *View) Usage() tenants.View { return tenants.View{Rows: (*tenantReader)(v)} }

// Tenants returns this decision's access to usage and quotas.
func (tx *Tx) Tenants() tenants.Tx {
	s := tx.State
	return tenants.NewTx((*tenantWriter)(tx), tenants.Env{
		Shard: tx.Shard, Shards: s.Shards, ColdStart: s.Ownership.ColdStart,
		Horizon: s.Horizon, Lag: tx.Env.Now - s.Reached(tx.Env.Window),
		Changed: &s.Cache.changed, Denied: tx.NoRoom,
	})
}

// Accounts returns the accounts that the payer's layer is charged to.
func (p Payer) Accounts() []tenants.Account {
	accounts := []tenants.Account{tenants.Namespace(p.Namespace), tenants.Host(p.Host)}
	if p.Host == "" {
		return accounts[:1]
	}
	if p.OnlyHost {
		return accounts[1:]
	}
	return accounts
}
