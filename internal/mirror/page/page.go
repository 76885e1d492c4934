// Package page runs on a shard's leader, and cuts its log into pages for a mirror.
//
// A page is a batch of writes, encrypted like the log. So a mirror stores rows that it cannot read, and
// depends on nothing in the log's layout. With each page comes what it does to layers, in the clear.
// Writes are blind, so a page may be applied to rows that already have some of it.
package page

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/events"
	"github.com/tidemark/tidemark/internal/ids"
)

// maxLogBytes is about how much of the log one page has.
const maxLogBytes = 16 << 20

// A Log is a shard's log, up to a head that the bucket has accepted.
type Log struct {
	bucketlog.Archive
	Head *bucketlog.Head
	// ShippedBelow is above the stamps that the head's record covers.
	ShippedBelow uint64
	// Now is a date, in Unix milliseconds, from after all that the head has.
	Now int64
	// Rows are the leader's.
	Rows *schema.View
}

// NewestBase describes the base from which a recovery would start.
func (l Log) NewestBase(ctx context.Context) (*api.MirrorBase, error) {
	base, found := l.Head.Base()
	if !found {
		return nil, bucketlog.ErrNoBase
	}
	parts, point, err := l.CountParts(ctx, base)
	if err != nil {
		return nil, err
	}
	place, err := l.placeAt(point, 0)
	detail, _ := json.Marshal(base) // its fields cannot fail
	return &api.MirrorBase{Place: place, Parts: uint32(parts), Detail: detail}, err
}

func (l Log) placeAt(point engine.Point, counter uint64) (*api.MirrorPlace, error) {
	place := &api.EventPlace{
		Lineage: l.Head.Lineage, Term: point.At.Term, Index: point.At.Index, Epoch: point.Guard.Epoch, Seq: point.Guard.Seq, Counter: counter,
	}
	if err := events.NameHistory(place, l.Head); err != nil {
		return nil, err
	}
	detail, err := proto.Marshal(place)
	return &api.MirrorPlace{Index: place.Index, Detail: detail}, err
}

// OfBase returns one part of a base as a page.
func (l Log) OfBase(ctx context.Context, req *api.ReadMirrorPageRequest) (*api.MirrorPage, error) {
	var base bucketlog.Base
	err := json.Unmarshal(req.Base.Detail, &base)
	if err != nil || !bucketlog.IsBase(base.Name) || req.Part >= req.Base.Parts {
		return nil, api.Errorf(api.InvalidArgument, "base: give one from FindMirrorBase, and one of its parts")
	}
	rows, err := l.ReadPart(ctx, base, int(req.Part))
	if err != nil {
		return unlessBroken(err)
	}
	page := &api.MirrorPage{Name: BaseName(req.Chain, base.At.Index, int(req.Part))}
	err = rows.Each(func(_ engine.Op, key, value []byte) error {
		layer, err := l.layerIn(key, value)
		switch layer.State {
		case schema.Open:
			page.Open = append(page.Open, layer.ID.Serial)
		case schema.Sealed:
			page.Sealed = append(page.Sealed, describe(layer))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	page.Data, err = l.SealCopy(page.Name, rows)
	return page, err
}

// unlessBroken turns an error into a page if no later try would get any further.
func unlessBroken(err error) (*api.MirrorPage, error) {
	_, damaged := errors.AsType[*bucketlog.DamageError](err)
	if damaged && !errors.Is(err, bucketlog.ErrKey) || errors.Is(err, engine.ErrNotInLog) {
		return &api.MirrorPage{Broken: err.Error()}, nil
	}
	return nil, err
}

// layerIn returns the zero layer unless a row is that of a layer which has objects of its own.
func (l Log) layerIn(key, value []byte) (schema.Layer, error) {
	if len(key) == 0 || key[0] != schema.TableLayer {
		return schema.Layer{}, nil
	}
	layer := schema.Layer{ID: ids.Layer{Shard: l.Shard, Serial: schema.Key(key).LastSerial()}}
	if !schema.Decode(value, &layer) {
		return schema.Layer{}, fmt.Errorf("the row of %v in the log is damaged", layer.ID)
	}
	if layer.IsLink || layer.Synthetic || layer.Orphan {
		return schema.Layer{}, nil
	}
	return layer, nil
}

func describe(l schema.Layer) *api.MirrorLayer {
	return &api.MirrorLayer{Shard: uint32(l.ID.Shard), Serial: l.ID.Serial, Size: l.Spec.Size, Sha256: l.Spec.SHA256[:], PartShift: uint32(l.Spec.PartShift)}
}

// These end a page before the head's end.
var (
	errArrived = errors.New("the write is from after the chosen time")
	errFull    = errors.New("the page is full")
)

// OfLog returns the writes after a place, and the shard's counter after them. That is 0 if it is not known yet.
func (l Log) OfLog(ctx context.Context, req *api.ReadMirrorPageRequest) (_ *api.MirrorPage, counter uint64, _ error) {
	after := &api.EventPlace{}
	if proto.Unmarshal(req.After.GetDetail(), after) != nil || after.Lineage == 0 {
		return nil, 0, api.Errorf(api.InvalidArgument, "after: give the place of a base or of a page")
	}
	err := events.CheckHistory(l.Rows, after)
	if api.ReasonOf(err) == api.CursorExpired || after.Lineage != l.Head.Lineage {
		return &api.MirrorPage{Broken: "the log has begun anew, as after a salvage, a rollback or a hole"}, 0, nil
	}
	if err != nil {
		return nil, 0, err
	}
	d := draft{Log: l, before: req.BeforeUnixMs, counter: after.Counter, rows: map[string][]byte{}, layers: map[uint64]schema.Layer{}}
	from := engine.Point{At: engine.Position{Term: after.Term, Index: after.Index}, Guard: engine.Guard{Epoch: after.Epoch, Seq: after.Seq}}
	to, err := l.Replay(ctx, *l.Head, from, d.add)
	if err != nil && err != errArrived && err != errFull {
		page, err := unlessBroken(err)
		return page, 0, err
	}
	base, _ := l.Head.Base()
	page := &api.MirrorPage{Place: req.After, Arrived: err != errFull, BaseIndex: base.At.Index}
	if to.At == from.At {
		return page, d.counter, nil
	}
	if page.Place, err = l.placeAt(to, d.counter); err != nil {
		return nil, 0, err
	}
	page.Name = LogName(req.Chain, from.At.Index, to.At.Index)
	return page, d.counter, d.fill(page)
}

// A draft has the last write to each row, so a hold that came and went takes almost no room.
type draft struct {
	Log
	before   int64
	counter  uint64
	logBytes int
	rows     map[string][]byte // nil for a row that is deleted
	layers   map[uint64]schema.Layer
}

func (d *draft) add(writes *engine.Batch) error {
	if d.logBytes >= maxLogBytes {
		return errFull
	}
	if err := writes.Each(d.checkState); err != nil {
		return err
	}
	d.logBytes += len(writes.Bytes())
	return writes.Each(func(op engine.Op, key, value []byte) error {
		if op == engine.Delete {
			d.rows[string(key)] = nil
			return nil
		}
		d.rows[string(key)] = append([]byte{}, value...)
		layer, err := d.layerIn(key, value)
		if layer.State == schema.Sealed || layer.State == schema.Condemned {
			d.layers[layer.ID.Serial] = layer
		}
		return err
	})
}

func (d *draft) checkState(_ engine.Op, key, value []byte) error {
	if len(key) != 1 || key[0] != schema.TableState {
		return nil
	}
	var state schema.State
	if err := state.Decode(value); err != nil {
		return err
	}
	// A clock that was ahead has given any date after the present. The write may be from before the chosen time.
	if date := state.Shipping.WrittenAt; d.before <= date && date <= d.Now {
		return errArrived
	}
	// A head may have entries after the commit that its record names. A history that lacks those can still replace it (I15).
	if state.Shipping.Watermark >= d.ShippedBelow {
		return errArrived
	}
	d.counter = state.NextSerial()
	return nil
}

func (d *draft) fill(page *api.MirrorPage) (err error) {
	var writes engine.Batch
	for _, key := range slices.Sorted(maps.Keys(d.rows)) {
		if value := d.rows[key]; value == nil {
			writes.Add(engine.Delete, []byte(key), nil)
		} else {
			writes.Add(engine.Put, []byte(key), value)
		}
	}
	for _, layer := range d.layers {
		if layer.State == schema.Sealed {
			page.Sealed = append(page.Sealed, describe(layer))
		} else {
			page.Condemned = append(page.Condemned, describe(layer))
		}
	}
	page.Data, err = d.SealCopy(page.Name, &writes)
	return err
}
