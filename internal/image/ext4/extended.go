package ext4

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
)

// An attribute is an extended attribute. A number stands for the beginning of its name.
type attribute struct {
	prefix byte
	name   string
	value  []byte
}

var (
	prefixNumbers = map[string]byte{"user": 1, "trusted": 4, "security": 6}
	aclNumbers    = map[string]byte{"system.posix_acl_access": 2, "system.posix_acl_default": 3}
)

// sortedAttributes returns those that Linux knows, in the order in which it looks for them.
func sortedAttributes(extended map[string]string) (all []attribute, err error) {
	for name, value := range extended {
		prefix, rest, _ := strings.Cut(name, ".")
		switch {
		case len(name) > maxName, strings.Contains(name, "\x00"):
			return nil, unsupported("an extended attribute's name has more than %d bytes, or a zero byte", maxName)
		case aclNumbers[name] != 0 && value != "":
			acl, err := convertACL([]byte(value))
			if err != nil {
				return nil, err
			}
			all = append(all, attribute{prefix: aclNumbers[name], value: acl})
		case prefixNumbers[prefix] != 0 && rest != "":
			all = append(all, attribute{prefixNumbers[prefix], rest, []byte(value)})
		}
	}
	slices.SortFunc(all, func(a, b attribute) int {
		return cmp.Or(cmp.Compare(a.prefix, b.prefix), len(a.name)-len(b.name), strings.Compare(a.name, b.name))
	})
	return all, nil
}

// encodeExtended returns a block of extended attributes, or nil if there are none.
func encodeExtended(extended map[string]string) ([]byte, error) {
	const headerSize, entrySize, endMark = 32, 16, 4
	all, err := sortedAttributes(extended)
	if len(all) == 0 {
		return nil, err
	}
	block := make([]byte, BlockSize)
	var blockHash uint32
	at, values := headerSize, BlockSize
	for _, a := range all {
		entry := block[at:]
		padded := divideUp(len(a.value), 4) * 4
		at += entrySize + divideUp(len(a.name), 4)*4
		values -= padded
		if at+endMark > values {
			return nil, unsupported("a file's extended attributes must fit in %d bytes", BlockSize)
		}
		copy(block[values:], a.value)
		var hash uint32
		for _, c := range []byte(a.name) {
			hash = bits.RotateLeft32(hash, 5) ^ uint32(c)
		}
		for word := range slices.Chunk(block[values:][:padded], 4) {
			hash = bits.RotateLeft32(hash, 16) ^ le.Uint32(word)
		}
		blockHash = bits.RotateLeft32(blockHash, 16) ^ hash
		entry[0] = byte(len(a.name))
		entry[1] = a.prefix
		if padded > 0 {
			le.PutUint16(entry[2:], uint16(values))
		}
		le.PutUint32(entry[8:], uint32(len(a.value)))
		le.PutUint32(entry[12:], hash)
		copy(entry[entrySize:], a.name)
	}
	le.PutUint32(block[0:], 0xEA020000) // h_magic
	le.PutUint32(block[4:], 1)          // h_refcount
	le.PutUint32(block[8:], 1)          // h_blocks
	le.PutUint32(block[12:], blockHash)
	return block, nil
}

// convertACL turns an access control list from the form of setxattr into that of the disk, in which
// only the entries for a named user or group have an ID.
func convertACL(acl []byte) ([]byte, error) {
	const owner, user, ownGroup, group, mask, other = 1, 2, 4, 8, 16, 32
	if len(acl)%8 != 4 || le.Uint32(acl) != 2 {
		return nil, unsupported("an access control list is malformed")
	}
	converted := le.AppendUint32(nil, 1)
	for entry := range slices.Chunk(acl[4:], 8) {
		switch le.Uint16(entry) {
		case user, group:
			converted = append(converted, entry...)
		case owner, ownGroup, mask, other:
			converted = append(converted, entry[:4]...)
		default:
			return nil, unsupported("an access control list has an unknown entry")
		}
	}
	return converted, nil
}
