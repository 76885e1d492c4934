package files

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/layer"
)

// All inputs have one path, whose file is replaced again and again. So they must all be the same file.
func TestInputsAreOpenedAsOfOneMoment(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk")
	replace := func() {
		if err := errors.Join(os.WriteFile(path+".new", nil, 0o600), os.Rename(path+".new", path)); err != nil {
			t.Error(err)
		}
	}
	replace()
	var inputs []File
	for i := range 100 {
		inputs = append(inputs, File{Name: fmt.Sprint("disk", i), Path: path})
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 1000 {
			replace()
		}
	}()
	defer func() { <-done }()
	for range 100 {
		j := &job{}
		_, err := j.openAll(inputs)
		j.close()
		if errors.Is(err, layer.ErrChanged) {
			continue
		}
		if err != nil || !os.SameFile(j.inputs[0].before, j.inputs[len(inputs)-1].before) {
			t.Fatal("the inputs are of two moments, or failed:", err)
		}
	}
}
