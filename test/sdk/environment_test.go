package sdk

import (
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// TIDEMARK_API_KEY=$(cat key.txt) keeps the file's byte order mark and its CR.
func TestAnSDKsVariablesMayComeFromFilesThatWindowsHasSaved(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true})
	url := cluster.Nodes()[0].URL
	credential := filepath.Join(t.TempDir(), "credential.pem")
	_, err := certs.Issue(cluster.Authority(), certs.Order{Role: certs.Admin, Name: "ada"}, credential)
	check(t, err)
	admin, err := client.Config{Credential: credential}.HTTP()
	check(t, err)
	request := &api.CreateApiKeyRequest{Key: &api.ApiKey{Name: "ci", Read: []string{"ci"}}}
	key, err := api.NewAccessServiceClient(admin, url).CreateApiKey(t.Context(), request)
	check(t, err)
	environment := []string{
		"TIDEMARK_NODE=\ufeff" + url + "\r",
		"TIDEMARK_API_KEY=\ufeff" + key.Secret + "\r",
		"TIDEMARK_AUTHORITY=" + filepath.Join(cluster.Authority(), certs.PublicFile),
	}
	for name, program := range listings {
		t.Run(name, func(t *testing.T) {
			l := install(t, name)
			write(t, filepath.Join(l.project, program.file), program.text)
			run(t, l.project, environment, l.program("listing")...)
		})
	}
}

func TestAnSDKFindsTheClusterOfTheTutorial(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 1})
	for name, program := range listings {
		t.Run(name, func(t *testing.T) {
			l := install(t, name)
			write(t, filepath.Join(l.project, program.file), program.text)
			run(t, l.project, []string{"TIDEMARK_CLUSTER=" + cluster.Path()}, l.program("listing")...)
		})
	}
}
