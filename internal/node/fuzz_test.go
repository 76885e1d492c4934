package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/node"
)

// FuzzEveryCall sends any request, as protobuf and as JSON, to any call of any
// service of a real node. The node must never panic, not even where it recovers.
// It finds the calls in the descriptors, so it covers new ones by itself.
func FuzzEveryCall(f *testing.F) {
	methods := allMethods()
	for _, procedure := range slices.Sorted(maps.Keys(methods)) {
		f.Add(procedure, []byte(nil))
		for _, number := range []int64{0, 1, -1} {
			seed, err := proto.Marshal(example(methods[procedure].Input(), number))
			check(f, err)
			f.Add(procedure, seed)
		}
	}
	target := startNode(f)
	f.Fuzz(func(t *testing.T, procedure string, data []byte) {
		method := methods[procedure]
		if method == nil {
			return
		}
		before := panics.Last()
		if target.stale {
			// An earlier input may have rightly stopped grants, say by listing a shard
			// that nobody runs. Then the old things must do.
			// The seeds do not, so they must all find things that exist.
			if flag.Lookup("test.fuzz").Value.String() == "" {
				check(t, target.furnish(t.Context(), time.Minute))
			} else {
				_ = target.furnish(t.Context(), 2*time.Second)
			}
		}
		request := dynamicpb.NewMessage(method.Input())
		if proto.Unmarshal(data, request) == nil {
			target.fillIn(request)
			data, _ = proto.Marshal(request) // it has just been decoded
			text, _ := protojson.Marshal(request)
			target.post(t, procedure, "application/json", text)
		}
		target.post(t, procedure, "application/proto", data)
		if panics.Last() != before {
			t.Errorf("%s panicked on %v", panics.Last().In, request)
		}
	})
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func allMethods() map[string]protoreflect.MethodDescriptor {
	all := map[string]protoreflect.MethodDescriptor{}
	protoregistry.GlobalFiles.RangeFilesByPackage("tidemark.v1", func(file protoreflect.FileDescriptor) bool {
		for s := range file.Services().Len() {
			service := file.Services().Get(s)
			for m := range service.Methods().Len() {
				method := service.Methods().Get(m)
				all[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())] = method
			}
		}
		return true
	})
	return all
}

// example sets every field: each number to the given one, and each string to the field's own name.
func example(of protoreflect.MessageDescriptor, number int64) *dynamicpb.Message {
	m := dynamicpb.NewMessage(of)
	for i := range of.Fields().Len() {
		switch field := of.Fields().Get(i); {
		case field.IsMap():
			m.Mutable(field).Map().Set(exampleValue(field.MapKey(), number).MapKey(), exampleValue(field.MapValue(), number))
		case field.IsList():
			m.Mutable(field).List().Append(exampleValue(field, number))
		default:
			m.Set(field, exampleValue(field, number))
		}
	}
	return m
}

func exampleValue(field protoreflect.FieldDescriptor, number int64) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return protoreflect.ValueOf(example(field.Message(), number))
	case protoreflect.StringKind:
		return protoreflect.ValueOf(string(field.Name()))
	case protoreflect.BytesKind:
		return protoreflect.ValueOf(make([]byte, 16*(number+1)))
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(number != 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(number))
	case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
		return protoreflect.ValueOf(int32(number))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(uint32(number))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOf(uint64(number))
	case protoreflect.FloatKind:
		return protoreflect.ValueOf(float32(number))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOf(float64(number))
	}
	return protoreflect.ValueOf(number)
}

// A target is a node in this process, so that the fuzzer sees its coverage.
type target struct {
	url string
	sdk *client.Client
	// valid has what stands for a field's name in a request: mostly the ID of
	// something that exists.
	valid map[string]string
	stale bool // a call may have ended one of those things
}

func startNode(f *testing.F) *target {
	probe, err := net.Listen("tcp", "127.0.0.1:0")
	check(f, err)
	c := config.Default()
	c.URL = "http://" + probe.Addr().String()
	c.Founders = []string{c.URL}
	c.Dir = f.TempDir()
	c.Shards = 2
	c.CacheMiB = 32
	c.WithoutMasterKey = true
	c.Testing.Filler = true
	c.Stores = []config.Store{localtest.Bucket(f)}
	path := filepath.Join(f.TempDir(), "node.toml")
	check(f, c.Save(path))
	c, err = config.Load(path)
	check(f, err)
	check(f, probe.Close())

	var running sync.WaitGroup
	ctx := f.Context()
	running.Go(func() { _ = node.Run(ctx, c, slog.New(slog.DiscardHandler)) }) // if it fails, so do the calls
	f.Cleanup(running.Wait)
	sdk, err := client.New(client.Config{Nodes: c.Founders})
	check(f, err)
	n := &target{url: c.URL, sdk: sdk}
	check(f, n.furnish(ctx, time.Minute))
	return n
}

// furnish makes a new holder, hold, layer and snapshot.
func (n *target) furnish(ctx context.Context, timeout time.Duration) error {
	n.stale = false
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	host, err := n.sdk.Register(ctx, "host", rand.Text())
	if err != nil {
		return err
	}
	draft, err := host.AddLayers(ctx, "", client.Bytes("disk", []byte("low tide")))
	if err != nil {
		return err
	}
	snapshot, err := draft.Publish(ctx, "namespace", nil)
	if err != nil {
		return err
	}
	hold, err := host.Pin(ctx, snapshot.Id)
	if err != nil {
		return err
	}
	n.valid = map[string]string{
		"holder": host.ID(), "hold": hold.ID(), "snapshot": snapshot.Id,
		"layer": snapshot.Head, "layers": snapshot.Head, "head": snapshot.Head, "parent": snapshot.Head,
		"sha256": strings.Repeat("0", 64), "name": "app:1", "page_token": "",
	}
	return nil
}

// fillIn replaces the strings that name a field, so that requests get past the first checks.
func (n *target) fillIn(m protoreflect.Message) {
	n.valid["token"] = ids.NewToken().String()
	fill := func(v protoreflect.Value) protoreflect.Value {
		switch value := v.Interface().(type) {
		case protoreflect.Message:
			n.fillIn(value)
		case string:
			if valid, found := n.valid[value]; found {
				return protoreflect.ValueOf(valid)
			}
		}
		return v
	}
	for field, value := range m.Range {
		if field.IsList() {
			for i := range value.List().Len() {
				value.List().Set(i, fill(value.List().Get(i)))
			}
		} else if !field.IsMap() {
			m.Set(field, fill(value))
		}
	}
}

func (n *target) post(t *testing.T, procedure, contentType string, body []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond) // some calls rightly wait
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, n.url+procedure, bytes.NewReader(body))
	check(t, err)
	req.Header.Set("Content-Type", contentType)
	reply, err := http.DefaultClient.Do(req)
	if ctx.Err() != nil {
		return
	}
	check(t, err)
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body) // only so that the connection is used again
	if reply.StatusCode == http.StatusOK && endsThings(procedure) {
		n.stale = true
	}
}

func endsThings(procedure string) bool {
	return strings.Contains(procedure, "Fence") || strings.Contains(procedure, "/Release") || strings.Contains(procedure, "/Delete")
}
