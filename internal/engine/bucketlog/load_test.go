package bucketlog_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/bucketlog/logtest"
)

// A sample is a log that needs every one of its objects. Its base is in the middle of its first segment.
type sample struct {
	bucketlog.Archive
	bucket *logtest.Bucket
	rows   logtest.Rows
	point  engine.Point
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSample(t testing.TB, change func(*bucketlog.Archive)) *sample {
	s := &sample{bucket: new(logtest.Bucket), rows: logtest.Rows{}}
	s.Archive = bucketlog.Archive{Repository: "repo", Shard: 3, Bucket: s.bucket, Keys: logtest.Keys("root")}
	if change != nil {
		change(&s.Archive)
	}
	head := bucketlog.Head{Record: "the record", Lineage: 1}
	var chain []bucketlog.Segment
	for i := 1; i <= 45; i++ {
		head.Tail = append(head.Tail, s.commit(t, i))
		if i == 6 {
			head.Bases = append(head.Bases, s.takeBase(t))
		}
		if i%10 == 0 {
			segment, object, err := s.SealSegment(1, "w", chain[max(0, len(chain)-2):], head.TailStart(), head.Tail)
			must(t, err)
			s.bucket.Set(object.Name, object.Data)
			head.Segment, head.Tail, chain = segment, nil, append(chain, segment)
		}
	}
	head.End = s.point.At
	must(t, s.ReplaceHead(context.Background(), head, ""))
	return s
}

// commit returns the next entry. Some begin an epoch, and some have a guard that does not match.
func (s *sample) commit(t testing.TB, i int) engine.Entry {
	var batch engine.Batch
	batch.Add(engine.Put, fmt.Append(nil, "key", i), fmt.Append(nil, "a secret value ", i))
	batch.Add(engine.Delete, fmt.Append(nil, "key", i/3*2-10), nil)
	s.point.At.Index++
	data := engine.AppendCommit(nil, s.point.Guard, &batch)
	switch {
	case i%13 == 1:
		s.point.At.Term += 1 << 33
		s.point.Guard = engine.Guard{Epoch: s.point.Guard.Epoch + 1}
		data = engine.AppendBegin(nil, s.point.Guard.Epoch)
	case i%7 == 0:
		data = engine.AppendCommit(nil, engine.Guard{Epoch: s.point.Guard.Epoch - 1}, &batch)
	default:
		s.point.Guard.Seq++
		must(t, s.rows.Apply(&batch))
	}
	return engine.Entry{At: s.point.At, Data: data}
}

func (s *sample) takeBase(t testing.TB) bucketlog.Base {
	w := s.NewBase(1, "w", s.point, 0)
	for _, key := range slices.Sorted(maps.Keys(s.rows)) {
		var batch engine.Batch
		batch.Add(engine.Put, []byte(key), []byte(s.rows[key]))
		part, err := w.Part(&batch, 1)
		must(t, err)
		s.bucket.Set(part.Name, part.Data)
	}
	base, object, err := w.Finish()
	must(t, err)
	s.bucket.Set(object.Name, object.Data)
	return base
}

func (s *sample) get(name string) []byte {
	data, _ := s.bucket.Read(context.Background(), name)
	return data
}

// load fails the test if loading succeeds with any rows but the right ones.
func (s *sample) load(t testing.TB) error {
	t.Helper()
	head, _, err := s.ReadHead(context.Background())
	if err != nil {
		return err
	}
	rows := logtest.Rows{}
	point, err := s.Load(context.Background(), head, rows.Apply)
	if err != nil {
		return err
	}
	if !maps.Equal(rows, s.rows) || point.At != s.point.At || point.Guard != s.point.Guard {
		t.Fatalf("loaded %v at %v, want %v at %v", rows, point, s.rows, s.point)
	}
	return nil
}

func (s *sample) wantRefusal(t testing.TB, name string, cause error) {
	t.Helper()
	err := s.load(t)
	damage, isDamage := errors.AsType[*bucketlog.DamageError](err)
	if !isDamage || damage.Key != s.bucket.Key(name) || !errors.Is(err, cause) {
		t.Fatalf("got %v, want a refusal of %s because %v", err, name, cause)
	}
}

func TestLoadGivesTheRowsAtTheHeadsEnd(t *testing.T) {
	must(t, newSample(t, nil).load(t))
	must(t, newSample(t, func(a *bucketlog.Archive) { a.Keys = nil }).load(t))
}

func TestOnlyTheRecordCanBeReadWithoutAKey(t *testing.T) {
	s, plain := newSample(t, nil), newSample(t, func(a *bucketlog.Archive) { a.Keys = nil })
	for _, name := range s.bucket.Names() {
		if bytes.Contains(s.get(name), []byte("secret")) {
			t.Errorf("%s shows a value", name)
		}
		if strings.Contains(name, "part") && !bytes.Contains(plain.get(name), []byte("secret")) {
			t.Errorf("%s hides its value even without keys, so this test shows nothing", name)
		}
	}
	if record, _ := bucketlog.RecordOf(s.get(bucketlog.HeadName)); record != "the record" {
		t.Errorf("the record is %q", record)
	}
}

func TestNoTwoHeadsHaveTheSameBytes(t *testing.T) {
	plain := func(a *bucketlog.Archive) { a.Keys = nil }
	if bytes.Equal(newSample(t, plain).get(bucketlog.HeadName), newSample(t, plain).get(bucketlog.HeadName)) {
		t.Error("they are equal")
	}
}

// mendChecksum gives changed bytes the checksum that they should have.
func mendChecksum(data []byte) []byte {
	data = slices.Clone(data[:len(data)-crc32.Size])
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
}

func TestEachDamagedObjectIsRefusedWithItsKeyAndTheCause(t *testing.T) {
	s := newSample(t, nil)
	otherRepository := newSample(t, func(a *bucketlog.Archive) { a.Repository = "other" })
	otherShard := newSample(t, func(a *bucketlog.Archive) { a.Shard++ })
	otherKeys := newSample(t, func(a *bucketlog.Archive) { a.Keys = logtest.Keys("other") })
	noKeys := newSample(t, func(a *bucketlog.Archive) { a.Keys = nil })
	for _, name := range s.bucket.Names() {
		whole := s.get(name)
		try := func(data []byte, cause error) {
			t.Helper()
			s.bucket.Set(name, data)
			s.wantRefusal(t, name, cause)
		}
		for i := 0; i < len(whole); i += 7 {
			try(whole[:i], bucketlog.ErrCorrupt)
			flipped := slices.Clone(whole)
			flipped[i] ^= 4
			try(flipped, bucketlog.ErrCorrupt)
		}
		try(otherRepository.get(name), bucketlog.ErrMisplaced)
		try(otherShard.get(name), bucketlog.ErrMisplaced)
		try(otherKeys.get(name), bucketlog.ErrKey)
		try(noKeys.get(name), bucketlog.ErrKey)
		try(mendChecksum(bytes.Replace(otherRepository.get(name), []byte("other"), []byte("repo"), 1)), bucketlog.ErrKey)
		try(mendChecksum(bytes.Replace(whole, []byte("log 1"), []byte("log 2"), 1)), bucketlog.ErrFormat)
		if name != bucketlog.HeadName {
			try(nil, bucketlog.ErrMissing)
			try(newSample(t, nil).get(name), bucketlog.ErrCorrupt) // another history's object of the same name
		}
		s.bucket.Set(name, whole)
	}
	must(t, s.load(t))
}

func TestAnEarlierVersionsRecordIsNoHead(t *testing.T) {
	s := newSample(t, nil)
	for _, data := range [][]byte{nil, []byte(`{"epoch":"e","number":1}`)} {
		s.bucket.Set(bucketlog.HeadName, data)
		if err := s.load(t); !errors.Is(err, bucketlog.ErrNoHead) {
			t.Errorf("%q: %v", data, err)
		}
	}
}

// FuzzDamage changes some bytes of one object, and mends its checksum. That must not get past the loader.
func FuzzDamage(f *testing.F) {
	f.Add(uint8(0), uint16(20), uint8(3), []byte("x"))
	f.Add(uint8(10), uint16(70), uint8(0), []byte("\n"))
	f.Fuzz(func(t *testing.T, object uint8, offset uint16, drop uint8, insert []byte) {
		s := newSample(t, nil)
		names := s.bucket.Names()
		name := names[int(object)%len(names)]
		whole := s.get(name)
		from := int(offset) % (len(whole) - crc32.Size)
		to := min(from+int(drop), len(whole)-crc32.Size)
		changed := mendChecksum(slices.Concat(whole[:from], insert, whole[to:]))
		s.bucket.Set(name, changed)
		err := s.load(t)
		damage, isDamage := errors.AsType[*bucketlog.DamageError](err)
		if refused := isDamage && damage.Key == s.bucket.Key(name); refused == bytes.Equal(changed, whole) {
			t.Fatalf("loading with a changed %s: %v", name, err)
		}
	})
}

// FuzzHead seals any contents as the head, as a writer with a bug might. Loading must end, and not panic.
func FuzzHead(f *testing.F) {
	s := newSample(f, nil)
	_, contents, err := s.Open(bucketlog.HeadName, s.get(bucketlog.HeadName))
	must(f, err)
	f.Add(uint16(0), uint8(0), []byte{})
	f.Add(uint16(50), uint8(1), []byte("9"))
	f.Fuzz(func(t *testing.T, offset uint16, drop uint8, insert []byte) {
		from := int(offset) % len(contents)
		to := min(from+int(drop), len(contents))
		data, err := s.Seal(bucketlog.HeadName, "the record", slices.Concat(contents[:from], insert, contents[to:]))
		must(t, err)
		head, err := s.OpenHead(data)
		if err != nil {
			return
		}
		point, err := s.Load(t.Context(), head, logtest.Rows{}.Apply)
		if err == nil && point.At != head.End {
			t.Fatalf("loaded up to %v, but the head ends at %v", point.At, head.End)
		}
	})
}
