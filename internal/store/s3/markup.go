package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"slices"
)

var errGarbled = errors.New("the store's reply is cut short, or is not that of S3")

// A markup is a run of XML. It reads only documents in which no element contains another of its own name, as in S3's replies.
type markup []byte

type element struct {
	name    []byte // without its namespace
	content markup
}

// next returns the first element and what follows it. At the end, the element has no name.
func (m markup) next() (_ element, rest markup, _ error) {
	_, m, found := bytes.Cut(m, []byte("<"))
	for found && (bytes.HasPrefix(m, []byte("?")) || bytes.HasPrefix(m, []byte("!--"))) {
		end := "?>"
		if m[0] == '!' {
			end = "-->"
		}
		_, m, _ = bytes.Cut(m, []byte(end))
		_, m, found = bytes.Cut(m, []byte("<"))
	}
	if !found {
		return element{}, nil, nil
	}
	tag, m, found := bytes.Cut(m, []byte(">"))
	name := tag
	if end := slices.IndexFunc(tag, func(c byte) bool { return c <= ' ' || c == '/' }); end >= 0 {
		name = tag[:end]
	}
	e := element{name: name[bytes.IndexByte(name, ':')+1:]}
	if !found || len(e.name) == 0 {
		return element{}, nil, errGarbled
	}
	if bytes.HasSuffix(tag, []byte("/")) {
		return e, m, nil
	}
	closing := append(append(append(make([]byte, 0, 64), "</"...), name...), '>')
	e.content, rest, found = bytes.Cut(m, closing)
	if !found {
		return element{}, nil, errGarbled
	}
	return e, rest, nil
}

// each visits the outermost elements, until one visit fails.
func (m markup) each(visit func(element) error) error {
	for {
		e, rest, err := m.next()
		if err != nil || e.name == nil {
			return err
		}
		if err := visit(e); err != nil {
			return err
		}
		m = rest
	}
}

// text returns the characters that the markup stands for.
func (m markup) text() (string, error) {
	if bytes.IndexByte(m, '&') < 0 && bytes.IndexByte(m, '<') < 0 {
		return string(m), nil
	}
	var text string
	err := xml.Unmarshal([]byte("<text>"+string(m)+"</text>"), &text)
	return text, err
}
