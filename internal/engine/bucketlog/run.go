package bucketlog

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
)

// Heads and segments both have a run of entries. Their contents are one line of JSON, and then for
// each entry the rise of the term and the length of the data, as varints, and the data.

// Size returns about how many bytes some entries take before they are compressed.
func Size(entries []engine.Entry) (size int) {
	const overhead = 4
	for _, entry := range entries {
		size += overhead + len(entry.Data)
	}
	return size
}

func encodeRun(room *[]byte, header any, after engine.Position, entries []engine.Entry) []byte {
	line, _ := json.Marshal(header) // the headers' fields cannot fail
	data := slices.Grow((*room)[:0], len(line)+1+Size(entries))
	data = append(append(data, line...), '\n')
	for _, entry := range entries {
		data = binary.AppendUvarint(data, entry.At.Term-after.Term)
		data = append(binary.AppendUvarint(data, uint64(len(entry.Data))), entry.Data...)
		after = entry.At
	}
	*room = data
	return data
}

func decodeHeader(contents []byte, header any) (entries []byte, err error) {
	line, entries, _ := bytes.Cut(contents, []byte("\n"))
	return entries, json.Unmarshal(line, header)
}

var errEntryCut = errors.New("an entry is cut short")

func decodeEntries(after engine.Position, data []byte) (entries []engine.Entry, _ error) {
	for len(data) > 0 {
		rise, n := binary.Uvarint(data)
		if n <= 0 {
			return nil, errEntryCut
		}
		data = data[n:]
		size, n := binary.Uvarint(data)
		if n <= 0 || size > uint64(len(data)-n) {
			return nil, errEntryCut
		}
		data = data[n:]
		after = engine.Position{Term: after.Term + rise, Index: after.Index + 1}
		entries = append(entries, engine.Entry{At: after, Data: data[:size:size]})
		data = data[size:]
	}
	return entries, nil
}

// checkRun fails unless the entries lead from one position to another.
func checkRun(at engine.Position, entries []engine.Entry, end engine.Position) error {
	for _, entry := range entries {
		if entry.At.Index != at.Index+1 || entry.At.Term < at.Term {
			return fmt.Errorf("the entry %v follows %v", entry.At, at)
		}
		at = entry.At
	}
	if at != end {
		return fmt.Errorf("its entries end at %v instead of %v", at, end)
	}
	return nil
}
