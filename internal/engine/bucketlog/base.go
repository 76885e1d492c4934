package bucketlog

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
)

// baseVersion says how a base's parts hold the rows. In version 1 each part is an engine.Batch
// that puts some rows, and the keys rise from the first part to the last.
const baseVersion = 1

// A Base names a copy of the rows at a position (B4). The object that it names lists its parts.
type Base struct {
	Ref
	Lineage uint64          `json:"lineage"`
	At      engine.Position `json:"at"`
	Taken   int64           `json:"taken"` // in Unix milliseconds
	Rows    int64           `json:"rows"`
	Size    int64           `json:"size"`   // of the rows, before they are compressed
	Stored  int64           `json:"stored"` // the size of the parts in the bucket
	// Key is the version of the key with which it was begun. It is 0 for one from before row format 12, which is under FirstKey.
	Key uint32 `json:"key,omitempty"`
}

// IsUnder reports whether a base was begun with a version of the key.
func (b Base) IsUnder(key uint32) bool { return max(b.Key, FirstKey) == max(key, FirstKey) }

type manifest struct {
	Version int          `json:"version"`
	Point   engine.Point `json:"point"`
	Parts   []Ref        `json:"parts"`
	Taken   int64        `json:"taken,omitempty"` // Bases of row format 11 lack it.
}

// A BaseWriter makes the objects of one base. The caller uploads them.
type BaseWriter struct {
	archive  Archive
	unique   string
	base     Base
	manifest manifest
}

// NewBase begins a base of the rows at a point, at a time in Unix milliseconds.
func (a Archive) NewBase(lineage uint64, unique string, point engine.Point, taken int64) *BaseWriter {
	return &BaseWriter{
		archive: a, unique: unique,
		base:     Base{Lineage: lineage, At: point.At, Taken: taken, Key: a.CurrentKey()},
		manifest: manifest{Version: baseVersion, Point: point, Taken: taken},
	}
}

func (w *BaseWriter) name(kind string) string {
	return objectName(w.base.Lineage, w.base.At.Index, w.unique, kind)
}

// Part makes the next part from a batch that puts so many rows.
func (w *BaseWriter) Part(rows *engine.Batch, count int) (Object, error) {
	part, err := w.archive.object(w.name(fmt.Sprint("part", len(w.manifest.Parts))), rows.Bytes())
	if err != nil {
		return Object{}, err
	}
	w.manifest.Parts = append(w.manifest.Parts, part.Ref)
	w.base.Rows += int64(count)
	w.base.Size += int64(len(rows.Bytes()))
	w.base.Stored += int64(len(part.Data))
	return part, nil
}

// Finish makes the object that lists the parts.
func (w *BaseWriter) Finish() (Base, Object, error) {
	text, _ := json.Marshal(w.manifest) // these fields cannot fail
	object, err := w.archive.object(w.name("base"), text)
	w.base.Ref = object.Ref
	return w.base, object, err
}

func (a Archive) readManifest(ctx context.Context, base Base) (m manifest, _ error) {
	text, err := a.read(ctx, base.Ref)
	if err != nil {
		return m, err
	}
	err = json.Unmarshal(text, &m)
	switch {
	case m.Version > baseVersion:
		return m, a.damage(base.Name, fmt.Errorf("%w: it is a base of version %d", ErrFormat, m.Version))
	case err != nil:
		return m, a.corrupt(base.Name, "%v", err)
	case m.Point.At != base.At:
		return m, a.corrupt(base.Name, "it is at %v instead of %v", m.Point.At, base.At)
	}
	return m, nil
}
