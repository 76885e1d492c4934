package policy

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
)

// This file tells package tenants what the rules have added and removed. A quota can
// only refuse a new layer, snapshot, name or holder, so no invariant depends on any of it.

// WithinQuota returns a refusal unless an account's quota has room, and for a namespace the memory too.
// It may also leave the request undecided, with a *tenants.NeedRoom.
func WithinQuota(tx *schema.Tx, asked tenants.Amounts, account tenants.Account) error {
	if !account.IsHost() { // A host needs a holder even to read.
		if err := AdmitRows(tx, account); err != nil {
			return err
		}
	}
	return quotaAnswer(tx.Tenants().Admit(asked, account))
}

func quotaAnswer(err error) error {
	exceeded, ok := errors.AsType[*tenants.Exceeded](err)
	if !ok {
		return err
	}
	return fmt.Errorf("%v; %w", exceeded, schema.QuotaExceeded)
}

// AdmitUploads checks that memory and the payer's quotas have room for new layers, which count as uploads until they are sealed.
func AdmitUploads(tx *schema.Tx, specs []schema.Spec, payer schema.Payer, merge bool) error {
	if err := AdmitRows(tx, tenants.Namespace(payer.Namespace)); err != nil {
		return err
	}
	var sum tenants.Amounts
	for _, spec := range specs {
		sum = sum.Plus(tenants.Upload(spec.Size))
	}
	if merge {
		return quotaAnswer(tx.Tenants().AdmitMerge(sum, payer.Accounts()...))
	}
	return quotaAnswer(tx.Tenants().Admit(sum, payer.Accounts()...))
}

// UncountHolder ends a host's charge for a holder that has been fenced, after a delay.
func UncountHolder(tx *schema.Tx, h schema.Holder) {
	if h.Host != "" { // A holder that was recalled after a recovery was never counted.
		tx.Tenants().Linger(tenants.Host(h.Host), OneHolder)
	}
}

// LayerCharge returns what a layer that is not deleted counts as, in each of its payer's accounts.
func LayerCharge(l *schema.Layer) tenants.Amounts {
	if l.NeverSealed {
		return tenants.Upload(l.Spec.Size)
	}
	return tenants.Amounts{tenants.Bytes: l.Spec.Size}
}

// StoredBytes is 0 for a layer that was never sealed, whose bytes may never have been uploaded.
func StoredBytes(l *schema.Layer) int64 {
	if l.NeverSealed {
		return 0
	}
	return l.Spec.Size
}

// CountLayer charges for a new layer.
func CountLayer(tx *schema.Tx, l *schema.Layer) {
	tx.State.Counts.Layers++
	tx.State.Counts.Bytes += StoredBytes(l)
	for _, a := range l.Payer.Accounts() {
		tx.Tenants().ChargeWithBulk(a, LayerCharge(l), layerBulk(l))
	}
}

// CountSealing turns an open upload into stored bytes. The caller then stores the layer.
func CountSealing(tx *schema.Tx, l *schema.Layer) {
	namespace := tenants.Namespace(l.Payer.Namespace)
	upload := LayerCharge(l)
	if l.Payer.Host != "" {
		tx.Tenants().Charge(tenants.Host(l.Payer.Host), upload.Negated())
	}
	if l.Payer.OnlyHost {
		upload = tenants.Amounts{}
	}
	l.NeverSealed = false
	l.Payer = schema.Payer{Namespace: l.Payer.Namespace}
	tx.State.Counts.Bytes += l.Spec.Size
	tx.Tenants().ChargeWithBulk(namespace, LayerCharge(l).Minus(upload), layerBulk(l))
}

// UncountLayer ends the charge for a layer that is deleted. An abandoned upload goes on
// counting for a while, because its URL still works. An empty one does not, since
// its URL can store no byte. Each new volume has one, and would otherwise use up the room of all its host's tenants.
func UncountLayer(tx *schema.Tx, l *schema.Layer) {
	tx.State.Counts.Layers--
	tx.State.Counts.Bytes -= StoredBytes(l)
	for _, a := range l.Payer.Accounts() {
		if l.NeverSealed && l.Spec.Size > 0 {
			tx.Tenants().LingerUnlessRevoked(a, LayerCharge(l), l.Payer.Credential)
		} else {
			tx.Tenants().ChargeWithBulk(a, LayerCharge(l).Negated(), -layerBulk(l))
		}
	}
}

// ChargeSnapshots changes how many snapshots count against a namespace's quota.
func ChargeSnapshots(tx *schema.Tx, namespace string, change int64) {
	tx.Tenants().Charge(tenants.Namespace(namespace), tenants.Amounts{tenants.Snapshots: change})
}

// CountSnapshot charges for a snapshot, whether it is listed or in the trash.
func CountSnapshot(tx *schema.Tx, s *schema.Snapshot) {
	tx.Tenants().ChargeWithBulk(tenants.Namespace(s.Namespace), OneSnapshot, labelBulk(s))
}

// UncountSnapshot undoes CountSnapshot.
func UncountSnapshot(tx *schema.Tx, s *schema.Snapshot) {
	tx.Tenants().ChargeWithBulk(tenants.Namespace(s.Namespace), OneSnapshot.Negated(), -labelBulk(s))
}

// These are what a snapshot, a name and a holder count as.
var (
	OneSnapshot = tenants.Amounts{tenants.Snapshots: 1}
	OneName     = tenants.Amounts{tenants.Names: 1}
	OneHolder   = tenants.Amounts{tenants.Holders: 1}
)
