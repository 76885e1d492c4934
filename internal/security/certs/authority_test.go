package certs

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheIssuedFileMayBeInUTF16(t *testing.T) {
	file := filepath.Join(t.TempDir(), IssuedFile)
	if err := os.WriteFile(file, []byte("\xff\xfea\x00\t\x00"), 0o600); err != nil {
		t.Fatal(err)
	}
	if isListed, err := IsListed(file, "a"); err != nil || !isListed {
		t.Errorf("got %v, %v", isListed, err)
	}
}
