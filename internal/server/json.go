package server

import (
	"bytes"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/strictjson"
)

// jsonCodec is protojson with a fast path for chains. On those, protojson would take longer than
// all the rest of the call (journal/stock-clients.md).
type jsonCodec struct{ strictjson.Codec }

func (c jsonCodec) Marshal(reply any) ([]byte, error) { return c.MarshalAppend(nil, reply) }

// MarshalAppend lets Connect lend a buffer.
func (jsonCodec) MarshalAppend(b []byte, reply any) ([]byte, error) {
	var chain []*api.Layer
	switch r := reply.(type) {
	case *api.PinResponse:
		chain = r.Chain
		reply = &api.PinResponse{
			Hold: r.Hold, Opened: r.Opened, Marks: r.Marks, Renewal: r.Renewal,
			PackedUrls: r.PackedUrls, PackedChain: r.PackedChain, EncryptionKey: r.EncryptionKey,
			Popular: r.Popular, Hot: r.Hot, PublishedUnixMs: r.PublishedUnixMs,
		}
	case *api.GetSnapshotResponse:
		chain = r.Chain
		reply = &api.GetSnapshotResponse{Snapshot: r.Snapshot, Intact: r.Intact, Hot: r.Hot}
	}
	b, err := protojson.MarshalOptions{}.MarshalAppend(b, reply.(proto.Message))
	if err != nil || len(chain) == 0 {
		return b, err
	}
	b = append(member(b[:len(b)-1], "chain"), '[')
	for _, l := range chain {
		b, err = appendLayer(b, l)
		if err != nil {
			return nil, err
		}
		b = append(b, ',')
	}
	return append(b[:len(b)-1], "]}"...), nil
}

// appendLayer appends a layer as JSON. It encodes the common case by hand, and leaves anything
// unusual to protojson.
func appendLayer(b []byte, l *api.Layer) ([]byte, error) {
	spec := l.Spec
	get := l.Transfer
	if spec.GetSize() == 0 || spec.PartSize != 0 || len(get.GetHeaders()) > 0 || !verbatim(spec.Kind) || !verbatim(get.GetUrl()) {
		return protojson.MarshalOptions{}.MarshalAppend(b, l)
	}
	b = text(text(append(b, '{'), "id", l.Id), "parent", l.Parent)
	b = text(append(member(b, "spec"), '{'), "kind", spec.Kind)
	b = append(text(text(b, "size", strconv.FormatInt(spec.Size, 10)), "sha256", spec.Sha256), '}')
	b = text(text(b, "state", api.LayerState_name[int32(l.State)]), "key", l.Key)
	if get != nil {
		b = append(text(append(member(b, "transfer"), '{'), "url", get.Url), '}')
	}
	return append(b, '}'), nil
}

// verbatim reports whether s is ASCII that JSON need not escape, as IDs, keys and checksums are.
func verbatim(s string) bool {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			return false
		}
	}
	return true
}

// member starts a member of the object that b has begun.
func member(b []byte, name string) []byte {
	if !bytes.HasSuffix(b, []byte("{")) {
		b = append(b, ',')
	}
	return append(append(append(b, '"'), name...), `":`...)
}

func text(b []byte, name, value string) []byte {
	if value == "" {
		return b
	}
	return append(append(append(member(b, name), '"'), value...), '"')
}
