// Code generated from api/ by `make generate`. DO NOT EDIT.

/** The header with which each request states its protocol. */
export const protocolHeader = { "Tidemark-Protocol": "4" };
