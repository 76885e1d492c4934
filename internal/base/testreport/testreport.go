// Package testreport collects what `make test` tells at its end, since "go test" hides the output
// of a test that does not fail.
package testreport

import (
	"fmt"
	"os"
	"testing"
)

// pathVariable names the environment variable that has the report's path.
const pathVariable = "TIDEMARK_TEST_REPORT"

// Add logs a line, and adds it to the report if there is one.
func Add(t testing.TB, line string) {
	t.Helper()
	t.Log(line)
	path := os.Getenv(pathVariable)
	if path == "" {
		return
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		t.Error(err)
		return
	}
	defer file.Close()
	fmt.Fprintln(file, line)
}

// CannotRun ends a test for which this machine lacks something, such as root, FUSE or QEMU. That
// fails it where the variable CI is set. Elsewhere it is skipped, and named in the report.
func CannotRun(t testing.TB, why ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatal(why...)
	}
	Add(t, fmt.Sprintf("not run: %s: %s", t.Name(), fmt.Sprint(why...)))
	t.SkipNow()
}
