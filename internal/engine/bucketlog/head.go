package bucketlog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
)

// A Head says what the bucket has of a shard (B2).
type Head struct {
	// Record is the shard's ownership record. It is one line, and can be read without a key.
	Record string `json:"-"`
	// Writer lets a leader recognise the heads that it has made.
	Writer string `json:"writer"`
	// Group is the group that may write the next head, and Claim is the engine's account of how that began.
	Group uint64 `json:"group"`
	Claim []byte `json:"claim,omitempty"`

	// End is the last entry that is shipped, and Members is the member list as of that entry.
	End     engine.Position `json:"end"`
	Members engine.Members  `json:"members"`
	// Counter is a value that the shard's counter had reached by End.
	Counter uint64 `json:"counter"`
	// Others says that callers with no ticket may have been answered early.
	Others bool `json:"others,omitempty"`
	// Final says that its writer had stopped granting.
	Final bool `json:"final,omitempty"`

	// BeforeHole is set only in a saved head. It says that later entries were committed, and are in no log.
	BeforeHole bool `json:"before_hole,omitempty"`

	// Lineage rises whenever the log begins anew, as after a hole (G17). It has no entry up to Start.
	Lineage uint64          `json:"lineage"`
	Start   engine.Position `json:"start"`
	// Bases are those that are kept, oldest first. One of an earlier lineage cannot be brought up to date.
	Bases []Base `json:"bases,omitempty"`
	// Segment is the newest one, unless the lineage has none.
	Segment Segment `json:"segment,omitzero"`
	// SinceBase is how many bytes of entries have been added since the newest base was named.
	SinceBase int64 `json:"since_base"`
	// Tail has the entries after TailStart, up to End.
	Tail []engine.Entry `json:"-"`
}

// TailStart returns the position before the first entry that the head has itself.
func (h Head) TailStart() engine.Position {
	if h.Segment.Name == "" {
		return h.Start
	}
	return h.Segment.End
}

// Base returns the newest base that the log continues. There is none only while a shard of an
// earlier version is writing its first.
func (h Head) Base() (_ Base, found bool) {
	if len(h.Bases) == 0 {
		return Base{}, false
	}
	newest := h.Bases[len(h.Bases)-1]
	if newest.Lineage != h.Lineage {
		return Base{}, false
	}
	return newest, true
}

// check fails if the head contradicts itself.
func (h Head) check() error {
	for _, base := range h.Bases {
		if base.Lineage != h.Lineage {
			continue
		}
		if base.At.Index < h.Start.Index || base.At.Index > h.End.Index {
			return fmt.Errorf("its base at %v is outside its log, which runs from %v to %v", base.At, h.Start, h.End)
		}
	}
	return checkRun(h.TailStart(), h.Tail, h.End)
}

// RecordOf returns the ownership record in a head. It returns false unless data is a whole head.
func RecordOf(data []byte) (record string, isHead bool) {
	e, whole := parseEnvelope(data)
	return e.note, whole && e.note != ""
}

// SealHead returns a head as it is stored. No two calls return the same bytes (G14).
func (a Archive) SealHead(h Head) ([]byte, error) {
	if h.Record == "" {
		return nil, errors.New("a head needs an ownership record")
	}
	if err := h.check(); err != nil {
		return nil, fmt.Errorf("shard %d has made a wrong head: %w", a.Shard, err)
	}
	room := takeScratch(0)
	defer scratches.Put(room)
	return a.seal(HeadName, h.Record, encodeRun(room, h, h.TailStart(), h.Tail))
}

// OpenHead is the reverse of SealHead.
func (a Archive) OpenHead(data []byte) (Head, error) {
	if json.Valid(data) {
		return Head{}, ErrNoHead
	}
	record, contents, err := a.open(HeadName, data)
	if err != nil {
		return Head{}, err
	}
	return a.decodeHead(HeadName, record, contents)
}

func (a Archive) decodeHead(name, record string, contents []byte) (Head, error) {
	h := Head{Record: record}
	encoded, err := decodeHeader(contents, &h)
	if err == nil {
		h.Tail, err = decodeEntries(h.TailStart(), encoded)
	}
	if err == nil {
		err = h.check()
	}
	if err != nil {
		return Head{}, a.corrupt(name, "%v", err)
	}
	return h, nil
}

// ReadHead returns the head with its increments, and their version for ReplaceHead.
// If an increment is damaged, it returns the head with those before it, and the error.
func (a Archive) ReadHead(ctx context.Context) (_ Head, version string, _ error) {
	data, version, err := a.Bucket.ReadHead(ctx)
	if errors.Is(err, ErrMissing) {
		return Head{}, "", fmt.Errorf("%w (%s: %w)", ErrNoHead, a.Bucket.Key(HeadName), ErrMissing)
	}
	if err != nil {
		return Head{}, "", err
	}
	h, err := a.OpenHead(data)
	if err != nil {
		return Head{}, "", err
	}
	h, chain, err := a.Continue(ctx, h)
	return h, chain.versionWith(version), err
}

// HeadReplaced reports whether the head has been written since ReadHead gave a version. It does not look for further increments.
func (a Archive) HeadReplaced(ctx context.Context, version string) (bool, error) {
	_, then := splitVersion(version)
	_, now, err := a.Bucket.ReadHead(ctx)
	return err == nil && now != then, err
}

// ReplaceHead writes a head that was made from the one with that version, if the bucket still has
// that one and no further increment. After any error the write may have taken effect, or may do so later (G14).
func (a Archive) ReplaceHead(ctx context.Context, h Head, version string) error {
	data, err := a.SealHead(h)
	if err != nil {
		return err
	}
	chain, ofHead := splitVersion(version)
	if err := a.End(ctx, chain); err != nil {
		return err
	}
	return a.Bucket.ReplaceHead(ctx, data, ofHead)
}
