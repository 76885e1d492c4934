package format4

import (
	"fmt"
	"net/url"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/base/kvfile"
	"github.com/tidemark/tidemark/internal/ids"
)

// A record has the old IDs and the names that have been imported. The new repository forgets
// what is deleted from it, so without the record a repeat would undo those deletions.
type record struct {
	*kvfile.File
	path string
}

func openRecord(dir string, old ids.Repository) (record, error) {
	path := filepath.Join(dir, url.PathEscape(string(old))+".imported")
	file, err := kvfile.Open(path)
	if err != nil {
		return record{}, fmt.Errorf("opening the record of earlier imports, %s: %w", path, err)
	}
	return record{file, path}, nil
}

func (r record) has(what string) bool { return r.Has(url.PathEscape(what)) }

func (r record) add(what string) error {
	if r.has(what) {
		return nil
	}
	r.Set(url.PathEscape(what), []byte("imported"))
	return r.Sync()
}
