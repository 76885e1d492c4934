package client_test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// An expired or reused token may have made a snapshot, so a new one could make a second.
func TestAPublishGetsANewTokenOnlyAfterARefusalThatCanPass(t *testing.T) {
	for reason, wantNew := range map[api.Reason]bool{api.QuotaExceeded: true, api.LayerNotSealed: true, api.TokenExpired: false, api.TokenMismatch: false} {
		f, _, host := start(t)
		draft, err := host.AddLayers(patient(t), "", client.Bytes("disk", content))
		check(t, err)
		f.with(func() { f.fault = func(r request) bool { return r.name == "Publish" && r.refuse(reason) } })
		_, err = draft.Publish(patient(t), "", nil)
		wantError(t, err, reason)
		refused := draft.PublishRequest().Token
		f.with(func() { f.fault = nil })
		_, err = draft.Publish(patient(t), "", nil)
		check(t, err)
		if isNew := draft.PublishRequest().Token != refused; isNew != wantNew {
			t.Errorf("after %v, the token is new: %v", reason, isNew)
		}
	}
}
