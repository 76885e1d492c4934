package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// A Recorder writes events as gzipped lines of JSON, which zgrep can search.
// It is safe for concurrent use.
type Recorder struct {
	began time.Time

	mu   sync.Mutex
	file *os.File
	zip  *gzip.Writer
	err  error
}

// Create starts a record, and its clock. It never replaces an earlier one.
func Create(path string) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	zip, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return &Recorder{began: time.Now(), file: file, zip: zip}, err
}

// Began returns the moment from which the record's times count.
func (r *Recorder) Began() time.Time { return r.began }

// Now returns the present time as the record counts it.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// Add records an event. It ends now, unless it says otherwise. A client adds
// a reply before it acts on it, so causes come before effects in the file.
func (r *Recorder) Add(e Event) {
	if e.End == 0 {
		e.End = r.Now()
	}
	line, err := json.Marshal(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.zip.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// Close ends the record, and reports whether all of it was written.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.zip.Close(), r.file.Close())
}

// Scan calls visit with each line of a record. The bytes are only valid
// during the call.
func Scan(path string, visit func(line []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	lines := bufio.NewReaderSize(zip, 1<<20)
	for n := 1; ; n++ {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF && len(line) == 0 {
			return nil
		}
		if err == nil {
			err = visit(line)
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", path, n, err)
		}
	}
}
