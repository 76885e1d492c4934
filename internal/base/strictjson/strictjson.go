// Package strictjson is the JSON codec of nodes and agents.
package strictjson

import (
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// A Codec replaces Connect's own codec of that name.
type Codec string

// Connect knows JSON by these two names.
const (
	Plain = "json"
	UTF8  = "json; charset=utf-8"
)

func (c Codec) Name() string { return string(c) }

// Unmarshal refuses unknown fields. Otherwise a request with a misspelt "parent" would silently
// start a new chain.
func (Codec) Unmarshal(data []byte, into any) error {
	return protojson.Unmarshal(data, into.(proto.Message))
}

func (Codec) Marshal(reply any) ([]byte, error) { return protojson.Marshal(reply.(proto.Message)) }
