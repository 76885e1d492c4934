package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// Hosts and users choose names, labels and kinds, and an administrator's
// terminal shows them. Whatever is printed therefore goes through this file, so
// that no such text can move the cursor, forge a line or write to the clipboard.

// escapeLine spells out every character that is not visible, as Go would.
func escapeLine(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' }) {
		return text
	}
	var out strings.Builder
	for text != "" {
		r, size := utf8.DecodeRuneInString(text)
		if unicode.IsGraphic(r) && r != utf8.RuneError {
			out.WriteRune(r)
		} else {
			out.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return out.String()
}

// escapeLines is for a message that has line breaks of its own. It indents all
// lines but the first, so that none can pass for the start of other output.
func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = escapeLine(line)
		if i > 0 && !strings.HasPrefix(line, "  ") {
			lines[i] = "  " + lines[i]
		}
	}
	return strings.Join(lines, "\n")
}

// A jsonEscaper escapes the control characters that JSON encoders leave as they
// are, such as U+009B, which starts an escape sequence. The values stay the same.
// Each write must be whole lines of JSON.
type jsonEscaper struct {
	out io.Writer
}

func (e jsonEscaper) Write(lines []byte) (int, error) {
	escaped := make([]byte, 0, len(lines))
	for _, r := range string(lines) {
		if r == '\n' || unicode.IsGraphic(r) {
			escaped = utf8.AppendRune(escaped, r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	if _, err := e.out.Write(escaped); err != nil {
		return 0, err
	}
	return len(lines), nil
}
