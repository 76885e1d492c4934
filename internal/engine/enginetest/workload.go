package enginetest

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/tidemark/tidemark/internal/engine"
)

// A Workload makes writes with the sizes and the places of the catalog's, for benchmarks.
type Workload struct {
	layers, serial, references uint64
	random                     *rand.ChaCha8
	holds                      [][3]uint64 // holder, serial and layer
	buffer, noise              []byte
}

// NewWorkload returns the workload of a shard that begins with so many layers.
func NewWorkload(layers int) *Workload {
	return &Workload{layers: uint64(layers), serial: uint64(layers), random: rand.NewChaCha8([32]byte{}), noise: make([]byte, 128)}
}

func (w *Workload) key(prefix string, fields ...uint64) []byte {
	w.buffer = append(w.buffer[:0], prefix...)
	for _, field := range fields {
		w.buffer = binary.BigEndian.AppendUint64(w.buffer, field)
	}
	return w.buffer
}

func (w *Workload) value(size int) []byte {
	_, _ = w.random.Read(w.noise[:size/2]) // it never fails
	return w.noise[:size]
}

// Fill visits the first rows in the order of their keys: 3.3 for each layer.
func (w *Workload) Fill(visit func(*engine.Batch)) {
	for _, table := range []struct {
		prefix              string
		fields, size, share int // of twenty layers
	}{{"l", 1, 45, 20}, {"nfiller\x00", 1, 0, 9}, {"r", 2, 0, 28}, {"s", 1, 28, 9}} {
		var batch engine.Batch
		for serial := range w.layers * uint64(table.share) / 20 {
			batch.Add(engine.Put, w.key(table.prefix, []uint64{serial, serial + 1}[:table.fields]...), w.value(table.size))
			if len(batch.Bytes()) >= 512<<10 {
				visit(&batch)
				batch = *engine.BatchOf(batch.Bytes()[:0])
			}
		}
		visit(&batch)
	}
}

// AddReference adds the writes of one reference, and of the end of an earlier one. That is twelve rows on average.
func (w *Workload) AddReference(batch *engine.Batch) {
	const liveHolds, forgetAfter = 10_000, 200_000
	w.serial++
	w.references++
	old := w.serial - forgetAfter
	forget := func(key []byte) {
		if w.references > forgetAfter {
			batch.Add(engine.Delete, key, nil)
		}
	}
	layer := w.random.Uint64() % w.layers
	hold := [3]uint64{w.random.Uint64() % 2000, w.serial, layer}
	w.holds = append(w.holds, hold)
	batch.Add(engine.Put, w.key("H", hold[0], hold[1]), w.value(40))
	batch.Add(engine.Put, w.key("h", hold[2], hold[1]), nil)
	batch.Add(engine.Put, w.key("t", w.serial, 0), w.value(22))
	forget(w.key("t", old, 0))
	if len(w.holds) > liveHolds {
		hold, w.holds = w.holds[0], w.holds[1:]
		batch.Add(engine.Delete, w.key("H", hold[0], hold[1]), nil)
		batch.Add(engine.Delete, w.key("h", hold[2], hold[1]), nil)
	}
	if w.serial%4 == 0 {
		w.addPublish(batch, layer)
		forget(w.key("l", old))
		forget(w.key("s", old))
		forget(w.key("t", old, 1))
	}
}

func (w *Workload) addPublish(batch *engine.Batch, parent uint64) {
	for range 6 {
		batch.Add(engine.Put, w.key("l", w.serial), w.value(70))
	}
	for _, op := range []engine.Op{engine.Put, engine.Delete} {
		batch.Add(engine.Put, w.key("s", w.serial), w.value(60))
		batch.Add(op, w.key("r", parent, w.serial), nil)
		batch.Add(op, w.key("r", w.serial, w.serial), nil)
		batch.Add(op, w.key("c", parent, w.serial), nil)
		batch.Add(op, w.key("nbench\x00", w.serial), nil)
	}
	batch.Add(engine.Put, w.key("t", w.serial, 1), w.value(18))
}
