package main

import (
	"fmt"
	"regexp"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidemark/tidemark/api"
)

func pythonMessages(c *contract) string {
	var s source
	s.line("# %s", notice)
	s.line(`"""The messages of the API. A field that may be absent is None when it is."""`)
	s.line("\nfrom __future__ import annotations\n")
	s.line("import builtins")
	s.line("from dataclasses import dataclass, field")
	s.line("from typing import Literal")
	for _, enum := range c.enums {
		s.line("\n%s = Literal[%s]", enum.Name(), strings.Join(quotedValues(enum), ", "))
	}
	for _, message := range c.messages {
		s.line("\n\n@dataclass(frozen=True, kw_only=True)")
		s.line("class %s:", message.Name())
		comment := commentOf(message)
		s.docstring("    ", comment)
		if len(comment) == 0 && message.Fields().Len() == 0 {
			s.line("    pass")
		}
		for _, field := range all(message.Fields()) {
			s.line("    %s: %s", field.Name(), pythonField(field))
			s.docstring("    ", commentOf(field))
		}
	}
	return s.String()
}

// pythonField returns a field's type and default.
func pythonField(field protoreflect.FieldDescriptor) string {
	name, zero := pythonType(valueOf(field))
	switch {
	case field.IsMap():
		return fmt.Sprintf("dict[str, %s] = field(default_factory=dict)", name)
	case field.IsList():
		return fmt.Sprintf("list[%s] = field(default_factory=list)", name)
	case field.HasPresence():
		return name + " | None = None"
	}
	return name + " = " + zero
}

func pythonType(value protoreflect.FieldDescriptor) (name, zero string) {
	switch value.Kind() {
	case protoreflect.MessageKind:
		return string(value.Message().Name()), "None"
	case protoreflect.EnumKind:
		return string(value.Enum().Name()), quotedValues(value.Enum())[0]
	case protoreflect.StringKind:
		return "str", `""`
	case protoreflect.BytesKind:
		return "builtins.bytes", `b""` // a field may be called "bytes"
	case protoreflect.BoolKind:
		return "bool", "False"
	case protoreflect.FloatKind, protoreflect.DoubleKind:
		return "float", "0.0"
	}
	return "int", "0"
}

func pythonServices(c *contract) string {
	var s source
	s.line("# %s", notice)
	s.line(`"""Every call of the API, with retries but with tokens left to the caller."""`)
	s.line("\nfrom . import messages")
	s.line("from ._transport import Transport")
	for _, service := range c.services {
		s.line("\n\nclass %s:", service.Name())
		s.line("    def __init__(self, transport: Transport) -> None:")
		s.line("        self._transport = transport")
		for _, method := range all(service.Methods()) {
			request := method.Input().Name()
			reply := method.Output().Name()
			s.line("\n    def %s(self, request: messages.%s, *, timeout: float | None = None) -> messages.%s:", snakeCase(method.Name()), request, reply)
			s.line("        return self._transport.call(%q, request, messages.%s, timeout)", procedureOf(method), reply)
		}
	}
	return s.String()
}

func pythonErrors() string {
	var s source
	s.line("# %s", notice)
	s.line(`"""An exception for each reason that a node or an agent gives. docs/how-to/api.md explains them."""`)
	s.line("\nfrom ._failure import TidemarkError")
	for _, reason := range api.Reasons() {
		var class string
		for word := range strings.SplitSeq(string(reason), "_") {
			class += strings.ToUpper(word[:1]) + word[1:]
		}
		s.line("\n\nclass %sError(TidemarkError):", class)
		s.line("    reason = %q", string(reason))
	}
	return s.String()
}

var wordStart = regexp.MustCompile(`([a-z])([A-Z])`)

func snakeCase(name protoreflect.Name) string {
	return strings.ToLower(wordStart.ReplaceAllString(string(name), "${1}_${2}"))
}

func (s *source) docstring(indent string, lines []string) {
	if len(lines) == 0 {
		return
	}
	text := strings.ReplaceAll(strings.Join(lines, "\n"+indent), `\`, `\\`)
	if strings.HasSuffix(text, `"`) {
		text += " "
	}
	s.line(`%s"""%s"""`, indent, text)
}
