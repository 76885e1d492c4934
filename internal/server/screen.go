package server

import (
	"bytes"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/tidemark/tidemark/api"
)

const maxRequest = 1 << 20

// screen refuses requests that are too big or are bad JSON. Connect would
// refuse them too, but with no reason, and the first as if it were overload.
func screen(next http.Handler) http.Handler {
	errors := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if err := check(req); err != nil {
			_ = errors.Write(w, req, err) // the client has gone
			return
		}
		next.ServeHTTP(w, req)
	})
}

func check(req *http.Request) error {
	isJSON := strings.HasPrefix(req.Header.Get("Content-Type"), "application/json") && req.Header.Get("Content-Encoding") == ""
	if !isJSON && req.ContentLength >= 0 && req.ContentLength <= maxRequest {
		return nil
	}
	body, err := io.ReadAll(io.LimitReader(req.Body, maxRequest+1))
	if err != nil {
		return api.Errorf(api.Unavailable, "reading the request: %v", err)
	}
	if len(body) > maxRequest {
		return api.Errorf(api.InvalidArgument, "request: it is larger than 1 MiB; layer bytes go to the store, not to a node")
	}
	req.Body = io.NopCloser(bytes.NewReader(body))
	name := strings.ReplaceAll(strings.TrimPrefix(req.URL.Path, "/"), "/", ".")
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	if method, ok := found.(protoreflect.MethodDescriptor); ok && isJSON {
		if err := lenient.Unmarshal(body, dynamicpb.NewMessage(method.Input())); err != nil {
			return api.Errorf(api.InvalidArgument, "request: it is not a %s in JSON: %v", method.Input().Name(), err)
		}
	}
	return nil
}
