package bucketlog

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"
)

// Every object has this envelope:
//
//	tidemark-log FORMAT REPOSITORY SHARD NAME \n
//	NOTE \n         the ownership record in a head, and otherwise empty
//	key version     4 bytes; 0 if it is not encrypted
//	salt            16 random bytes, so no two objects have the same bytes or the same key
//	contents        an S2 block under AES-256-GCM, which also authenticates all of the above
//	CRC-32C         4 bytes, of all of the above; it needs no key
//
// Later formats must keep the two lines and the checksum.
const (
	magic    = "tidemark-log "
	format   = "1"
	saltSize = 16
	// maxContents bounds the memory that one object can take when it is opened.
	maxContents = 256 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func decompress(block []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(block); err == nil && size > maxContents {
		return nil, s2.ErrTooLarge
	}
	return s2.Decode(nil, block)
}

func (a Archive) place(name string) string {
	return fmt.Sprintf("%s %d %s", a.Repository, a.Shard, name)
}

// SealOther puts the contents of an object that is no part of the log into the same envelope.
// It uses FirstKey, because no base would replace the object if a later key were lost.
func (a Archive) SealOther(name string, contents []byte) ([]byte, error) {
	return a.sealUnder(min(a.CurrentKey(), FirstKey), name, "", contents)
}

// OpenOther undoes SealOther.
func (a Archive) OpenOther(name string, data []byte) (contents []byte, err error) {
	_, contents, err = a.open(name, data)
	return contents, err
}

// CurrentKey returns the version of the key for the log's new objects, or 0 if nothing is encrypted.
func (a Archive) CurrentKey() uint32 {
	if a.Keys == nil {
		return 0
	}
	return a.Keys.Current()
}

func (a Archive) seal(name, note string, contents []byte) ([]byte, error) {
	return a.sealUnder(a.CurrentKey(), name, note, contents)
}

func (a Archive) sealUnder(version uint32, name, note string, contents []byte) ([]byte, error) {
	if len(contents) > maxContents || strings.Contains(note, "\n") {
		return nil, fmt.Errorf("the log's object %s could not be read back: it has %d bytes, and the note %q", name, len(contents), note)
	}
	salt := make([]byte, saltSize)
	rand.Read(salt)
	data := fmt.Appendf(nil, "%s%s %s\n%s\n", magic, format, a.place(name), note)
	data = append(binary.BigEndian.AppendUint32(data, version), salt...)
	const tagSize = 16
	room := takeScratch(s2.MaxEncodedLen(len(contents)) + tagSize)
	defer scratches.Put(room)
	body := s2.Encode(*room, contents)
	if a.Keys != nil {
		aead, err := a.cipher(version, salt)
		if err != nil {
			return nil, err
		}
		body = aead.Seal(body[:0], make([]byte, aead.NonceSize()), body, data)
	}
	data = append(slices.Grow(data, len(body)+crc32.Size), body...)
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)), nil
}

// cipher returns a cipher for one object alone, which therefore needs no nonce.
func (a Archive) cipher(version uint32, salt []byte) (cipher.AEAD, error) {
	root, err := a.Keys.Key(version)
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Expand(sha256.New, root[:], string(salt), len(root))
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// An envelope is what can be read of an object in any format, and without a key.
type envelope struct {
	format, place, note string
	rest                []byte // up to the checksum
}

func parseEnvelope(data []byte) (e envelope, whole bool) {
	end := len(data) - crc32.Size
	if end < len(magic) || !bytes.HasPrefix(data, []byte(magic)) {
		return envelope{}, false
	}
	if crc32.Checksum(data[:end], castagnoli) != binary.BigEndian.Uint32(data[end:]) {
		return envelope{}, false
	}
	first, rest, _ := bytes.Cut(data[len(magic):end], []byte("\n"))
	note, rest, whole := bytes.Cut(rest, []byte("\n"))
	e = envelope{note: string(note), rest: rest}
	e.format, e.place, _ = strings.Cut(string(first), " ")
	return e, whole
}

func (a Archive) open(name string, data []byte) (note string, contents []byte, err error) {
	const keyingSize = 4 + saltSize
	e, whole := parseEnvelope(data)
	switch {
	case !whole:
		return "", nil, a.corrupt(name, "its %d bytes do not have their checksum", len(data))
	case e.format != format:
		return "", nil, a.damage(name, fmt.Errorf("%w: it is %.20q", ErrFormat, e.format))
	case e.place != a.place(name):
		return "", nil, a.damage(name, fmt.Errorf("%w: it was written as %.200q", ErrMisplaced, e.place))
	case len(e.rest) < keyingSize:
		return "", nil, a.corrupt(name, "it has no contents")
	}
	version := binary.BigEndian.Uint32(e.rest)
	salt, body := e.rest[4:keyingSize], e.rest[keyingSize:]
	body, err = a.decrypt(version, salt, body, data[:len(data)-crc32.Size-len(body)])
	if errors.Is(err, ErrKey) {
		if version > FirstKey {
			err = fmt.Errorf("%w; %w", err, ErrLaterKey)
		}
		return "", nil, a.damage(name, err)
	}
	if err != nil {
		return "", nil, fmt.Errorf("opening %s: %w", a.Bucket.Key(name), err)
	}
	contents, err = decompress(body)
	if err != nil {
		return "", nil, a.corrupt(name, "%v", err)
	}
	return e.note, contents, nil
}

func (a Archive) decrypt(version uint32, salt, body, authenticated []byte) ([]byte, error) {
	switch {
	case a.Keys == nil && version == 0:
		return body, nil
	case a.Keys == nil:
		return nil, fmt.Errorf("%w: it is encrypted, and there are no keys", ErrKey)
	case version == 0:
		// Anybody who can write to the bucket could have made it.
		return nil, fmt.Errorf("%w: it is not encrypted", ErrKey)
	}
	aead, err := a.cipher(version, salt)
	if err != nil {
		return nil, err
	}
	body, err = aead.Open(nil, make([]byte, aead.NonceSize()), body, authenticated)
	if err != nil {
		return nil, fmt.Errorf("%w: it was changed, or was written with another key of version %d", ErrKey, version)
	}
	return body, nil
}
