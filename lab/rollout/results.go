package main

import (
	"encoding/json"
	"log"
	"os"
	"path/filepath"
	"time"
)

// An op is a line of results.
type op struct {
	Run        int64     `json:"run"`
	Phase      string    `json:"phase"`
	Op         string    `json:"op"`
	Host       int       `json:"host"`
	Child      int       `json:"child"`
	Generation int       `json:"generation,omitempty"` // of a search
	Start      float64   `json:"start"`
	End        float64   `json:"end"`
	Steps      []subStep `json:"steps,omitempty"`
	Checked    int64     `json:"checked,omitempty"` // bytes
	Written    int64     `json:"written,omitempty"`
	Stored     int64     `json:"stored,omitempty"` // in the buckets, or in the chain that was opened
	Cached     int64     `json:"cached,omitempty"` // of the memory file in the page cache, after the working set
	Retries    int       `json:"retries,omitempty"`
	Error      string    `json:"error,omitempty"`
	Plan       *plan     `json:"plan,omitempty"`
}

type subStep struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"s"`
}

func now() float64         { return float64(time.Now().UnixMicro()) / 1e6 }
func sleepUntil(t float64) { time.Sleep(time.Duration((t - now()) * 1e9)) }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func appendTo(dir, name string) *os.File {
	must(0, os.MkdirAll(dir, 0o755))
	return must(os.OpenFile(filepath.Join(dir, name+".jsonl"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
}

func emit(to *os.File, line any) { must(0, json.NewEncoder(to).Encode(line)) }
