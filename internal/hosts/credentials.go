package hosts

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// A host whose credential is refused cannot be heard, however well it is. Such a refusal may come in
// the TLS handshake of any node, and never reaches shard 0. So shard 0 stores the credential of each holder's heartbeats.

// credentialIn returns the credential of a heartbeat. It is zero if the cluster has none.
func credentialIn(req *api.HeartbeatRequest) (schema.Credential, error) {
	const longestID = 64
	c := req.GetCredential()
	if len(c.GetId()) > longestID || len(c.GetRoot()) > longestID {
		return schema.Credential{}, api.Errorf(api.InvalidArgument, "credential: leave it out, since nodes set it")
	}
	return schema.Credential{ID: c.GetId(), Root: c.GetRoot(), Expires: max(c.GetExpiresUnixMs(), 0)}, nil
}

// whyRefused says why nodes refuse a credential, or returns "".
func (f *Fencer) whyRefused(c schema.Credential) string {
	switch {
	case c.ID == "":
	case f.Detector.clock.Wall().After(time.UnixMilli(c.Expires)):
		return "has expired"
	case f.Revoked != nil && (f.Revoked(c.ID) || f.Revoked(c.Root)):
		return "is revoked"
	}
	return ""
}

// noteEndingCredentials finds the hosts that are still heard, and must renew their certificates.
func (w *Detector) noteEndingCredentials(all []schema.Watched, machines map[uint32]string) {
	var ending []string
	soon := w.clock.Wall().Add(certs.RenewWithin).UnixMilli()
	for _, h := range all {
		if h.SuspectSince == 0 && h.Credential.Expires < soon && certs.IsID(h.Credential.ID) {
			ending = append(ending, strconv.Quote(machines[h.Number]))
		}
	}
	slices.Sort(ending)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.mustRenew = nameSome(slices.Compact(ending))
}

func (w *Detector) credentialProblems() []*api.Problem {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mustRenew == "" {
		return nil
	}
	return []*api.Problem{{
		Kind:   "host_credential_ending",
		What:   fmt.Sprintf("the credential of %s expires within %d days", w.mustRenew, certs.RenewWithin/(24*time.Hour)),
		Advice: "Issue another with `tidemark certs issue`, and move it over the old file. Nothing needs a restart.",
	}}
}
