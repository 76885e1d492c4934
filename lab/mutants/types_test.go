// The race detector would only slow this down.
//go:build !race

package mutants

import (
	"bytes"
	"encoding/json"
	"errors"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"
)

// A source is a package in which bugs are planted. The exported fields are those of `go list`.
type source struct {
	ImportPath, Export         string
	DepOnly                    bool
	GoFiles, CgoFiles, Imports []string

	positions *token.FileSet
	outlines  map[string]*ast.File // by path from the root; their functions have no bodies
	imported  map[string]*types.Package
}

func (s *source) Import(path string) (*types.Package, error) {
	if s.imported[path] == nil {
		return nil, errors.New("no package with a planted bug imports it")
	}
	return s.imported[path], nil
}

func packageOf(file string) string { return module + "/" + filepath.Dir(file) }

// listSources returns the mutants' packages and all that they need, by import path.
func listSources(t *testing.T, all []*mutant) map[string]*source {
	list := exec.Command("go", "list", "-deps", "-export", "-json=ImportPath,Export,DepOnly,GoFiles,CgoFiles,Imports")
	for _, m := range all {
		for _, e := range m.edits {
			list.Args = append(list.Args, packageOf(e.file))
		}
	}
	list.Stderr = t.Output()
	output, err := list.Output()
	check(t, err)
	sources := map[string]*source{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		s := new(source)
		check(t, decoder.Decode(s))
		sources[s.ImportPath] = s
	}
	return sources
}

func readSources(t *testing.T, sources map[string]*source) {
	positions := token.NewFileSet()
	compiled := importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(sources[path].Export) })
	imported := map[string]*types.Package{}
	for _, s := range sources {
		if s.DepOnly {
			continue
		}
		s.positions, s.imported, s.outlines = positions, imported, map[string]*ast.File{}
		dir, err := filepath.Rel(module, s.ImportPath)
		check(t, err)
		for _, path := range s.Imports {
			if path == "C" {
				continue
			}
			imported[path], err = compiled.Import(path)
			check(t, err)
		}
		for _, name := range append(s.GoFiles, s.CgoFiles...) {
			outline, err := parser.ParseFile(positions, filepath.Join(root, dir, name), nil, parser.SkipObjectResolution)
			check(t, err)
			for _, declaration := range outline.Decls {
				if function, ok := declaration.(*ast.FuncDecl); ok {
					function.Body = nil
				}
			}
			s.outlines[filepath.Join(dir, name)] = outline
		}
	}
}

// typeErrors returns the errors in one of the changed files. It finds none if the file's package imports another of them.
func (s *source) typeErrors(path string, changed map[string]string) (found error) {
	for other := range changed {
		if slices.Contains(s.Imports, packageOf(other)) {
			return nil
		}
	}
	var files []*ast.File
	for other, file := range s.outlines {
		if text, isChanged := changed[other]; isChanged {
			var err error
			file, err = parser.ParseFile(s.positions, other, text, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
		}
		files = append(files, file)
	}
	config := types.Config{Importer: s, FakeImportC: true, Error: func(err error) {
		if s.positions.Position(err.(types.Error).Pos).Filename == path {
			found = errors.Join(found, err)
		}
	}}
	_, _ = config.Check(s.ImportPath, s.positions, files, nil) // The outlines always have errors.
	return found
}

// An edit may still apply after a name that it uses has gone, or leave a variable unused.
func TestMutantsTypeCheck(t *testing.T) {
	all := load(t)
	sources := listSources(t, all)
	readSources(t, sources)
	var checks errgroup.Group
	checks.SetLimit(4)
	for _, m := range all {
		changed := m.apply(t)
		checks.Go(func() error {
			for path := range changed {
				if err := sources[packageOf(path)].typeErrors(path, changed); err != nil {
					t.Errorf("%s no longer builds; mend it in lab/mutants/testdata:\n%v", m.name, err)
				}
			}
			return nil
		})
	}
	check(t, checks.Wait())
}
