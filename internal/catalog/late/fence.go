package late

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// An Attestation is a caller's word that some holders are dead, as in a fence, or in a release for another holder.
type Attestation struct {
	holders []uint32
	request *catalog.Request // nil if it has no token
}

// NewAttestation takes a token that may be empty.
func NewAttestation(token string, holders ...uint32) (Attestation, error) {
	if token == "" {
		return Attestation{holders: holders}, nil
	}
	parsed, err := ids.ParseToken(token)
	if err != nil {
		return Attestation{}, api.Errorf(api.InvalidArgument, "token: %v", err)
	}
	digest := sha256.Sum256(fmt.Append(nil, "attest", holders))
	return Attestation{holders: holders, request: &catalog.Request{Token: parsed, Digest: digest}}, nil
}

// Accept returns nil if the holders' holds may be ended. It runs on shard 0.
//
// Heard is what their heartbeats say now: nil for silence, schema.HolderAlive, or another error if it is too early to
// tell. The first try that is decided speaks for all the token's tries (I8). So one that arrives
// while a living host is briefly cut off gets the refusal that its caller has had.
func (a Attestation) Accept(tx *catalog.Tx, heard error) error {
	if a.request == nil {
		return a.acceptWithoutToken(tx, heard)
	}
	_, err := tx.DecideOnce(*a.request, func() (schema.TokenRecord, error) {
		return schema.TokenRecord{Outcome: schema.OutcomeChanged}, heard
	})
	return err
}

var errNeedsToken = api.Errorf(api.InvalidArgument, "token: an earlier request with no token got holder_alive, and this could be a late try of it; "+
	"give a token, as the SDKs and the command line do from 0.4 on, or pass --even-if-alive")

// acceptWithoutToken treats all the requests with no token for one holder as tries of one call, since nothing tells them apart.
func (a Attestation) acceptWithoutToken(tx *catalog.Tx, heard error) error {
	unfenced := slices.DeleteFunc(slices.Clone(a.holders), func(holder uint32) bool {
		return tx.Has(schema.Table(schema.TableFenced).Holder(holder))
	})
	if len(unfenced) == 0 {
		return nil
	}
	if errors.Is(heard, schema.HolderAlive) {
		for _, holder := range unfenced {
			tx.PutKey(schema.RefusedFenceKey(holder))
		}
		return heard
	}
	wasRefused := slices.ContainsFunc(unfenced, func(holder uint32) bool { return tx.Has(schema.RefusedFenceKey(holder)) })
	if heard == nil && wasRefused {
		return errNeedsToken
	}
	return heard
}
