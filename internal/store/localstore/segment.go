package localstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A segment is one file of the log. It is a sequence of frames. Each commit has one with its records,
// and then an empty one, which is durable too before the commit is confirmed:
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

	// These are set only for the segments of earlier runs (see findFrames).
	frames  []int64
	damaged bool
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

// findFrames reads a segment of an earlier run, and notes where its intact frames begin. A frame is
// written only once the one before it is durable, so only the last can be torn. If an intact frame
// follows a bad one, the disk has damaged that one.
func (s *segment) findFrames() error {
	in, err := s.openFrames()
	if err != nil {
		return err
	}
	defer in.file.Close()
	var end int64 // of the last intact frame
	for offset := end; offset+blockSize <= in.size; {
		frame, err := in.frameAt(offset)
		if err != nil {
			return err
		}
		if frame == nil {
			offset += blockSize
			continue
		}
		s.damaged = s.damaged || offset != end
		s.frames = append(s.frames, offset)
		end = offset + int64(len(frame)+padding(len(frame)))
		offset = end
	}
	return nil
}

// scan calls visit for each record in the frames that findFrames has found. The data is valid only
// during the call.
func (s *segment) scan(visit func(k kind, key string, data []byte) error) error {
	in, err := s.openFrames()
	if err != nil {
		return err
	}
	defer in.file.Close()
	for _, offset := range s.frames {
		frame, err := in.intactFrameAt(offset)
		if err != nil {
			return err
		}
		for records := frame[frameHeader:]; len(records) > 0; {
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

// rewriteLastFrame makes the segment durable even if the sync of its last frame had failed. The
// kernel may have kept that frame in its cache and marked it as clean, so that no sync writes it.
func (s *segment) rewriteLastFrame(d disk) error {
	if len(s.frames) == 0 {
		return nil
	}
	in, err := s.openFrames()
	if err != nil {
		return err
	}
	defer in.file.Close()
	offset := s.frames[len(s.frames)-1]
	frame, err := in.intactFrameAt(offset)
	if err != nil {
		return err
	}
	if _, err := in.file.WriteAt(frame, offset); err != nil {
		return err
	}
	return d.syncData(in.file)
}

// A frameReader reads a segment's frames into one buffer.
type frameReader struct {
	segment *segment
	file    *os.File
	size    int64
	buffer  []byte
}

func (s *segment) openFrames() (*frameReader, error) {
	file, err := openFile(s.path, unix.O_RDWR)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &frameReader{segment: s, file: file, size: info.Size()}, nil
}

// frameAt returns the frame at the start of a block, without its padding, or nil if there is no
// intact one.
func (r *frameReader) frameAt(offset int64) ([]byte, error) {
	var start [frameHeader + recordHeader]byte
	if _, err := r.file.ReadAt(start[:], offset); err != nil {
		return nil, err
	}
	length := frameHeader + int(binary.BigEndian.Uint32(start[4:]))
	fits := length <= frameHeader+maxFrame && offset+int64(length+padding(length)) <= r.size
	// The rest of a reused file has any bytes. Most are ruled out here, with no long read.
	first := start[frameHeader:]
	plausible := kind(first[0]) >= stored && kind(first[0]) <= synced &&
		int(binary.BigEndian.Uint32(first[1:]))+int(binary.BigEndian.Uint32(first[5:])) < length
	if !fits || !plausible && length != frameHeader {
		return nil, nil
	}
	r.buffer = slices.Grow(r.buffer[:0], length)[:length]
	if _, err := r.file.ReadAt(r.buffer, offset); err != nil {
		return nil, err
	}
	if r.segment.checksum(r.buffer[frameHeader:]) != binary.BigEndian.Uint32(r.buffer) {
		return nil, nil
	}
	return r.buffer, nil
}

func (r *frameReader) intactFrameAt(offset int64) ([]byte, error) {
	frame, err := r.frameAt(offset)
	if frame == nil && err == nil {
		return nil, fmt.Errorf("%s has changed while it was read; check the disk, then restart the store", r.segment.path)
	}
	return frame, err
}
