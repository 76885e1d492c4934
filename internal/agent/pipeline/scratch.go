package pipeline

import (
	"io"
	"os"

	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/internal/base/shortage"
	"github.com/tidemark/tidemark/layer"
)

// scratch is the temporary files of one layer.
type scratch struct {
	Options
	files []io.Closer
}

// add is a layer.Builder's NewScratch.
func (s *scratch) add() (layer.Scratch, error) {
	file, err := s.create()
	if err != nil {
		return nil, err
	}
	s.files = append(s.files, file)
	return neededScratch{file, s.Room}, nil
}

// addSpare is a layer.Builder's NewSpareScratch.
func (s *scratch) addSpare() (layer.Scratch, error) {
	file, err := s.create()
	if err != nil && !shortage.Caused(err) {
		return nil, err
	}
	spare := s.Room.NewScratch(file)
	s.files = append(s.files, spare)
	return spare, nil
}

// create returns a file that has no name.
func (s *scratch) create() (*os.File, error) {
	if err := s.Fault("make a scratch file"); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(s.ScratchDir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(s.ScratchDir, "")
	if err == nil {
		_ = os.Remove(file.Name()) // the next process removes what is left
	}
	return file, err
}

// close closes the files in the background, because freeing a file's pages takes a while.
func (s *scratch) close() {
	for _, file := range s.files {
		go file.Close()
	}
}

// A neededScratch has what a layer cannot make again, so it may use the disk's reserve.
type neededScratch struct {
	*os.File
	room *room.Disk
}

func (s neededScratch) WriteAt(p []byte, offset int64) (int, error) {
	s.room.Take(int64(len(p)))
	return s.room.WriteAt(s.File, p, offset)
}
