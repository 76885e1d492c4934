package api

// ProtocolHeader has the number of the protocol that the sender of a request or a reply speaks.
const ProtocolHeader = "Tidemark-Protocol"

// Protocol is the number of the protocol that this build speaks. It rises with each release that changes what programs may
// expect of each other. Protocol 1 is that of the first release, which sends no number.
const Protocol = 2
