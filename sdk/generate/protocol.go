package main

import "github.com/tidemark/tidemark/api"

func pythonProtocol() string {
	var s source
	s.line("# %s", notice)
	s.line(`"""The header with which each request states its protocol."""`)
	s.line("\nPROTOCOL_HEADER = {%q: \"%d\"}", api.ProtocolHeader, api.Protocol)
	return s.String()
}

func typescriptProtocol() string {
	var s source
	s.line("// %s", notice)
	s.line("\n/** The header with which each request states its protocol. */")
	s.line("export const protocolHeader = { %q: \"%d\" };", api.ProtocolHeader, api.Protocol)
	return s.String()
}
