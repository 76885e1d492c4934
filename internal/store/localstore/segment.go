package localstore

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A segment is one file of the log. It is a sequence of frames, one for each commit:
//
//	frame:  checksum (4 bytes), length of the records (4), records, zeros up to a block's end
//	record: kind (1), length of the key (4), length of the data (4), key, data
//
// The checksum covers the file's name too, which has a random part. So the log can write over an
// old segment, whose frames mean nothing under the new name. And since no frame shares a block, a
// torn write cannot harm an earlier one.
type segment struct {
	path         string
	size         int64
	begun, ended time.Time
	names        map[string][]string // the keys of its records, by directory
}

const blockSize, frameHeader, recordHeader = 4096, 8, 9

// A kind is what a record says about its key. Only a key's last record counts.
type kind byte

const (
	stored  kind = iota + 1 // the object is the record's data
	removed                 // there is no object
	synced                  // the file, or its absence, is durable without the log
)

func appendRecord(frame []byte, k kind, key string, data []byte) []byte {
	frame = append(frame, byte(k))
	frame = binary.BigEndian.AppendUint32(frame, uint32(len(key)))
	frame = binary.BigEndian.AppendUint32(frame, uint32(len(data)))
	return append(append(frame, key...), data...)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (s *segment) checksum(records []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(filepath.Base(s.path)), castagnoli), castagnoli, records)
}

func padding(length int) int { return -length & (blockSize - 1) }

// finish fills in the header at the start of a frame, and pads it.
func (s *segment) finish(frame []byte) []byte {
	records := frame[frameHeader:]
	binary.BigEndian.PutUint32(frame, s.checksum(records))
	binary.BigEndian.PutUint32(frame[4:], uint32(len(records)))
	return append(frame, make([]byte, padding(len(frame)))...)
}

func (s *segment) add(key string) {
	dir, name := path.Split(key)
	s.names[dir] = append(s.names[dir], strings.Clone(name))
}

func (s *segment) mentions(key string) bool {
	dir, name := path.Split(key)
	return slices.Contains(s.names[dir], name)
}

// scan calls visit for each record, up to the first frame that is incomplete. The data is valid
// only during the call.
func (s *segment) scan(visit func(k kind, key string, data []byte) error) error {
	file, err := openFile(s.path, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	in := bufio.NewReader(file)
	header := make([]byte, frameHeader)
	buffer := []byte(nil)
	for left := info.Size(); left >= blockSize; {
		if _, err := io.ReadFull(in, header); err != nil {
			return err
		}
		length := int(binary.BigEndian.Uint32(header[4:]))
		padded := length + padding(frameHeader+length)
		left -= int64(frameHeader + padded)
		if left < 0 || length > maxFrame {
			break
		}
		buffer = slices.Grow(buffer[:0], padded)[:padded]
		if _, err := io.ReadFull(in, buffer); err != nil {
			return err
		}
		records := buffer[:length]
		if s.checksum(records) != binary.BigEndian.Uint32(header) {
			break
		}
		for len(records) > 0 {
			keyEnd := recordHeader + binary.BigEndian.Uint32(records[1:])
			end := keyEnd + binary.BigEndian.Uint32(records[5:])
			if err := visit(kind(records[0]), string(records[recordHeader:keyEnd]), records[keyEnd:end]); err != nil {
				return err
			}
			records = records[end:]
		}
	}
	return nil
}
