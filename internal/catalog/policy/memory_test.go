package policy_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
)

func TestFullMemoryRefusesOnlyLargeNamespaces(t *testing.T) {
	const allowedRows = 10
	space, err := scratch.Open(t.TempDir(), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer space.Close()
	full := engine.Crowding{Level: cluster.Full, Allowance: allowedRows * tenants.RowWeight}
	tx := new(schema.NewTx(space.NewTable(), &schema.State{Cache: &schema.Cache{}}, schema.Env{Crowding: full}))
	want := func(namespace string, refusal error) {
		t.Helper()
		for what, err := range map[string]error{
			"a layer":                 policy.AdmitUploads(tx, []schema.Spec{{}}, schema.Payer{Namespace: namespace}, false),
			"a snapshot or a sandbox": policy.WithinQuota(tx, policy.OneSnapshot, tenants.Namespace(namespace)),
			"a name":                  policy.WithinQuota(tx, policy.OneName, tenants.Namespace(namespace)),
		} {
			if !errors.Is(err, refusal) {
				t.Errorf("%s in %q got %v, want %v", what, namespace, err, refusal)
			}
		}
	}

	labelled := &schema.Snapshot{Namespace: "labels", Labels: []schema.Label{{Name: "a", Value: strings.Repeat("x", 2000)}}}
	policy.CountSnapshot(tx, labelled)
	policy.CountSnapshot(tx, &schema.Snapshot{Namespace: "small"})
	sealed := &schema.Layer{Payer: schema.Payer{Namespace: "layers"}}
	for range allowedRows {
		policy.CountLayer(tx, sealed)
		policy.ChargeSnapshots(tx, "sandboxes", 1)
		tx.Tenants().Charge(tenants.Namespace("names"), policy.OneName)
	}
	for _, large := range []string{"labels", "layers", "sandboxes", "names"} {
		want(large, schema.CatalogFull)
	}
	want("small", nil)

	policy.UncountSnapshot(tx, labelled)
	want("labels", nil)
	policy.UncountLayer(tx, sealed)
	want("layers", nil)

	tx.Env.Crowding = full.With(engine.Crowding{Level: cluster.Exhausted})
	want("small", schema.CatalogFull)
	if err := policy.AdmitRule(tx, "empty"); !errors.Is(err, schema.CatalogFull) {
		t.Errorf("a rule for an empty namespace got %v", err)
	}
	if err := policy.WithinQuota(tx, policy.OneHolder, tenants.Host("host")); err != nil {
		t.Errorf("a holder got %v", err)
	}
}
