package cli

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/keyring"
)

func onlyError[T any](load func(string) (T, error)) func(string) error {
	return func(path string) error {
		_, err := load(path)
		return err
	}
}

func TestFilesThatWereSavedOnWindowsAreRead(t *testing.T) {
	const node = `url = "http://127.0.0.1:1"
founders = ["http://127.0.0.1:1"]
dir = "/var/lib/tidemark"
[[store]]
url = "http://127.0.0.1:2"
bucket = "bucket"
`
	dir := t.TempDir()
	err := certs.Init(dir)
	if err == nil {
		_, err = certs.Issue(dir, certs.Order{Role: certs.Host, Name: "web", Valid: time.Hour}, filepath.Join(dir, "host.pem"))
	}
	if err := errors.Join(err,
		onlyError(keyring.AddMaster)(filepath.Join(dir, "master.key")),
		os.WriteFile(filepath.Join(dir, "node.toml"), []byte(node), 0o600),
		os.WriteFile(filepath.Join(dir, "cluster.json"), []byte(`{"nodes": [{"url": "http://127.0.0.1:1"}]}`+"\n"), 0o600),
	); err != nil {
		t.Fatal(err)
	}
	for name, load := range map[string]func(string) error{
		"host.pem":       onlyError(certs.Load),
		"master.key":     onlyError(keyring.AddMaster),
		"node.toml":      onlyError(config.Load),
		"cluster.json":   onlyError(clusterfile.Load),
		certs.PublicFile: onlyError(func(path string) (any, error) { return client.Config{Authority: path}.HTTP() }),
	} {
		text, readErr := os.ReadFile(filepath.Join(dir, name))
		for _, saved := range []encoding.Encoding{
			unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
		} {
			data, err := saved.NewEncoder().Bytes(bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n")))
			path := filepath.Join(t.TempDir(), name)
			// The second load reads what the first may have written.
			if err := errors.Join(readErr, err, os.WriteFile(path, data, 0o600), load(path), load(path)); err != nil {
				t.Errorf("%s in %v: %v", name, saved, err)
			}
		}
	}
}
