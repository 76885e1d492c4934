package memstore

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// spillName is the file with the bytes of the catalog's log. It only grows.
const spillName = "log-objects"

// A spill keeps the segments and bases of the catalog's log out of memory, since they are larger than the catalog itself.
type spill struct {
	*os.File
	size atomic.Int64
}

func (s *spill) open(dir string) (err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	s.File, err = os.OpenFile(filepath.Join(dir, spillName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := s.Stat()
	if err == nil {
		s.size.Store(info.Size())
	}
	return err
}

// take moves the bytes of an object that is not yet stored into the file, if they belong there.
func (s *spill) take(key string, o *object) error {
	if o.Data == nil || !strings.HasPrefix(key, s3.OwnPrefix) || !strings.Contains(key, "/log/") {
		return nil
	}
	o.SpillEnd = s.size.Add(int64(o.Size))
	_, err := s.WriteAt(o.Data, o.SpillEnd-int64(o.Size))
	o.Data = nil
	return err
}

// bytes is object.bytes for any object.
func (s *spill) bytes(o *object, buffer *[]byte) ([]byte, error) {
	if o.SpillEnd == 0 {
		return o.bytes(buffer), nil
	}
	data := make([]byte, o.Size)
	_, err := s.ReadAt(data, o.SpillEnd-int64(o.Size))
	return data, err
}
