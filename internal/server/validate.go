package server

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/limit"
)

const maxRequest = 1 << 20

// validate counts a call's memory against its caller's account, and refuses a request that is too
// big or is bad JSON. Connect would refuse those too, but with no reason, and would report one that
// is too big as overload.
func validate(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		call := &meteredCall{ResponseWriter: w, account: limit.AccountOf(req.Context()), procedure: req.URL.Path}
		defer call.release()
		message, err := call.admit(req)
		if err != nil {
			call.release()
			refuse(w, req, err)
			return
		}
		req.Body = io.NopCloser(bytes.NewReader(message))
		next.ServeHTTP(call, req)
	})
}

var errorWriter = connect.NewErrorWriter()

// refuse reads the rest of the body first. Otherwise a client that is still sending would see a broken connection instead of the reason.
func refuse(w http.ResponseWriter, req *http.Request, err error) {
	_, _ = io.CopyN(io.Discard, req.Body, maxRequest)
	_ = errorWriter.Write(w, req, err) // the client has gone
}

// A meteredCall remembers what one call has taken from its caller's account.
type meteredCall struct {
	http.ResponseWriter
	account   *limit.Account
	procedure string
	reserved  int
}

func (c *meteredCall) reserve(bytes int) error {
	if err := c.account.ReserveFor(c.procedure, bytes); err != nil {
		return err
	}
	c.reserved += bytes
	return nil
}

func (c *meteredCall) release() {
	c.account.Release(c.reserved)
	c.reserved = 0
}

// Write counts a reply for as long as its caller takes to read it.
func (c *meteredCall) Write(reply []byte) (int, error) {
	c.account.Charge(len(reply))
	defer c.account.Release(len(reply))
	return c.ResponseWriter.Write(reply)
}

// Flush is needed by gRPC.
func (c *meteredCall) Flush() {
	_ = http.NewResponseController(c.ResponseWriter).Flush() // the client has gone
}

// admit reads and returns the request's body, and reserves all the memory that decoding it will
// take.
func (c *meteredCall) admit(req *http.Request) ([]byte, error) {
	procedure := req.URL.Path
	input := inputOf(procedure)
	if input == nil || req.Method != http.MethodPost {
		return nil, nil // Connect refuses it
	}
	if err := c.reserve(limit.CallCost(procedure)); err != nil {
		return nil, err
	}
	body, err := c.read(req.Body, api.Unavailable)
	if err != nil {
		return nil, err
	}
	contentType := strings.ToLower(req.Header.Get("Content-Type"))
	message, err := c.unwrap(contentType, body)
	if err != nil {
		return nil, err
	}

	isJSON := strings.Contains(contentType, "json")
	var values int
	if isJSON {
		values = limit.JSONValues(message)
	} else {
		values = limit.ProtoValues(message, input.Descriptor())
	}
	cost, err := limit.DecodingCost(procedure, len(message), values)
	if err != nil {
		return nil, err
	}
	if err := c.reserve(cost + len(message)); err != nil { // Connect makes a copy
		return nil, err
	}
	if isJSON {
		if err := protojson.Unmarshal(message, input.New().Interface()); err != nil {
			return nil, api.Errorf(api.InvalidArgument, "request: it is not a %s in JSON: %v", input.Descriptor().Name(), err)
		}
	}
	return body, nil
}

// inputOf returns the type of a procedure's request, or nil if there is no such procedure.
func inputOf(procedure string) protoreflect.MessageType {
	name := strings.ReplaceAll(strings.TrimPrefix(procedure, "/"), "/", ".")
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	method, ok := found.(protoreflect.MethodDescriptor)
	if !ok {
		return nil
	}
	input, _ := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
	return input
}

// read reads a request, and reserves memory only as the bytes arrive. So a request that stalls
// holds only about as much as it has sent. If r fails, the error has the given reason.
func (c *meteredCall) read(r io.Reader, failure api.Reason) ([]byte, error) {
	var data []byte
	for len(data) <= maxRequest {
		if len(data) == cap(data) {
			more := min(max(len(data), 512), maxRequest+1-len(data))
			if err := c.reserve(more); err != nil {
				return nil, err
			}
			data = append(make([]byte, 0, len(data)+more), data...)
		}
		n, err := r.Read(data[len(data):cap(data)])
		data = data[:len(data)+n]
		if err == io.EOF && len(data) <= maxRequest {
			return data, nil
		}
		if err != nil && err != io.EOF {
			return nil, api.Errorf(failure, "reading the request: %v", err)
		}
	}
	return nil, api.Errorf(api.InvalidArgument, "request: it is larger than 1 MiB; layer bytes go to the store, not to a node")
}

// unwrap takes a message out of gRPC's frame and out of gzip, if it is in them.
func (c *meteredCall) unwrap(contentType string, body []byte) ([]byte, error) {
	const frameHeader = 5 // a byte of flags, and the length
	if strings.HasPrefix(contentType, "application/grpc") {
		// Connect would decode a second message before it refused it.
		if len(body) < frameHeader || int(binary.BigEndian.Uint32(body[1:])) != len(body)-frameHeader {
			return nil, api.Errorf(api.InvalidArgument, "request: it is not exactly one gRPC message")
		}
		body = body[frameHeader:]
	}
	if !bytes.HasPrefix(body, []byte("\x1f\x8b")) { // no JSON or protobuf starts like this
		return body, nil
	}
	unzipped, err := gzip.NewReader(bytes.NewReader(body))
	if err != nil {
		return nil, api.Errorf(api.InvalidArgument, "reading the request: %v", err)
	}
	return c.read(unzipped, api.InvalidArgument)
}
