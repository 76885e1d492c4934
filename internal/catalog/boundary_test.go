package catalog_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

// The catalog is several packages, so some names are exported that most code must not
// use. These tests enforce what the compiler cannot.

const (
	repository = "../.."
	catalogDir = "internal/catalog"
)

// eachNode visits the syntax of all Go files under a directory, except tests. It says
// where each node is, as "directory/file.go" and the name of the enclosing function.
func eachNode(t *testing.T, dir string, visit func(file, function string, node ast.Node)) {
	err := fs.WalkDir(os.DirFS(repository), dir, func(file string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), path.Join(repository, file), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range parsed.Decls {
			var function string
			if f, ok := declaration.(*ast.FuncDecl); ok {
				function = f.Name.Name
			}
			for node := range ast.Preorder(declaration) {
				visit(file, function, node)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// eachNodeThatCanImportTheCatalog is eachNode for all of the module's programs.
func eachNodeThatCanImportTheCatalog(t *testing.T, visit func(file, function string, node ast.Node)) {
	for _, dir := range []string{"cmd", "internal", "lab"} {
		eachNode(t, dir, visit)
	}
}

func TestOnlyTheRightCodeMakesProofs(t *testing.T) {
	// A function that makes a proof, or a literal of a proof, and the functions that may use it.
	allowed := map[string][]string{
		"NewCovered":  {"recovery.RecordWritten"},
		"Covered{}":   {"catalog.NewCovered", "catalog.Later"},
		"Recounted{}": {"catalog.clearCohorts"},
		"Committed{}": {"catalog.NewCommitted"},
		"Doomed{}":    {"catalog.doom"},
		"doom":        {"catalog.Doomed", "catalog.DoomedParents"},
		"DyingLink{}": {"catalog.DyingLinks"},
	}
	seen := map[string]bool{}
	eachNodeThatCanImportTheCatalog(t, func(file, function string, node ast.Node) {
		var made string
		switch n := node.(type) {
		case *ast.Ident:
			if n.Name != function && (n.IsExported() || path.Dir(file) == catalogDir) {
				made = n.Name
			}
		case *ast.CompositeLit:
			if n.Type != nil && len(n.Elts) > 0 {
				made = strings.TrimPrefix(types.ExprString(n.Type), "catalog.") + "{}"
			}
		case *ast.AssignStmt:
			for _, target := range n.Lhs {
				if strings.HasSuffix(types.ExprString(target), ".View") {
					t.Errorf("%s replaces a view, which could put uncommitted rows in a Committed", file)
				}
			}
		}
		makers, isProof := allowed[made]
		if !isProof {
			return
		}
		seen[made] = true
		maker := path.Base(path.Dir(file)) + "." + function
		if !strings.HasPrefix(file, catalogDir+"/") || !slices.Contains(makers, maker) {
			t.Errorf("%s uses %s in %s, and only %v may", file, made, function, makers)
		}
	})
	if len(seen) != len(allowed) {
		t.Errorf("found only %v; has something been renamed?", seen)
	}
}

func TestOnlyTheRulesWriteRows(t *testing.T) {
	writers := []string{"catalog", "schema", "policy", "registry", "names", "expiry", "recovery", "mend", "migrate", "sandbox", "late", "doubt", "intent", "synthetic"}
	// A method that skips the rules' checks, and the catalog's packages that may call it.
	allowed := map[string][]string{
		"PutRow":                  writers,
		"PutKey":                  writers,
		"DeleteRow":               writers,
		"PutLayer":                writers,
		"DecideOnce":              {"catalog", "sandbox", "late", "doubt", "names", "synthetic"},
		"PutTombstones":           {"catalog", "recovery"},
		"UnmarkMissing":           {"catalog", "recovery"},
		"CondemnRow":              {"catalog", "recovery", "mend"},
		"ReleaseHold":             {"catalog", "recovery"},
		"RecordFence":             {"catalog", "recovery", "mend"},
		"DeleteSnapshotRow":       {"catalog", "sandbox", "expiry"},
		"PutInTrash":              {"migrate"},
		"AddChild":                {"catalog", "synthetic"},
		"AttachLink":              {"catalog", "synthetic"},
		"PutSnapshot":             {"catalog", "sandbox", "synthetic"},
		"PutIntended":             {"intent"},
		"PutSnapshotRow":          writers,
		"PutSnapshotKeepingStamp": writers,
		"PutHoldRow":              {"catalog", "policy"},
		"DeleteHoldRow":           {"catalog"},
		"PutToken":                {"catalog", "synthetic"},
		"DeleteToken":             {"catalog"},
		"ForgetLayer":             {"catalog", "expiry"},
		"ForgetSnapshot":          {"expiry"},
		// These name, write and remove references. Whoever has a Reference can make its key.
		"Reference":        {"catalog", "schema", "inspect", "recovery", "migrate"},
		"PutReference":     {"catalog"},
		"PutReferenceWith": {"catalog"},
		"DeleteReference":  {"catalog", "recovery", "migrate"},
	}
	seen := map[string]bool{}
	eachNodeThatCanImportTheCatalog(t, func(file, _ string, node ast.Node) {
		inCatalog := strings.HasPrefix(file, catalogDir+"/")
		var changed []ast.Expr
		switch n := node.(type) {
		case *ast.SelectorExpr:
			callers, restricted := allowed[n.Sel.Name]
			if !restricted {
				return
			}
			seen[n.Sel.Name] = true
			if !inCatalog || !slices.Contains(callers, path.Base(path.Dir(file))) {
				t.Errorf("%s uses %s, and only the catalog's packages %v may", file, n.Sel.Name, callers)
			}
		case *ast.AssignStmt:
			changed = n.Lhs
		case *ast.IncDecStmt:
			changed = []ast.Expr{n.X}
		}
		for _, target := range changed {
			if !inCatalog && strings.Contains(types.ExprString(target), "tx.State") {
				t.Errorf("%s changes %s, and only the catalog's packages may", file, types.ExprString(target))
			}
		}
	})
	if len(seen) != len(allowed) {
		t.Errorf("found only %v; has something been renamed?", seen)
	}
}

func TestTheCatalogHasNoIOClockOrGoroutines(t *testing.T) {
	const module = "github.com/tidemark/tidemark/"
	pure := []string{
		"bytes", "cmp", "crypto/sha256", "encoding/base64", "encoding/binary", "encoding/json", "errors", "fmt", "iter", "hash/crc32", "hash/fnv",
		"maps", "math", "math/bits", "slices", "sort", "strconv", "strings", "time", "github.com/dustin/go-humanize",
		"google.golang.org/protobuf/proto", module + "api", module + "internal/engine", module + "internal/ids",
	}
	clocks := []string{"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.Tick", "time.NewTimer", "time.NewTicker"}
	eachNode(t, catalogDir, func(file, _ string, node ast.Node) {
		switch n := node.(type) {
		case *ast.GoStmt:
			t.Errorf("%s starts a goroutine", file)
		case *ast.SelectorExpr:
			if slices.Contains(clocks, types.ExprString(n)) {
				t.Errorf("%s uses %s", file, types.ExprString(n))
			}
		case *ast.ImportSpec:
			imported := strings.Trim(n.Path.Value, `"`)
			sibling, isSibling := strings.CutPrefix(imported, module+catalogDir)
			if !isSibling && !slices.Contains(pure, imported) {
				t.Errorf("%s imports %s, which is not known to be free of I/O", file, imported)
			}
			if isSibling && path.Dir(file) == catalogDir && sibling != "/schema" && sibling != "/policy" {
				t.Errorf("%s imports %s, and the safety rules may import only schema and policy", file, imported)
			}
		}
	})
}
