package client_test

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/apikey"
)

func TestAGrantStaysUsedWhileItsAbandonedHoldIsReleased(t *testing.T) {
	f, c, host := start(t)
	key, err := apikey.Issue(make([]byte, 32), apikey.Claims{ID: apikey.NewID(), Name: "scheduler", Version: 1, Write: apikey.Scope{"acme"}, SignsGrants: true})
	check(t, err)
	grant, err := key.Sign(apikey.Grant{Host: "host", Token: ids.NewToken().String(), Snapshot: ids.Snapshot{Serial: 1}.String()})
	check(t, err)
	ctx, abandon := context.WithCancel(t.Context())
	defer abandon()
	repeated := make(chan struct{})
	f.inject(func(r request) bool {
		if r.name == "Release" {
			<-repeated
		}
		if r.name == "Pin" && ctx.Err() == nil {
			abandon()
			return r.hang()
		}
		return false
	})
	_, err = host.WithGrant(grant).Pin(ctx, "")
	wantError(t, err, context.Canceled)
	_, err = host.WithGrant(grant).Pin(t.Context(), "")
	close(repeated)
	wantError(t, err, client.ErrGrantUsed)
	wantError(t, err, api.NotGranted)
	if api.ReasonOf(err).Retryable() {
		t.Errorf("%v invites a retry", err)
	}
	check(t, c.Close(patient(t)))
	wantHolds(t, f, 1, 0)
}
