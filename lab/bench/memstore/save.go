package memstore

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// savedName is the file that has a stopped store's filler, and then the entries of each stripe.
const savedName = "objects.gob"

func (b *bucket) save(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := renameio.TempFile(dir, filepath.Join(dir, savedName))
	if err != nil {
		return err
	}
	defer file.Cleanup()
	encoder := gob.NewEncoder(file)
	b.filler.mu.RLock()
	err = encoder.Encode(b.filler.state)
	b.filler.mu.RUnlock()
	for i := 0; i < len(b.stripes) && err == nil; i++ {
		err = encoder.Encode(b.stripes[i].appendListed(nil, "", "", math.MaxInt))
	}
	if err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

func (b *bucket) load(dir string) error {
	file, err := os.Open(filepath.Join(dir, savedName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	decoder := gob.NewDecoder(file)
	for err = decoder.Decode(&b.filler.state); err == nil; {
		var entries []entry
		err = decoder.Decode(&entries)
		for _, e := range entries {
			b.stripeOf(e.Key).objects.Set(e.Key, e.Object)
		}
	}
	if err != io.EOF {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	return nil
}
