package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/server/auth"
)

// revokingBucket lists one revoked credential.
type revokingBucket struct {
	auth.Bucket
	id string
}

func (b revokingBucket) Revoked(context.Context) ([]string, error) { return []string{b.id}, nil }

func TestAStartingNodeCallsNoPeerThatItKnowsToBeRevoked(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	check(certs.Init(dir))
	issue := func(name string) (id, file string) {
		file = filepath.Join(dir, name)
		who, err := certs.Issue(dir, certs.Order{Role: certs.Node, Name: "127.0.0.1"}, file)
		check(err)
		return who.ID, file
	}
	_, own := issue("own")
	_, honest := issue("honest")
	stolenID, stolen := issue("stolen")
	auth.New(auth.Options{Bucket: revokingBucket{id: stolenID}, Dir: dir, Log: slog.Default()}).Start(t.Context())

	n := &node{config: config.Node{URL: "https://127.0.0.1:1", Dir: dir, Credential: own}, log: slog.Default()}
	check(n.loadCredential(t.Context()))
	for _, file := range []string{honest, stolen} {
		certificate, err := tls.LoadX509KeyPair(file, file)
		check(err)
		peer := httptest.NewUnstartedServer(nil)
		peer.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
		peer.StartTLS()
		defer peer.Close()
		connection, err := tls.Dial("tcp", peer.Listener.Addr().String(), n.credential.ClientTLS())
		if err == nil {
			connection.Close()
		}
		if refused := err != nil; refused != (file == stolen) {
			t.Errorf("calling the %s peer gave %v", filepath.Base(file), err)
		}
	}
}
