package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// A printer writes a result either as aligned text or as the API's own JSON.
// A command describes both, and the one that was not asked for is dropped.
type printer struct {
	json    bool
	out     *heldWriter
	table   *tabwriter.Writer
	palette palette
	rows    int // how many it has printed
}

// alignedRows is how many rows share the widths of their columns. The table keeps them in memory until then.
const alignedRows = 1000

// A heldWriter buffers only while it is holding. A table writes each cell by itself, which would take a system call for each.
type heldWriter struct {
	*bufio.Writer
	holding bool
}

func (w *heldWriter) Write(data []byte) (int, error) {
	n, err := w.Writer.Write(data)
	if w.holding || err != nil {
		return n, err
	}
	return n, w.Flush()
}

func (p *printer) open(out io.Writer) {
	p.out = &heldWriter{Writer: bufio.NewWriterSize(out, 64<<10)}
	p.table = tabwriter.NewWriter(p.out, 0, 0, 2, ' ', 0)
	p.palette = paletteFor(out)
}

// heading prints the first row of a table.
func (p *printer) heading(titles ...string) {
	cells := make([]any, len(titles))
	for i, title := range titles {
		cells[i] = styled{bold, title}
	}
	p.row(cells...)
}

// row prints a line of text. One with a single cell ends the table above it, and
// one that starts with a line break gets a blank line before it. All other
// control characters are escaped.
func (p *printer) row(cells ...any) {
	if p.json {
		return
	}
	texts := make([]string, len(cells))
	for i, cell := range cells {
		text, isText := cell.(string)
		if !isText {
			text = fmt.Sprint(cell)
		}
		if i == 0 && strings.HasPrefix(text, "\n") {
			fmt.Fprintln(p.table)
			text = text[1:]
		}
		// The table counts escape codes as text, so every cell gets codes of the same length.
		texts[i] = p.palette.paint(styleOf(cell), escapeLine(text))
	}
	fmt.Fprintln(p.table, strings.Join(texts, "\t"))
	p.rows++
	if p.rows%alignedRows == 0 {
		_ = p.flush() // A writer that has failed fails the last flush too.
	}
}

func (p *printer) flush() error {
	p.out.holding = true
	defer func() { p.out.holding = false }()
	return cmp.Or(p.table.Flush(), p.out.Flush())
}

// object prints a line of JSON, with any extra fields beside the message's own.
func (p *printer) object(m proto.Message, extra map[string]any) error {
	if !p.json {
		return nil
	}
	text, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(m)
	if err != nil {
		return err
	}
	var fields map[string]any
	if err := json.Unmarshal(text, &fields); err != nil {
		return err
	}
	maps.Copy(fields, extra)
	encoder := json.NewEncoder(jsonEscaper{p.table})
	encoder.SetEscapeHTML(false)
	return encoder.Encode(fields)
}

// printAll prints a listing, an item on each line.
func printAll[T proto.Message](p *printer, items iter.Seq2[T, error], cells func(T) []any) error {
	for item, err := range items {
		if err == nil {
			p.row(cells(item)...)
			err = p.object(item, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *printer) layers(layers ...*api.Layer) {
	p.heading("LAYER", "PARENT", "KIND", "SIZE", "STATE", "SHA-256")
	for _, l := range layers {
		state := strings.ToLower(strings.TrimPrefix(l.State.String(), "LAYER_STATE_"))
		p.row(l.Id, l.Parent, l.Spec.GetKind(), byteCount(l.Spec.GetSize()), state, l.Spec.GetSha256())
	}
}

func byteCount(n int64) string { return humanize.IBytes(uint64(max(n, 0))) }

func timeOf(unixMilli int64) string { return time.UnixMilli(unixMilli).UTC().Format(time.RFC3339) }

func labelList(labels map[string]string) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, name+"="+labels[name])
	}
	return strings.Join(pairs, ",")
}
