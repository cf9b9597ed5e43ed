// Makes a process's syncs and positioned reads slower. Load it with LD_PRELOAD.
//
// SLOW_DISK names a file of two 32-bit numbers: the microseconds to add to each sync, and to each read. They may change at any time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { SYNC, READ };
static volatile uint32_t *micros;

__attribute__((constructor)) static void map_delays(void) {
  int file = open(getenv("SLOW_DISK"), O_RDONLY);
  micros = mmap(NULL, 2 * sizeof *micros, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

static void delay(int kind) {
  if (micros && micros[kind]) usleep(micros[kind]);
}

static int slow_fdatasync(int file) {
  delay(SYNC);
  return syscall(SYS_fdatasync, file);
}

static ssize_t slow_pwrite(int file, const void *bytes, size_t count, off_t offset) {
  if (micros && micros[SYNC] && (fcntl(file, F_GETFL) & O_DSYNC)) delay(SYNC);
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}

static ssize_t slow_pread(int file, void *bytes, size_t count, off_t offset) {
  delay(READ);
  return syscall(SYS_pread64, file, bytes, count, offset);
}

int fdatasync(int file) { return slow_fdatasync(file); }
ssize_t pwrite64(int file, const void *bytes, size_t count, off_t offset) { return slow_pwrite(file, bytes, count, offset); }
ssize_t pread64(int file, void *bytes, size_t count, off_t offset) { return slow_pread(file, bytes, count, offset); }

// Java's foreign calls look their functions up in the C library itself.
void *dlsym(void *library, const char *name) {
  if (!strcmp(name, "fdatasync")) return slow_fdatasync;
  if (!strcmp(name, "pwrite")) return slow_pwrite;
  if (!strcmp(name, "pread")) return slow_pread;
  void *(*real)(void *, const char *) = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
  return real(library, name);
}
