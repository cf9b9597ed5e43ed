// Shows the stalls that any program on this machine would suffer: host-probes FILE CORE...
//
// A real-time thread on each CORE sleeps, and notes how late it wakes. No ordinary thread can delay it, so lateness is the
// host's or the kernel's. The main thread overwrites a page of FILE and syncs it. After each sync it prints the Unix time,
// the sync's ms, and the ms of the latest wake-up since the line before.
//
// The periods are long, so that the probes add little to the thousands of wake-ups and syncs that a node makes each second.
// A stall of a core is therefore sure to show only if it is longer than SLEEP_MICROS, and may read shorter by that much.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { SLEEP_MICROS = 10000, SYNC_PAUSE_MICROS = 20000, PAGE_BYTES = 4096 };

static atomic_long latest_micros;

static long micros(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void *sleep_on(void *core) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(atoi(core), &only);
  if (sched_setaffinity(0, sizeof only, &only)) err(1, "core %s", (char *)core);
  for (;;) {
    long due = micros(CLOCK_MONOTONIC) + SLEEP_MICROS;
    usleep(SLEEP_MICROS);
    long late = micros(CLOCK_MONOTONIC) - due, known = latest_micros;
    while (late > known && !atomic_compare_exchange_weak(&latest_micros, &known, late)) continue;
  }
}

int main(int count, char **arguments) {
  if (count < 2) errx(2, "usage: host-probes FILE CORE...");
  // New threads inherit it.
  if (sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){.sched_priority = 1}))
    warn("no real-time priority, so the probes also count waits behind other threads");
  for (int index = 2; index < count; index++) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, sleep_on, arguments[index])) errx(1, "cannot start a thread");
  }
  static char page[PAGE_BYTES];
  int file = open(arguments[1], O_WRONLY | O_CREAT, 0600);
  if (file < 0) err(1, "%s", arguments[1]);
  setlinebuf(stdout);
  for (;; page[0]++) {
    long start = micros(CLOCK_MONOTONIC);
    if (pwrite(file, page, sizeof page, 0) < 0 || fdatasync(file)) err(1, "%s", arguments[1]);
    long took = micros(CLOCK_MONOTONIC) - start;
    printf("%.3f %.2f %.2f\n", micros(CLOCK_REALTIME) / 1e6, took / 1e3, atomic_exchange(&latest_micros, 0) / 1e3);
    usleep(SYNC_PAUSE_MICROS);
  }
}
