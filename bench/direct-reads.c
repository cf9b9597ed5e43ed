// The roofline of a cold get: what one direct read of a block's size costs, by the way in which it is made.
// journal/asynchronous-reads.md has the results.
//
//   cc -O2 -pthread -o direct-reads bench/direct-reads.c
//   ./direct-reads FILE threads|aio|uring|none READS_PER_SECOND [one|all|nap|inline]
//
// Reads arrive every 0.4 ms, as from a node's network loop. "threads" wakes one of 64 for each, which calls pread. "aio"
// and "uring" give them to one thread, which sleeps until one has ended, until all have, or for 0.2 ms. With "inline" the
// network loop itself submits and reaps. "none" reads nothing, and shows what the arrivals cost.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SECONDS = 4, READ_BYTES = 4608, SECTOR_BYTES = 512, BUFFER_BYTES = 8192 };
enum { THREADS = 64, DEPTH = 256, BACKLOG_MAX = 1024, TURN_NANOS = 400000, NAP_NANOS = 200000 };
enum { READS_MAX = 1 << 23 };

static int file;
static long sectors;
static const char *way, *waiting;
static char *buffers;

static atomic_long arrived, taken, ended;
static long arrival_nanos[READS_MAX], latency_nanos[READS_MAX];
static sem_t work;

static int in_flight;
static aio_context_t aio;
static struct {
  int descriptor;
  unsigned *submit_tail, *submit_order, *result_head, *result_tail, result_mask;
  struct io_uring_sqe *requests;
  struct io_uring_cqe *results;
} ring;

static bool is(const char *word, const char *expected) { return strcmp(word, expected) == 0; }

static long now_nanos(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void sleep_nanos(long nanos) {
  if (nanos > 0) nanosleep(&(struct timespec){0, nanos}, NULL);
}

static long offset_of(long read) {
  unsigned long mixed = (read + arrival_nanos[0]) * 0x9e3779b97f4a7c15UL;
  return (mixed ^ (mixed >> 31)) % sectors * SECTOR_BYTES;
}

static char *buffer_of(long read) { return buffers + read % DEPTH * BUFFER_BYTES; }

static void on_ended(long read, long bytes) {
  if (bytes != READ_BYTES) errx(1, "a read gave %ld", bytes);
  latency_nanos[ended++] = now_nanos() - arrival_nanos[read];
}

static void *read_one_at_a_time(void *buffer) {
  while (true) {
    sem_wait(&work);
    long read = taken++;
    on_ended(read, pread(file, buffer, READ_BYTES, offset_of(read)));
  }
  return NULL;
}

static void set_up_batches(void) {
  if (is(way, "aio")) {
    if (syscall(SYS_io_setup, DEPTH, &aio) < 0) err(1, "io_setup");
    return;
  }
  struct io_uring_params layout = {.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};
  ring.descriptor = syscall(SYS_io_uring_setup, DEPTH, &layout);
  if (ring.descriptor < 0) err(1, "io_uring_setup");
  int access = PROT_READ | PROT_WRITE;
  void *shared = mmap(NULL, layout.sq_off.array + DEPTH * sizeof(unsigned), access, MAP_SHARED, ring.descriptor, 0);
  ring.requests = mmap(NULL, DEPTH * sizeof *ring.requests, access, MAP_SHARED, ring.descriptor, IORING_OFF_SQES);
  ring.submit_tail = shared + layout.sq_off.tail;
  ring.submit_order = shared + layout.sq_off.array;
  ring.result_head = shared + layout.cq_off.head;
  ring.result_tail = shared + layout.cq_off.tail;
  ring.results = shared + layout.cq_off.cqes;
  ring.result_mask = layout.cq_entries - 1;
}

static void exchange_by_aio(int count, int least) {
  struct iocb requests[DEPTH], *list[DEPTH];
  for (int i = 0; i < count; i++) {
    long read = taken++;
    requests[i] = (struct iocb){.aio_data = read, .aio_fildes = file, .aio_buf = (long)buffer_of(read),
                                .aio_nbytes = READ_BYTES, .aio_offset = offset_of(read)};
    list[i] = &requests[i];
  }
  if (count > 0 && syscall(SYS_io_submit, aio, count, list) != count) err(1, "io_submit");
  struct io_event events[DEPTH];
  int reaped = syscall(SYS_io_getevents, aio, least, DEPTH, events, least > 0 ? NULL : &(struct timespec){0});
  for (int i = 0; i < reaped; i++, in_flight--) on_ended(events[i].data, events[i].res);
}

static void exchange_by_uring(int count, int least) {
  for (int i = 0; i < count; i++) {
    long read = taken++;
    unsigned slot = (*ring.submit_tail + i) % DEPTH;
    ring.requests[slot] = (struct io_uring_sqe){.opcode = IORING_OP_READ, .user_data = read, .fd = file,
                                                .addr = (long)buffer_of(read), .len = READ_BYTES, .off = offset_of(read)};
    ring.submit_order[slot] = slot;
  }
  __atomic_store_n(ring.submit_tail, *ring.submit_tail + count, __ATOMIC_RELEASE);
  syscall(SYS_io_uring_enter, ring.descriptor, count, least, IORING_ENTER_GETEVENTS, NULL, 0);
  for (; *ring.result_head != __atomic_load_n(ring.result_tail, __ATOMIC_ACQUIRE); ++*ring.result_head, in_flight--) {
    struct io_uring_cqe *result = &ring.results[*ring.result_head & ring.result_mask];
    on_ended(result->user_data, result->res);
  }
}

// Submits what has arrived, and reaps what has ended.
static void exchange(void) {
  long count = arrived - taken;
  if (count > DEPTH - in_flight) count = DEPTH - in_flight;
  in_flight += count;
  if (in_flight == 0) return;
  int least = is(waiting, "all") ? in_flight : is(waiting, "one") ? 1 : 0;
  (is(way, "aio") ? exchange_by_aio : exchange_by_uring)(count, least);
}

static void *read_in_batches(void *unused) {
  set_up_batches();
  while (true) {
    if (in_flight == 0 && taken == arrived) sem_wait(&work);
    if (in_flight > 0 && is(waiting, "nap")) sleep_nanos(NAP_NANOS);
    while (sem_trywait(&work) == 0) continue;
    exchange();
  }
  return unused;
}

static void start_readers(void) {
  pthread_t thread;
  if (is(way, "threads")) {
    for (int i = 0; i < THREADS; i++) pthread_create(&thread, NULL, read_one_at_a_time, buffer_of(i));
  } else if (is(waiting, "inline")) {
    set_up_batches();
  } else if (!is(way, "none")) {
    pthread_create(&thread, NULL, read_in_batches, NULL);
  }
}

static void hand_over(long count) {
  if (is(way, "threads")) {
    while (count-- > 0) sem_post(&work);
  } else if (is(way, "none")) {
    while (count-- > 0) on_ended(taken++, READ_BYTES);
  } else if (is(waiting, "inline")) {
    exchange();
  } else if (count > 0) {
    sem_post(&work);
  }
}

static void send_reads(long per_second) {
  long start = now_nanos();
  for (long now = start; now < start + SECONDS * 1000000000L; now = now_nanos()) {
    long due = (now - start) / 1e9 * per_second;
    long before = arrived;
    for (; arrived < due && arrived < ended + BACKLOG_MAX && arrived < READS_MAX; arrived++) arrival_nanos[arrived] = now;
    hand_over(arrived - before);
    sleep_nanos(TURN_NANOS - (now_nanos() - now));
  }
}

static int compare_longs(const void *first, const void *second) {
  return (*(long *)first > *(long *)second) - (*(long *)first < *(long *)second);
}

static void report(void) {
  struct rusage used;
  getrusage(RUSAGE_SELF, &used);
  long reads = ended;
  double micros = (used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1e6 + used.ru_utime.tv_usec + used.ru_stime.tv_usec;
  qsort(latency_nanos, reads, sizeof(long), compare_longs);
  printf("%-7s %-6s %7ld/s | each: %5.1f us CPU, %4.2f switches | p50 %5ld us, p99 %5ld us\n", way, waiting,
         reads / SECONDS, micros / reads, (double)(used.ru_nvcsw + used.ru_nivcsw) / reads,
         latency_nanos[reads / 2] / 1000, latency_nanos[reads * 99 / 100] / 1000);
}

int main(int count, char **arguments) {
  if (count < 4) errx(2, "usage: direct-reads FILE threads|aio|uring|none READS_PER_SECOND [one|all|nap|inline]");
  file = open(arguments[1], O_RDONLY | O_DIRECT);
  if (file < 0) err(1, "%s", arguments[1]);
  sectors = (lseek(file, 0, SEEK_END) - READ_BYTES) / SECTOR_BYTES;
  way = arguments[2];
  waiting = count > 4 ? arguments[4] : "one";
  buffers = memset(aligned_alloc(BUFFER_BYTES, DEPTH * BUFFER_BYTES), 0, DEPTH * BUFFER_BYTES);
  sem_init(&work, 0, 0);
  start_readers();
  send_reads(atol(arguments[3]));
  report();
}
