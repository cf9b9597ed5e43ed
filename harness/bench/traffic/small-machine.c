// Has a process believe that its machine has MACHINE_MIB of memory. Load it with LD_PRELOAD.
//
// A store that is far larger than its machine's memory reads past the page cache. This gets that behaviour from any
// release, on a large machine, with little data and without root. `bench/traffic crowded` counts the reads that reach the disk.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

long sysconf(int name) {
  static long (*real)(int);
  if (!real) real = dlsym(RTLD_NEXT, "sysconf");
  return name == _SC_PHYS_PAGES ? (atol(getenv("MACHINE_MIB")) << 20) / real(_SC_PAGESIZE) : real(name);
}
