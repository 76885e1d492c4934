package server

import (
	"context"
	"go/ast"
	"go/parser"
	"go/printer"
	"go/token"
	"go/types"
	"hash/crc32"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// batchableMethods returns the names of the methods of calls that a batch may pass by.
func batchableMethods() map[string]bool {
	names := map[string]bool{"Heartbeat": true, "AnswerRollCall": true}
	local := &Local{Shard: &shard.Shard{}}
	for m := range reflect.TypeFor[calls]().Methods() {
		input := m.Type.In(m.Type.NumIn() - 1)
		if input.String() != "*api."+m.Name+"Request" {
			continue
		}
		if local.NewCall(reflect.New(input.Elem()).Interface().(proto.Message)) != nil {
			names[m.Name] = true
		}
	}
	return names
}

func TestTheRouteOfABatchableCallAddsNoStep(t *testing.T) {
	unseen := batchableMethods()
	if !unseen["Pin"] {
		t.Fatalf("only these are batched: %v", unseen)
	}
	paths, _ := filepath.Glob("*.go") // The pattern is valid.
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, declared := range file.Decls {
			f, isFunc := declared.(*ast.FuncDecl)
			if !isFunc || f.Recv == nil {
				continue
			}
			if types.ExprString(f.Recv.List[0].Type) == "calls" && (onlyRoutes(f) || isAsReviewed(t, f)) {
				delete(unseen, f.Name.Name)
			}
		}
	}
	for name := range unseen {
		t.Errorf("calls.%s does more than route, and a batched call would skip that", name)
	}
}

// reviewedRoutes do more than route, but nothing that a batch needs. Each has a checksum of its code without
// comments. If you change one, make sure that a batched call may skip what you add, and then put in the new checksum.
var reviewedRoutes = map[string]uint32{
	"Pin":            0x881f79f4, // It only finds the shard of a new sandbox. A batch does the same, with forShard.
	"GetSandbox":     0x0f60f873, // It only finds the shard of a name. Such a call is never batched, since shardOf refuses it.
	"LookUpSource":   0x5f5bf84c, // It only shares the questions that this node asks. A batch has other nodes' questions.
	"GetName":        0x92bf232e, // It adds no check. A node that does not lead shard 0 may use a lease, or ask the name's copies.
	"DeleteSnapshot": 0x9777349c, // It only dates a call that it may relay. A batched call is never relayed.
}

func isAsReviewed(t *testing.T, f *ast.FuncDecl) bool {
	want, isReviewed := reviewedRoutes[f.Name.Name]
	if !isReviewed {
		return false
	}
	var code strings.Builder
	if err := printer.Fprint(&code, token.NewFileSet(), f.Body); err != nil {
		t.Fatal(err)
	}
	got := crc32.ChecksumIEEE([]byte(strings.Join(strings.Fields(code.String()), "")))
	if got != want {
		t.Errorf("calls.%s has changed since its review, and its checksum is now %#x; see reviewedRoutes", f.Name.Name, got)
	}
	return true
}

func onlyRoutes(f *ast.FuncDecl) bool {
	first, returns := f.Body.List[0].(*ast.ReturnStmt)
	want := strings.ReplaceAll("via((*Local).NAME, (*peer).NAME).routed(ctx, c, req)", "NAME", f.Name.Name)
	return returns && types.ExprString(first.Results[0]) == want
}

func TestACallTakesTheSameStepsOutsideABatch(t *testing.T) {
	n := startBatchedNode(t)
	n.bucket.gated.Store(false)
	refusing := via(func(*Local, context.Context, *api.ReleaseRequest) (*api.ReleaseResponse, error) {
		return nil, api.Errorf(api.NotFound, "the method was called")
	}, nil)
	for _, forAnother := range []bool{false, true} {
		req := &api.ReleaseRequest{Hold: ids.Hold{Holder: 1, Serial: 1}.String(), ForAnother: forAnother}
		_, batched := n.client.Release(t.Context(), req)
		_, alone := refusing.routed(t.Context(), calls{Router: n.Router}, req)
		if api.ReasonOf(batched) != api.ReasonOf(alone) {
			t.Errorf("%v gets %v in a batch, and %v alone", req, batched, alone)
		}
	}
}
