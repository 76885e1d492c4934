package bucketlog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// This file finds the increments after a head, and keeps their writer from adding more. None of it needs a key.

// IncrementsPrefix begins the name of each increment and end mark.
const IncrementsPrefix = "increments/"

// endMark is the whole of the object that takes the next increment's place (N3).
const endMark = "end\n"

// incrementsAhead is how many are fetched side by side.
const incrementsAhead = 32

// ErrTaken means that another object has the name.
var ErrTaken = errors.New("the name is taken")

// A Listed object is an increment or an end mark.
type Listed struct {
	Name string
	Size int64
}

// IsIncrement reports whether the object is certainly no end mark.
func (l Listed) IsIncrement() bool { return l.Size > int64(len(endMark)) }

// IsOf reports whether the object is of the same epoch as a record.
func (l Listed) IsOf(record string) bool {
	at, _ := parseLink(record)
	return strings.HasPrefix(l.Name, at.folder())
}

// Precedes reports whether a head with a record, or with a later one of the same epoch, does without the object.
func (l Listed) Precedes(record string) bool {
	at, _ := parseLink(record)
	return l.IsOf(record) && l.Name < at.next()
}

// Increments has the increments and end marks of one shard's log. Bucket.Read reads them. It is safe for concurrent use.
type Increments interface {
	// List returns the next objects after a name, in order.
	List(ctx context.Context, after string) (objects []Listed, more bool, err error)
	// Create stores an object, or fails with ErrTaken if its name has other bytes. An object that is needed may use up a full bucket's ballast.
	Create(ctx context.Context, name string, data []byte, needed bool) error
	// Delete deletes at most a page of objects.
	Delete(ctx context.Context, names []string) error
}

// A link is as much of an ownership record as names the increment after it.
type link struct {
	Epoch  string `json:"epoch"`
	Number uint64 `json:"number"`
	Final  bool   `json:"final"`
}

// parseLink reports whether an increment can follow a record.
func parseLink(record string) (l link, continues bool) {
	err := json.Unmarshal([]byte(record), &l)
	return l, err == nil && l.Epoch != "" && l.Number != 0 && !l.Final
}

func (l link) folder() string { return IncrementsPrefix + l.Epoch + "/" }

func (l link) next() string { return fmt.Sprintf("%s%020d", l.folder(), l.Number) }

func (l link) follows(previous link) bool {
	return l.Epoch == previous.Epoch && l.Number > previous.Number && !l.Final
}

// A Chain is the increments that were found after a record. There may be more, unless End succeeds.
type Chain struct {
	// Record is that of the last increment, or else the one that was followed.
	Record  string
	objects []Object
	next    string // the name of the increment that would come next, if one can
	ended   bool   // an end mark has that name
}

// Len returns how many increments the chain has.
func (c Chain) Len() int { return len(c.objects) }

var errChainEnds = errors.New("the chain ends here")

// Follow returns the increments after a record. If one is damaged, the chain has those before it.
func (a Archive) Follow(ctx context.Context, record string) (Chain, error) {
	chain := Chain{Record: record}
	at, continues := parseLink(record)
	if !continues || a.Increments == nil {
		return chain, nil
	}
	chain.next = at.next()
	names, err := a.listFrom(ctx, at)
	if err != nil {
		return chain, err
	}
	fetch := func(ctx context.Context, name string) ([]byte, error) {
		data, err := a.Bucket.Read(ctx, name)
		if errors.Is(err, ErrMissing) {
			return nil, nil
		}
		return data, err
	}
	err = inOrder(ctx, names, incrementsAhead, fetch, func(name string, data []byte) error {
		chain.ended = name == chain.next && string(data) == endMark
		if name != chain.next || data == nil || chain.ended {
			return errChainEnds
		}
		e, whole := parseEnvelope(data)
		to, _ := parseLink(e.note)
		if !whole || e.place != a.place(name) || !to.follows(at) {
			return a.corrupt(name, "its %d bytes are no increment after %s", len(data), chain.Record)
		}
		chain.objects = append(chain.objects, Object{Ref{Name: name}, data})
		at = to
		chain.Record, chain.next = e.note, at.next()
		return nil
	})
	if errors.Is(err, errChainEnds) {
		err = nil
	}
	return chain, err
}

// listFrom returns the names in a link's epoch, from that of the increment after it.
func (a Archive) listFrom(ctx context.Context, at link) (names []string, _ error) {
	for after := (link{Epoch: at.Epoch, Number: at.Number - 1}).next(); ; {
		objects, more, err := a.Increments.List(ctx, after)
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			if !strings.HasPrefix(object.Name, at.folder()) {
				return names, nil
			}
			names, after = append(names, object.Name), object.Name
		}
		if !more || len(objects) == 0 {
			return names, nil
		}
	}
}

// End makes sure that a chain has all the increments that will ever count, as long as its head is unchanged (N3).
// It fails with ErrTaken if there is another. It does no harm to a writer that still runs, which then writes its head.
func (a Archive) End(ctx context.Context, chain Chain) error {
	if chain.next == "" || chain.ended {
		return nil
	}
	if err := a.Increments.Create(ctx, chain.next, []byte(endMark), true); err != nil {
		return fmt.Errorf("ending the increments of shard %d: %w", a.Shard, err)
	}
	return nil
}

// versionWith returns the version of a head together with its chain. It changes if either does.
func (c Chain) versionWith(ofHead string) string { return strconv.Quote(c.next) + ofHead }

// splitVersion undoes versionWith.
func splitVersion(version string) (_ Chain, ofHead string) {
	quoted, _ := strconv.QuotedPrefix(version)
	next, _ := strconv.Unquote(quoted)
	return Chain{next: next}, version[len(quoted):]
}
