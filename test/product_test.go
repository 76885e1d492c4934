package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestTheProductImportsNothingOfTheLab(t *testing.T) {
	const module = "github.com/tidemark/tidemark/"
	args := []string{"list", "-deps"}
	for _, folder := range []string{"cmd", "internal", "api", "client", "files", "layer", "volume"} {
		args = append(args, module+folder+"/...")
	}
	listed, err := exec.Command("go", args...).Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, pkg := range strings.Fields(string(listed)) {
		if strings.HasPrefix(pkg, module+"lab/") {
			t.Errorf("the product imports %s", pkg)
		}
	}
}

func TestTheProductRefusesWhatIsOnlyForTheLab(t *testing.T) {
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	product := localtest.Binary(t)
	for _, command := range []string{"bench", "torture"} {
		w.wantText(w.run(w.command(product, command), 2), "unknown command")
		w.run(w.command(localtest.LabBinary(t), command, "--help"), 0)
	}

	rows := []*api.Filler{{Sha256: make([]byte, 32)}}
	_, err := w.sdk.Raw().LoadFiller(t.Context(), &api.LoadFillerRequest{Token: token(), Layers: rows})
	if err == nil || !strings.Contains(err.Error(), "tidemark-lab") {
		t.Errorf("LoadFiller was not refused as a call of the lab: %v", err)
	}

	const refusal = "only tidemark-lab accepts"
	node := w.cluster.Nodes()[0]
	settings, err := config.Load(node.Config)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "node.toml")
	for _, switches := range []config.Testing{{Filler: true}, {ClockFile: os.DevNull}, {FullMarkOnly: true}, {RecordEvery: time.Second}, {RebuildKiB: 1}, {ColdRows: true}, {WithoutLease: true}, {SteadyLeaders: true}} {
		settings.Testing = switches
		if err := settings.Save(path); err != nil {
			t.Fatal(err)
		}
		w.wantText(w.run(w.command(product, "serve", "--config", path), 1), refusal)
	}
	serve := w.command(product, "serve", "--config", node.Config)
	serve.Env = append(serve.Env, "TIDEMARK_SERVE_TESTING_FILLER=true")
	w.wantText(w.run(serve, 1), refusal)
}

func TestTheProgramThatHostsRunHasNoS3Server(t *testing.T) {
	listed, err := exec.Command("go", "list", "-deps", "../cmd/tidemark").Output()
	if err != nil {
		t.Fatal(err)
	}
	if strings.Contains(string(listed), "versitygw") {
		t.Error("tidemark links the local store's gateway, which belongs in tidemark-store")
	}
}
