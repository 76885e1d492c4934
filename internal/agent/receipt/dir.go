package receipt

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

// Life is the least time for which a receipt is kept.
const Life = 24 * time.Hour

// A Dir is the path of a directory that has a file for each receipt.
type Dir string

// Besides those of its tokens, a volume has receipts under these keys.
const (
	OpenKey       = "open"
	SuspensionKey = "suspension"
)

// KeyOf returns a file's name for a token, or any other text.
func KeyOf(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:16])
}

// Path returns the file of a key's receipt.
func (d Dir) Path(key string) string { return filepath.Join(string(d), key) }

// Read returns a key's receipt, or nil if it has none.
func (d Dir) Read(key string) (*Receipt, error) {
	text, err := os.ReadFile(d.Path(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	r := &Receipt{}
	if err := json.Unmarshal(text, r); err != nil {
		return nil, err
	}
	return r, nil
}

// OfToken is Read for a token. The empty token has no receipt.
func (d Dir) OfToken(token string) (*Receipt, error) {
	if token == "" {
		return nil, nil
	}
	r, err := d.Read(KeyOf(token))
	if err != nil {
		return nil, fmt.Errorf("the outcome of the token %q cannot be read, so use a new token: %w", token, err)
	}
	return r, nil
}

// Write makes or replaces a receipt, durably and in one step.
func (d Dir) Write(key string, r *Receipt) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if err := dirs.Make(string(d)); err != nil {
		return err
	}
	return dirs.WriteFile(d.Path(key), text)
}

// Create is Write for a receipt that nobody reads yet, and that need not outlast the boot.
func (d Dir) Create(key string, r *Receipt) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	return os.WriteFile(d.Path(key), text, 0o600)
}

// DropOld removes the receipts that are older than Life, except for the latest few. It
// ignores errors, since a receipt that stays does no harm.
func (d Dir) DropOld(spared int) {
	entries, _ := os.ReadDir(string(d))
	if len(entries) <= spared {
		return
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && entry.Name() != OpenKey {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, file := range files[min(spared, len(files)):] {
		if time.Since(file.ModTime()) > Life {
			_ = os.Remove(d.Path(file.Name()))
		}
	}
}
