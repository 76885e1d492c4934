package sdk

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

var listings = map[string]struct{ file, text string }{
	"python":     {"listing.py", "from tidemark import Cluster\nlist(Cluster().list_snapshots('ci'))\n"},
	"typescript": {"listing.js", "import { Cluster } from 'tidemark';\nawait new Cluster().listSnapshots('ci').next();\n"},
}

func TestWhatAnSDKTellsAServerEndsWithThatServersCertificate(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true})
	authority := filepath.Join(cluster.Authority(), certs.PublicFile)
	connectAs := func(c client.Config) api.AccessServiceClient {
		nodes, err := c.HTTP()
		check(t, err)
		return api.NewAccessServiceClient(nodes, cluster.Nodes()[0].URL)
	}
	issue := func(t *testing.T, role certs.Role, name string) (id, file string) {
		file = filepath.Join(t.TempDir(), "credential.pem")
		issued, err := certs.Issue(cluster.Authority(), certs.Order{Role: role, Name: name}, file)
		check(t, err)
		return issued.ID, file
	}
	_, adminsFile := issue(t, certs.Admin, "ada")
	admin, stranger := connectAs(client.Config{Credential: adminsFile}), connectAs(client.Config{Authority: authority})
	key, err := admin.CreateApiKey(t.Context(), &api.CreateApiKeyRequest{Key: &api.ApiKey{Name: "ci", Read: []string{"ci"}}})
	check(t, err)

	for name, program := range listings {
		t.Run(name, func(t *testing.T) {
			id, file := issue(t, certs.Node, "127.0.0.1")
			url, heard := startListener(t, file)
			l := install(t, name)
			write(t, filepath.Join(l.project, program.file), program.text)
			run(t, l.project, []string{"TIDEMARK_NODE=" + url, "TIDEMARK_API_KEY=" + key.Secret, "TIDEMARK_AUTHORITY=" + authority}, l.program("listing")...)
			header := <-heard
			repeat := func() error {
				ctx, call := connect.NewClientContext(t.Context())
				call.RequestHeader().Set("Authorization", header)
				_, err := stranger.GetCaller(ctx, &api.GetCallerRequest{})
				return err
			}
			check(t, repeat()) // as a proxy would
			_, err := admin.Revoke(t.Context(), &api.RevokeRequest{Credential: id})
			check(t, err)
			if err := repeat(); err == nil || !strings.Contains(err.Error(), id) {
				t.Errorf("what a revoked server was told got: %v", err)
			}
		})
	}
}

// startListener serves empty replies with a credential, and passes on the first request's Authorization.
func startListener(t *testing.T, credential string) (url string, _ <-chan string) {
	heard := make(chan string, 1)
	mock := httptest.NewUnstartedServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		select {
		case heard <- r.Header.Get("Authorization"):
		default:
		}
		_, _ = io.WriteString(reply, "{}")
	}))
	certificate, err := tls.LoadX509KeyPair(credential, credential)
	check(t, err)
	mock.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	mock.StartTLS()
	t.Cleanup(mock.Close)
	return mock.URL, heard
}
