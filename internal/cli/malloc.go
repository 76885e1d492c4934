package cli

// Pebble keeps its cache in C's heap. glibc gives each thread an arena, and each
// arena keeps the most that it ever held: 2.2 GB in all, for a cache of 512 MB
// (journal/compaction.md). This must run before Go starts its threads.

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
__attribute__((constructor)) static void limit_arenas(void) { mallopt(M_ARENA_MAX, 2); }
#endif
*/
import "C"
