package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/files"
)

func TestPushNamesABackingFileThatItLacks(t *testing.T) {
	const image = "QFI\xfb" + "\x00\x00\x00\x03" + "\x00\x00\x00\x00\x00\x00\x00\x14" + "\x00\x00\x00\x04" + "base"
	overlay := files.File{Name: "disk", Path: filepath.Join(t.TempDir(), "overlay")}
	if err := os.WriteFile(overlay.Path, []byte(image), 0o600); err != nil {
		t.Fatal(err)
	}
	var alone, together strings.Builder
	warnOfBackingFiles(&alone, []files.File{overlay})
	warnOfBackingFiles(&together, []files.File{overlay, {Name: "base", Path: os.DevNull}})
	if !strings.Contains(alone.String(), `overlay on "base"`) || together.Len() > 0 {
		t.Errorf("it said %q without the base, and %q with it", &alone, &together)
	}
}
