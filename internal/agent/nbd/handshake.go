package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
)

const (
	helloMagic       uint64 = 0x4e42444d41474943
	optionMagic      uint64 = 0x49484156454f5054
	optionReplyMagic uint64 = 0x3e889045565a9

	fixedNewstyle = 1 << 0
	noZeroes      = 1 << 1

	optExportName = 1
	optAbort      = 2
	optList       = 3
	optInfo       = 6
	optGo         = 7

	repAck         = 1
	repServer      = 2
	repInfo        = 3
	repUnsupported = 1<<31 | 1
	repInvalid     = 1<<31 | 3
	repUnknown     = 1<<31 | 6

	// These flags say that the flags field is valid, that the export is read-only, and that it
	// allows several connections.
	exportFlags uint16 = 1<<0 | 1<<1 | 1<<8

	maxOption = 64 << 10
)

// handshake answers a client's options until it has chosen an export.
func (c *connection) handshake() (Export, error) {
	c.put(helloMagic, optionMagic, uint16(fixedNewstyle|noZeroes))
	var flags uint32
	if err := c.ask(&flags); err != nil {
		return nil, err
	}
	if flags&^noZeroes != fixedNewstyle {
		return nil, fmt.Errorf("the client's flags %#x are not those of the fixed newstyle handshake", flags)
	}
	for {
		option, data, err := c.nextOption()
		if err != nil {
			return nil, err
		}
		switch option {
		case optExportName:
			export := c.find(string(data))
			if export == nil {
				return nil, fmt.Errorf("there is no export %q", data)
			}
			c.put(export.Size(), exportFlags)
			if flags&noZeroes == 0 {
				c.put([124]byte{})
			}
			return export, c.out.Flush()
		case optInfo, optGo:
			if export := c.describe(option, data); export != nil && option == optGo {
				return export, c.out.Flush()
			}
		case optList:
			for _, name := range slices.Sorted(maps.Keys(c.exports)) {
				c.answer(option, repServer, uint32(len(name)), []byte(name))
			}
			c.answer(option, repAck)
		case optStructuredReply:
			c.structured = true
			c.answer(option, repAck)
		case optListContexts, optSetContexts:
			c.offerContexts(option, data)
		case optAbort:
			c.answer(option, repAck)
			_ = c.out.Flush() // the client need not wait for it
			return nil, io.EOF
		default:
			c.answer(option, repUnsupported)
		}
	}
}

func (c *connection) nextOption() (option uint32, data []byte, err error) {
	var head struct {
		Magic          uint64
		Option, Length uint32
	}
	if err := c.ask(&head); err != nil {
		return 0, nil, err
	}
	if head.Magic != optionMagic || head.Length > maxOption {
		return 0, nil, errors.New("the client sent something other than an option")
	}
	data = make([]byte, head.Length)
	_, err = io.ReadFull(c.in, data)
	return head.Option, data, err
}

// describe answers a question about one export, and returns it if it exists.
func (c *connection) describe(option uint32, data []byte) Export {
	if len(data) < 6 || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-6) {
		c.answer(option, repInvalid)
		return nil
	}
	export := c.find(string(data[4 : 4+binary.BigEndian.Uint32(data)]))
	if export == nil {
		c.answer(option, repUnknown, []byte("name one of the exports that the server lists"))
		return nil
	}
	const infoExport, infoBlockSize uint16 = 0, 3
	c.answer(option, repInfo, infoExport, export.Size(), exportFlags)
	c.answer(option, repInfo, infoBlockSize, [...]uint32{1, 4096, maxRead}) // minimum, preferred, maximum
	c.answer(option, repAck)
	return export
}

// find returns the export with a name, or nil. If there is only one export, the empty name also
// selects it.
func (c *connection) find(name string) Export {
	if name == "" && len(c.exports) == 1 {
		for _, export := range c.exports {
			return export
		}
	}
	return c.exports[name]
}

func (c *connection) answer(option, kind uint32, fields ...any) {
	c.put(optionReplyMagic, option, kind, uint32(sizeOf(fields)))
	c.put(fields...)
}

func sizeOf(fields []any) (size int) {
	for _, field := range fields {
		size += binary.Size(field)
	}
	return size
}

// ask flushes the buffered output, and reads the client's next message.
func (c *connection) ask(message any) error {
	if err := c.out.Flush(); err != nil {
		return err
	}
	return binary.Read(c.in, binary.BigEndian, message)
}
