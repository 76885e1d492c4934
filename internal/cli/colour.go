package cli

import (
	"io"
	"os"

	"github.com/mattn/go-isatty"
)

// A style is the parameter of an ANSI escape code. Each has two digits, so that
// all styles add the same width to a cell of a table.
type style string

const (
	plain  style = "39"
	bold   style = "01"
	red    style = "31"
	green  style = "32"
	yellow style = "33"
)

// A styled is a cell of a table that has a style on a terminal.
type styled struct {
	style style
	text  string
}

func (s styled) String() string { return s.text }

func styleOf(cell any) style {
	if s, ok := cell.(styled); ok {
		return s.style
	}
	return plain
}

// A palette applies styles, or leaves text as it is if they are not wanted.
type palette struct {
	enabled bool
}

// paletteFor enables styles on a terminal, unless NO_COLOR is set (https://no-color.org).
func paletteFor(out io.Writer) palette {
	file, isFile := out.(*os.File)
	terminal := isFile && isatty.IsTerminal(file.Fd())
	return palette{enabled: terminal && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"}
}

// paint takes text whose control characters have been escaped already.
func (p palette) paint(s style, text string) string {
	if !p.enabled {
		return text
	}
	return "\x1b[" + string(s) + "m" + text + "\x1b[0m"
}
