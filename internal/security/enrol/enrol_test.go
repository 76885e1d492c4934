package enrol

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/security/certs"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeFile(t *testing.T, dir, name, text string) string {
	path := filepath.Join(dir, name)
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// startKubernetes imitates an API server that knows some tokens, and fails its first request.
func startKubernetes(t *testing.T) *Kubernetes {
	const bound = `"extra": {"authentication.kubernetes.io/pod-name": ["pod-1"], "authentication.kubernetes.io/node-name": ["machine-7"]}`
	review := func(account, audience, extra string) string {
		return fmt.Sprintf(`{"status": {"authenticated": true, "audiences": [%q], "user": {"username": "system:serviceaccount:%s", %s}}}`, audience, account, extra)
	}
	reviews := map[string]string{
		"host's":             review("tm:agent", Audience, bound),
		"node's":             review("tm:node", Audience, bound),
		"another's":          review("other:agent", Audience, bound),
		"for the API server": review("tm:agent", "https://kubernetes", bound),
		"unbound":            review("tm:agent", Audience, `"extra": {}`),
		"expired":            `{"status": {"user": {}, "error": "expired"}}`,
	}
	var requests atomic.Int32
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var question struct{ Spec struct{ Token string } }
		switch {
		case requests.Add(1) == 1, r.Header.Get("Authorization") != "Bearer issuer's":
			w.WriteHeader(http.StatusForbidden)
		case r.URL.Path == "/api/v1/nodes/machine-7":
			fmt.Fprint(w, `{"metadata": {"labels": {"topology.kubernetes.io/zone": "eu-1b"}}}`)
		case json.NewDecoder(r.Body).Decode(&question) == nil:
			fmt.Fprint(w, reviews[question.Spec.Token])
		}
	}))
	t.Cleanup(server.Close)
	account := t.TempDir()
	writeFile(t, account, "token", "issuer's")
	writeFile(t, account, "ca.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	kubernetes, err := connect(server.URL, account)
	check(t, err)
	return kubernetes
}

func TestAPodGetsOnlyTheCredentialThatItsTokenShows(t *testing.T) {
	authority := t.TempDir()
	check(t, certs.Init(authority))
	trusted := filepath.Join(authority, certs.PublicFile)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	issuer := &Issuer{
		Authority: authority, Kubernetes: startKubernetes(t), Log: slog.New(slog.DiscardHandler),
		HostAccount: "tm:agent", NodeAccount: "tm:node", NodeDomain: "nodes.tm.svc",
	}
	go issuer.Serve(t.Context(), listener, "127.0.0.1")
	url := "https://" + listener.Addr().String()

	for token, want := range map[string]string{"host's": "host machine-7 ", "node's": "node pod-1.nodes.tm.svc eu-1b"} {
		enrolment, err := Ask(t.Context(), url, trusted, writeFile(t, t.TempDir(), "token", token+"\n"))
		check(t, err)
		credential, err := certs.Load(writeFile(t, t.TempDir(), "credential.pem", enrolment.Credential))
		check(t, err)
		if got := fmt.Sprintf("%s %s %s", credential.Role, credential.Name, enrolment.Zone); got != want {
			t.Errorf("the %s token got %q", token, got)
		}
	}
	for _, token := range []string{"another's", "for the API server", "unbound", "expired"} {
		_, err := Ask(t.Context(), url, trusted, writeFile(t, t.TempDir(), "token", token))
		if err == nil || !strings.Contains(err.Error(), ErrRefused.Error()) {
			t.Errorf("a token that is %s got %v", token, err)
		}
	}

	stranger := t.TempDir()
	check(t, certs.Init(stranger))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := Ask(ctx, url, filepath.Join(stranger, certs.PublicFile), writeFile(t, stranger, "token", "host's")); err == nil {
		t.Error("a pod has trusted the issuer of another authority")
	}
}
