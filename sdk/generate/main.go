// Command generate writes the messages, the calls and the error reasons of api/ in
// Python and in TypeScript. `make generate` runs it, and its test fails if the
// files that it would write differ from those in sdk/.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// leftOut are the services for nodes and for the operator's command line. Any
// other service is in the SDKs from the day on which it is added.
var leftOut = []protoreflect.Name{"PeerService", "AdminService"}

const notice = "Code generated from api/ by `make generate`. DO NOT EDIT."

func main() {
	files, err := generate("api")
	if err != nil {
		log.Fatal(err)
	}
	for path, text := range files {
		if err := os.WriteFile(filepath.Join("sdk", path), []byte(text), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

// generate returns the text of each file, by its path under sdk/.
func generate(protoDir string) (map[string]string, error) {
	c, err := readContract(protoDir)
	if err != nil {
		return nil, err
	}
	return map[string]string{
		"python/src/tidemark/messages.py":  pythonMessages(c),
		"python/src/tidemark/services.py":  pythonServices(c),
		"python/src/tidemark/errors.py":    pythonErrors(),
		"python/src/tidemark/_protocol.py": pythonProtocol(),
		"typescript/src/protocol.ts":       typescriptProtocol(),
		"typescript/src/messages.ts":       typescriptMessages(c),
		"typescript/src/services.ts":       typescriptServices(c),
	}, nil
}

// A contract is the services of the SDKs, with all the types that they use.
type contract struct {
	services []protoreflect.ServiceDescriptor
	messages []protoreflect.MessageDescriptor
	enums    []protoreflect.EnumDescriptor
}

func readContract(dir string) (*contract, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.proto"))
	if err != nil {
		return nil, err
	}
	for i, path := range paths {
		paths[i] = filepath.Base(path)
	}
	compiler := protocompile.Compiler{
		Resolver:       &protocompile.SourceResolver{ImportPaths: []string{dir}},
		SourceInfoMode: protocompile.SourceInfoStandard,
	}
	files, err := compiler.Compile(context.Background(), paths...)
	if err != nil {
		return nil, err
	}
	c := &contract{}
	for _, file := range files {
		for _, service := range all(file.Services()) {
			if !slices.Contains(leftOut, service.Name()) {
				c.addService(service)
			}
		}
	}
	// In alphabetical order, a change to one message moves no other.
	slices.SortFunc(c.messages, byName)
	slices.SortFunc(c.enums, byName)
	return c, nil
}

func (c *contract) addService(service protoreflect.ServiceDescriptor) {
	c.services = append(c.services, service)
	for _, method := range all(service.Methods()) {
		c.addMessage(method.Input())
		c.addMessage(method.Output())
	}
}

func (c *contract) addMessage(message protoreflect.MessageDescriptor) {
	if slices.Contains(c.messages, message) {
		return
	}
	c.messages = append(c.messages, message)
	for _, field := range all(message.Fields()) {
		value := valueOf(field)
		if value.Message() != nil {
			c.addMessage(value.Message())
		}
		if value.Enum() != nil && !slices.Contains(c.enums, value.Enum()) {
			c.enums = append(c.enums, value.Enum())
		}
	}
}

// valueOf describes one value of a field. It differs from the field only for a map.
func valueOf(field protoreflect.FieldDescriptor) protoreflect.FieldDescriptor {
	if field.IsMap() {
		return field.MapValue()
	}
	return field
}

type list[T any] interface {
	Len() int
	Get(int) T
}

func all[T any](l list[T]) []T {
	items := make([]T, l.Len())
	for i := range items {
		items[i] = l.Get(i)
	}
	return items
}

func byName[T protoreflect.Descriptor](a, b T) int {
	return strings.Compare(string(a.Name()), string(b.Name()))
}

// commentOf returns the lines of the comments before and behind a declaration.
func commentOf(d protoreflect.Descriptor) []string {
	location := d.ParentFile().SourceLocations().ByDescriptor(d)
	var lines []string
	for line := range strings.Lines(location.LeadingComments + location.TrailingComments) {
		lines = append(lines, strings.TrimSpace(line))
	}
	return lines
}

func quotedValues(enum protoreflect.EnumDescriptor) []string {
	var values []string
	for _, value := range all(enum.Values()) {
		values = append(values, fmt.Sprintf("%q", value.Name()))
	}
	return values
}

func procedureOf(method protoreflect.MethodDescriptor) string {
	return fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
}

// A source is the text of a file, as it is being written.
type source struct {
	strings.Builder
}

func (s *source) line(format string, args ...any) {
	s.WriteString(strings.TrimRight(fmt.Sprintf(format, args...), " ") + "\n")
}
