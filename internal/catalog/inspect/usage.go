package inspect

import (
	"fmt"
	"math"

	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// RecountUsage reads the whole shard as it was at one moment, and says where its counts
// differ from what it has.
func RecountUsage(v *schema.View) (problems []string) {
	recount := tenants.NewRecount(v.Usage())
	var state schema.State
	var storedBytes int64
	v.Scan(schema.Table(schema.TableSandbox), schema.Table(tenants.TableRecords).End(), math.MaxInt, func(k schema.Key, data []byte) {
		switch k[0] {
		case schema.TableState:
			v.DecodeRow(k, data, &state)
		case tenants.TableBalances, tenants.TableRecords:
			recount.Row(k, data)
		default:
			storedBytes += recountRow(v, recount, k, data)
		}
	})
	problems = recount.Problems()
	if storedBytes != state.Counts.Bytes {
		problems = append(problems, fmt.Sprintf("its sealed layers have %d bytes, and it counts %d", storedBytes, state.Counts.Bytes))
	}
	return problems
}

// recountRow returns the stored bytes of the row's layer, if it is one. Damaged rows are left to CheckPage.
func recountRow(v *schema.View, recount *tenants.Recount, k schema.Key, data []byte) (storedBytes int64) {
	switch k[0] {
	case schema.TableLayer:
		l := schema.Layer{ID: v.LayerID(k.LastSerial())}
		decoded := schema.Decode(data, &l)
		if decoded && !l.IsLink && !l.Orphan && l.State != schema.Deleted {
			for _, a := range l.Payer.Accounts() {
				recount.Count(a, policy.LayerCharge(&l))
			}
			return policy.StoredBytes(&l)
		}
	case schema.TableSnapshot:
		s := schema.Snapshot{ID: ids.Snapshot{Shard: v.Shard, Serial: k.LastSerial()}}
		decoded := schema.Decode(data, &s)
		if decoded && !s.Deleted {
			recount.Count(tenants.Namespace(s.Namespace), policy.OneSnapshot)
		}
	case schema.TableSandbox:
		var box schema.Sandbox
		if decoded := schema.Decode(data, &box); decoded {
			recount.Count(tenants.Namespace(box.Name.Namespace), policy.OneSnapshot)
		}
	case schema.TableTrash:
		var t schema.Trashed
		if decoded := schema.Decode(data, &t); decoded {
			recount.Count(tenants.Namespace(t.Snapshot.Namespace), policy.OneSnapshot)
		}
	case schema.TableUnnaming:
		var u schema.Unnaming
		if decoded := schema.Decode(data, &u); decoded {
			for _, name := range u.Names {
				recount.Count(tenants.OwnerOfName(name), policy.OneName)
			}
		}
	case schema.TableName:
		recount.Count(tenants.OwnerOfName(k.TextAt(1)), policy.OneName)
	case schema.TableHolder:
		var h schema.Holder
		decoded := schema.Decode(data, &h)
		if decoded && !h.Fenced && h.Host != "" {
			recount.Count(tenants.Host(h.Host), policy.OneHolder)
		}
	}
	return 0
}
