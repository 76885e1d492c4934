package server

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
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
	contentType := strings.ToLower(req.Header.Get("Content-Type"))
	isJSON := strings.Contains(contentType, "json")
	if !isJSON && req.ContentLength >= 0 && req.ContentLength <= maxRequest {
		return nil
	}
	body, err := io.ReadAll(io.LimitReader(req.Body, maxRequest+1))
	if err != nil {
		return api.Errorf(api.Unavailable, "reading the request: %v", err)
	}
	req.Body = io.NopCloser(bytes.NewReader(body))
	if isJSON && len(body) <= maxRequest {
		body = unwrap(contentType, body)
	}
	if len(body) > maxRequest {
		return api.Errorf(api.InvalidArgument, "request: it is larger than 1 MiB; layer bytes go to the store, not to a node")
	}
	name := strings.ReplaceAll(strings.TrimPrefix(req.URL.Path, "/"), "/", ".")
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	if method, ok := found.(protoreflect.MethodDescriptor); ok && isJSON {
		if err := protojson.Unmarshal(body, dynamicpb.NewMessage(method.Input())); err != nil {
			return api.Errorf(api.InvalidArgument, "request: it is not a %s in JSON: %v", method.Input().Name(), err)
		}
	}
	return nil
}

// unwrap takes JSON out of gRPC's frame and out of gzip, if it is in them.
func unwrap(contentType string, body []byte) []byte {
	const frameHeader = 5
	if strings.HasPrefix(contentType, "application/grpc") {
		body = body[min(frameHeader, len(body)):]
	}
	if !bytes.HasPrefix(body, []byte("\x1f\x8b")) {
		return body
	}
	if unzipped, err := gzip.NewReader(bytes.NewReader(body)); err == nil {
		body, _ = io.ReadAll(io.LimitReader(unzipped, maxRequest+1)) // Connect refuses what is damaged
	}
	return body
}
