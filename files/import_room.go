package files

import (
	"fmt"
	"io"

	"github.com/tidemark/tidemark/api"
)

// ErrScratchBudget says that an import would pass its ImportOptions.ScratchBudget.
var ErrScratchBudget = fmt.Errorf("%w: unpacking the image needs more room than an import may take", api.DoesNotFit)

// A budgetedFile refuses to be written more than so many bytes.
type budgetedFile struct {
	file io.WriterAt
	left int64
}

// withinScratchBudget limits the disk to half of a budget. The packed layers may need the other half.
func withinScratchBudget(disk io.WriterAt, budget int64) io.WriterAt {
	if budget == 0 {
		return disk
	}
	return &budgetedFile{disk, budget / 2}
}

func (f *budgetedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.left -= int64(len(p))
	if f.left < 0 {
		return 0, ErrScratchBudget
	}
	return f.file.WriteAt(p, offset)
}
