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

// DescribeBase returns as much as LoadBase needs of what a head would say of a base.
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
	return Base{Ref: ref, Lineage: lineage, At: m.Point.At}, nil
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
