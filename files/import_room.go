package files

import (
	"fmt"
	"io"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
)

// ErrScratchBudget says that an import would pass its ImportOptions.ScratchBudget.
var ErrScratchBudget = fmt.Errorf("%w: unpacking the image needs more room than an import may take", api.DoesNotFit)

// A budgetedFile refuses to be written more than so many bytes.
type budgetedFile struct {
	file  io.WriterAt
	left  int64
	admit func(bytes int64) error // may be nil
}

// withinScratchBudget limits the disk to half of a budget. The packed layers may need the other half.
func (o ImportOptions) withinScratchBudget(disk io.WriterAt) io.WriterAt {
	if o.ScratchBudget == 0 {
		return disk
	}
	return &budgetedFile{disk, o.ScratchBudget / 2, o.BeforeUnpacking}
}

func (f *budgetedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.left -= int64(len(p))
	if f.left < 0 {
		return 0, ErrScratchBudget
	}
	if f.admit != nil {
		if err := f.admit(int64(len(p))); err != nil {
			return 0, err
		}
	}
	return f.file.WriteAt(p, offset)
}

// A roomMakingFile calls makeRoom before each write.
type roomMakingFile struct {
	layer.Scratch
	makeRoom func(bytes int64)
}

func (j *job) makingRoom(file layer.Scratch) layer.Scratch {
	if j.makeRoom == nil {
		return file
	}
	return roomMakingFile{file, j.makeRoom}
}

func (f roomMakingFile) WriteAt(p []byte, offset int64) (int, error) {
	f.makeRoom(int64(len(p)))
	return f.Scratch.WriteAt(p, offset)
}
