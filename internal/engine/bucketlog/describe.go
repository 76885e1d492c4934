package bucketlog

import (
	"context"
	"encoding/json"
	"strings"
)

// These are for a salvage, which has only a listing to go by. Nothing vouches for such an object but its own envelope.

// IsBase reports whether an object lists the parts of a base.
func IsBase(name string) bool { return strings.HasSuffix(name, ".base") }

// IsSegment reports whether an object is a segment.
func IsSegment(name string) bool { return strings.HasSuffix(name, ".segment") }

// DescribeBase returns as much as LoadBase needs of what a head would say of a base, and its time if it records that.
func (a Archive) DescribeBase(ctx context.Context, name string) (Base, error) {
	ref, contents, err := a.readByName(ctx, name)
	if err != nil {
		return Base{}, err
	}
	var m manifest
	if err := json.Unmarshal(contents, &m); err != nil {
		return Base{}, a.corrupt(name, "%v", err)
	}
	lineage, _ := LineageOf(name)
	return Base{Ref: ref, Lineage: lineage, At: m.Point.At, Taken: m.Taken}, nil
}

// DescribeSegment returns what a head would say of a segment.
func (a Archive) DescribeSegment(ctx context.Context, name string) (Segment, error) {
	ref, contents, err := a.readByName(ctx, name)
	if err != nil {
		return Segment{}, err
	}
	var header segmentHeader
	if _, err := decodeHeader(contents, &header); err != nil {
		return Segment{}, a.corrupt(name, "%v", err)
	}
	return Segment{Ref: ref, After: header.After, End: header.End}, nil
}

// IsSavedHead reports whether an object is the copy of a head that a salvage, or the lineage after a hole, has replaced.
func IsSavedHead(name string) bool { return strings.HasSuffix(name, ".head") }

// SaveHead makes a copy of a head, which is the only object that has the last entries of its lineage.
// The copy is trimmed with that lineage.
func (a Archive) SaveHead(h Head, unique string) (Object, error) {
	return a.object(objectName(h.Lineage, h.End.Index, unique, "head"), encodeRun(new([]byte), h, h.TailStart(), h.Tail))
}

// These end the names of heads that were saved without their keys. The second is a list of the head and its increments.
const unopenedHead, unopenedChain = "unopened.head", "unopened-chain.head"

// SaveUnopenedHead is SaveHead for a head whose key is lost, and may be found again. It keeps the stored bytes.
func SaveUnopenedHead(stored []byte, chain Chain, lineage uint64, unique string) Object {
	kind := unopenedHead
	if chain.Len() > 0 {
		kind = unopenedChain
		stored, _ = json.Marshal(append([]Object{{Data: stored}}, chain.objects...)) // these fields cannot fail
	}
	return Object{refTo(objectName(lineage, 0, unique, kind), stored), stored}
}

func (a Archive) readUnopenedHead(ctx context.Context, name string) (Head, error) {
	stored, err := a.readStored(ctx, name)
	if err != nil {
		return Head{}, err
	}
	objects := []Object{{Data: stored}}
	if strings.HasSuffix(name, unopenedChain) {
		if err := json.Unmarshal(stored, &objects); err != nil || len(objects) == 0 {
			return Head{}, a.corrupt(name, "it is no list of objects")
		}
	}
	h, err := a.OpenHead(objects[0].Data)
	if err == nil {
		h, err = a.plusStored(h, objects[1:])
	}
	if lineage, _ := LineageOf(name); err == nil && h.Lineage != lineage {
		return Head{}, a.corrupt(name, "it is the head of lineage %d", h.Lineage)
	}
	h.Record = ""
	return h, err
}

// ReadSavedHead returns the head that SaveHead or SaveUnopenedHead was given, without its record.
func (a Archive) ReadSavedHead(ctx context.Context, name string) (Head, error) {
	if strings.HasSuffix(name, "."+unopenedHead) || strings.HasSuffix(name, "."+unopenedChain) {
		return a.readUnopenedHead(ctx, name)
	}
	_, contents, err := a.readByName(ctx, name)
	if err != nil {
		return Head{}, err
	}
	return a.decodeHead(name, "", contents)
}
