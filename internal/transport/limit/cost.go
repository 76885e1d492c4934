package limit

import (
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidemark/tidemark/api"
)

const (
	// callBytes is about what a call's goroutine and contexts take.
	callBytes = 8 << 10
	// listBytes is about what a page of a listing takes while it is put together.
	listBytes = 1 << 20
	// ruleBytes is about what a dry run or a prune keeps of a large namespace, with its reply.
	ruleBytes = 32 << 20
	// valueBytes is about the most that one value takes once it is decoded. An
	// empty message is two bytes on the wire, and a whole struct in memory.
	valueBytes = 160

	// maxValues is for RepositoryService, whose largest valid request has about 900.
	// Only admins and nodes may call the other services.
	maxValues = 4096

	repositoryCalls = "/" + api.RepositoryServiceName + "/"
)

// NeedsStore reports whether a call may wait for the store. Such calls pile up when
// the store is slow, so they have limits of their own.
func NeedsStore(procedure string) bool {
	switch procedure {
	case api.RepositoryServicePublishProcedure, api.RepositoryServiceSealProcedure,
		api.RepositoryServiceAddLayersProcedure, api.PeerServiceAddForwardedProcedure,
		api.RepositoryServiceRegisterHostProcedure, api.PeerServiceCheckCopyProcedure, api.PeerServiceCheckKeptProcedure,
		api.PeerServiceWitnessProcedure:
		return true
	}
	return false
}

// CallCost returns the memory that a call takes besides its request.
func CallCost(procedure string) int {
	if strings.HasPrefix(procedure, repositoryCalls+"List") {
		return listBytes
	}
	if procedure == api.TenantServicePlanRetentionProcedure || procedure == api.TenantServicePruneProcedure {
		return ruleBytes
	}
	return callBytes
}

// DecodingCost returns the memory that a request of so many bytes and values
// will take once it is decoded. It refuses one that no valid call could need.
func DecodingCost(procedure string, size, values int) (int, error) {
	if values > maxValues && strings.HasPrefix(procedure, repositoryCalls) {
		return 0, api.Errorf(api.InvalidArgument, "request: it has more than %d values", maxValues)
	}
	return size + values*valueBytes, nil
}

// ProtoValues counts the values in an encoded message, without allocating any.
// It stops at the first damage, as decoding will.
func ProtoValues(data []byte, message protoreflect.MessageDescriptor) int {
	return protoValues(data, message, 0)
}

func protoValues(data []byte, message protoreflect.MessageDescriptor, depth int) (values int) {
	const deepest = 16 // far deeper than any valid request; it bounds the recursion
	for len(data) > 0 {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		encoded := data[:size]
		data = data[size:]
		values++
		if wireType != protowire.BytesType {
			continue
		}
		field := message.Fields().ByNumber(number)
		switch {
		case field == nil, field.Kind() == protoreflect.StringKind, field.Kind() == protoreflect.BytesKind:
		case field.Message() != nil && depth < deepest:
			_, _, tagSize := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagSize:])
			values += protoValues(nested, field.Message(), depth+1)
		default: // such as packed numbers, which may take only one byte each
			values += size
		}
	}
	return values
}

// JSONValues returns a bound on the values in a JSON text. Each value but the
// first follows a comma or an opening bracket.
func JSONValues(text []byte) int {
	values := 1
	inString := false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			inString = !inString
		case inString && c == '\\':
			i++
		case !inString && (c == ',' || c == '[' || c == '{'):
			values++
		}
	}
	return values
}
