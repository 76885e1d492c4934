package main

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidemark/tidemark/api"
)

func typescriptMessages(c *contract) string {
	var s source
	s.line("// %s", notice)
	s.line("\n/** Why a node or an agent refused a call. docs/how-to/api.md explains each. */")
	s.line("export type Reason =")
	for _, reason := range api.Reasons() {
		s.line("  | %q", string(reason))
	}
	for _, enum := range c.enums {
		s.line("\nexport type %s = %s;", enum.Name(), strings.Join(quotedValues(enum), " | "))
	}
	for _, message := range c.messages {
		s.line("")
		s.jsdoc("", commentOf(message))
		s.line("export interface %s {", message.Name())
		for _, field := range all(message.Fields()) {
			s.jsdoc("  ", commentOf(field))
			s.line("  %s;", typescriptField(field))
		}
		s.line("}")
	}
	return s.String()
}

func typescriptField(field protoreflect.FieldDescriptor) string {
	name := typescriptType(valueOf(field))
	switch {
	case field.IsMap():
		return fmt.Sprintf("%s: Record<string, %s>", field.JSONName(), name)
	case field.IsList():
		return fmt.Sprintf("%s: %s[]", field.JSONName(), name)
	case field.HasPresence():
		return fmt.Sprintf("%s?: %s", field.JSONName(), name)
	}
	return fmt.Sprintf("%s: %s", field.JSONName(), name)
}

// typescriptType makes a number of an int64, because those are sizes, counts and
// times, which stay below 2^53. A uint64 is an ID, and may not.
func typescriptType(value protoreflect.FieldDescriptor) string {
	switch value.Kind() {
	case protoreflect.MessageKind:
		return string(value.Message().Name())
	case protoreflect.EnumKind:
		return string(value.Enum().Name())
	case protoreflect.StringKind:
		return "string"
	case protoreflect.BytesKind:
		return "Uint8Array"
	case protoreflect.BoolKind:
		return "boolean"
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return "bigint"
	}
	return "number"
}

func typescriptServices(c *contract) string {
	var s source
	s.line("// %s", notice)
	s.line("// Every call of the API, with retries but with tokens left to the caller.\n")
	s.line(`import { decode, type Init, type Schema } from "./codec.js";`)
	s.line(`import type * as messages from "./messages.js";`)
	s.line(`import type { CallOptions, Transport } from "./transport.js";`)
	for _, service := range c.services {
		s.line("\nexport class %s {", service.Name())
		s.line("  constructor(private readonly transport: Transport) {}")
		for _, method := range all(service.Methods()) {
			name := strings.ToLower(string(method.Name()[:1])) + string(method.Name()[1:])
			reply := method.Output().Name()
			s.line("\n  async %s(request: Init<messages.%s>, options?: CallOptions): Promise<messages.%s> {", name, method.Input().Name(), reply)
			s.line("    return decode(schema, %q, await this.transport.call(%q, request, options));", reply, procedureOf(method))
			s.line("  }")
		}
		s.line("}")
	}
	s.line("\nconst schema: Schema = {")
	for _, message := range c.messages {
		s.line("  %s: {", message.Name())
		for _, field := range all(message.Fields()) {
			s.line("    %s: %s,", field.JSONName(), schemaOf(field))
		}
		s.line("  },")
	}
	s.line("};")
	return s.String()
}

// schemaOf returns what codec.ts needs to decode a field.
func schemaOf(field protoreflect.FieldDescriptor) string {
	value := valueOf(field)
	properties := fmt.Sprintf("type: %q", typescriptType(value))
	if value.Enum() != nil {
		properties = `type: "string", zero: ` + quotedValues(value.Enum())[0]
	}
	switch {
	case field.IsMap():
		properties += `, shape: "map"`
	case field.IsList():
		properties += `, shape: "list"`
	case field.HasPresence():
		properties += `, shape: "optional"`
	}
	return "{ " + properties + " }"
}

func (s *source) jsdoc(indent string, lines []string) {
	if len(lines) > 0 {
		text := strings.Join(lines, "\n"+indent+" * ")
		s.line("%s/** %s */", indent, strings.ReplaceAll(text, "*/", `*\/`))
	}
}
