// The floor under any store with three durable copies: the same packets and fsyncs, and no other work. It has no
// cold reads and no backup. `bench/traffic crowded` runs it beside the product.
//
//   cc -O2 -pthread -o floor floor.c -lm
//   ./floor node LOG_FILE PORT PEER_PORT PEER_PORT                 three times, on loopback
//   ./floor load RATE CONNECTIONS WINDOWS PORT PORT PORT           prints each window's write p99, in ms
//
// A node sends its clients' writes to both peers at most every 0.5 ms, and answers each once two of the three have it on disk.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <math.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/param.h>
#include <time.h>
#include <unistd.h>

enum { GET, PUT, ENTRIES, SAVED };
enum { KEY = 24, VALUE = 256, ROW = KEY + VALUE, SOCKETS = 1024, WAITING = 1 << 18, ROWS_PER_FRAME = 2048 };
enum { LOG_BYTES = 64 << 20, ZEROING_BYTES = 32 << 10, WINDOW_SECONDS = 5, WARM_UP_SECONDS = 2 };
static const double PUT_SHARE = 0.22, SEND_GAP_SECONDS = 0.0005;

// `tag` is when a request was due, or a count of one leader's writes.
struct frame { int kind, bytes; double tag; };
struct queue { char *data; size_t used, room; };

static struct { struct queue in, out; double received, syncing, confirmed; } sockets[SOCKETS];
static int epoll, unsent[SOCKETS], unsent_count;
static char noise[ROWS_PER_FRAME * ROW];

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static char *room_for(struct queue *queue, size_t bytes) {
  if (queue->used + bytes > queue->room) queue->data = realloc(queue->data, queue->room = 2 * (queue->used + bytes));
  if (!queue->data) err(1, "realloc");
  return queue->data + queue->used;
}

static void consume(struct queue *queue, size_t bytes) {
  queue->used -= bytes;
  memmove(queue->data, queue->data + bytes, queue->used);
}

static void post(int to, struct frame frame) {
  struct queue *out = &sockets[to].out;
  if (out->used == 0) unsent[unsent_count++] = to;
  memcpy(mempcpy(room_for(out, sizeof frame + frame.bytes), &frame, sizeof frame), noise, frame.bytes);
  out->used += sizeof frame + frame.bytes;
}

static int polled(int descriptor) {
  if (descriptor < 0 || descriptor >= SOCKETS) err(1, "too many descriptors");
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){.events = EPOLLIN, .data.fd = descriptor});
  return descriptor;
}

static struct sockaddr_in loopback(const char *port) {
  return (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(atoi(port)), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

static int connected(const char *port) {
  struct sockaddr_in address = loopback(port);
  for (double limit = now() + 60; now() < limit; usleep(50000)) {
    int attempt = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(attempt, (struct sockaddr *)&address, sizeof address) == 0) return polled(attempt);
    close(attempt);
  }
  err(1, "port %s", port);
}

static void read_frames(int from, void (*handle)(int, struct frame)) {
  struct queue *in = &sockets[from].in;
  ssize_t count = recv(from, room_for(in, 1 << 16), 1 << 16, 0);
  if (count <= 0) exit(0);
  in->used += count;
  size_t done = 0;
  for (struct frame frame; in->used - done >= sizeof frame; done += sizeof frame + frame.bytes) {
    memcpy(&frame, in->data + done, sizeof frame);
    if (in->used - done < sizeof frame + frame.bytes) break;
    handle(from, frame);
  }
  consume(in, done);
}

// Sends what has been posted, and then waits for input until the deadline.
static void take_turn(double deadline, void (*on_input)(int)) {
  for (int i = unsent_count - 1; i >= 0; i--) {
    struct queue *out = &sockets[unsent[i]].out;
    ssize_t count = send(unsent[i], out->data, out->used, MSG_DONTWAIT);
    consume(out, MAX(count, 0));
    if (out->used == 0) unsent[i] = unsent[--unsent_count];
  }
  struct epoll_event events[128];
  struct timespec patience = {0, 1e9 * fmin(fmax(deadline - now(), 0), unsent_count ? 0.0002 : 0.5)};
  int ready = epoll_pwait2(epoll, events, 128, &patience, NULL);
  for (int i = 0; i < ready; i++) on_input(events[i].data.fd);
}

static struct { int client; double due; } waiting[WAITING];
static long accepted, sent, syncing, saved, answered, bytes_to_log;
static int listener, peers[2], sync_wanted, sync_done;
static bool is_syncing, is_leader[SOCKETS];
static int leaders[2], leader_count;

static void *write_log(void *path) {
  int log = open(path, O_WRONLY | O_CREAT, 0600);
  for (int at = 0; at < LOG_BYTES; at += ZEROING_BYTES)
    if (write(log, noise, ZEROING_BYTES) < 0) err(1, "%s", (char *)path);
  off_t at = 0;
  for (eventfd_t bytes = 0;; eventfd_read(sync_wanted, &bytes)) {
    for (size_t part; (part = MIN(bytes, sizeof noise)); bytes -= part, at += part)
      if (pwrite(log, noise, part, at = at + part > LOG_BYTES ? 0 : at) < 0) err(1, "write");
    if (fdatasync(log)) err(1, "fdatasync");
    eventfd_write(sync_done, 1);
  }
}

static void serve(int from, struct frame frame) {
  switch (frame.kind) {
    case GET:
      post(from, (struct frame){GET, VALUE, frame.tag});
      break;
    case PUT:
      if (accepted - answered == WAITING) errx(1, "the disk does not keep up");
      waiting[accepted % WAITING].client = from;
      waiting[accepted++ % WAITING].due = frame.tag;
      break;
    case ENTRIES:
      if (!is_leader[from]) leaders[leader_count++] = from;
      is_leader[from] = true;
      sockets[from].received = frame.tag;
      bytes_to_log += frame.bytes;
      break;
    case SAVED:
      sockets[from].confirmed = frame.tag;
  }
}

static void on_node_input(int from) {
  if (from == listener) {
    polled(accept(listener, NULL, NULL));
  } else if (from != sync_done) {
    read_frames(from, serve);
  } else {
    eventfd_read(sync_done, &(eventfd_t){0});
    is_syncing = false;
    saved = syncing;
    for (int *leader = leaders; leader < leaders + leader_count; leader++)
      if (sockets[*leader].syncing > sockets[*leader].confirmed)
        post(*leader, (struct frame){SAVED, 0, sockets[*leader].confirmed = sockets[*leader].syncing});
  }
}

static void run_node(char *log, char **ports) {
  struct sockaddr_in address = loopback(ports[0]);
  listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  sync_wanted = eventfd(0, 0);
  sync_done = polled(eventfd(0, 0));
  pthread_create(&(pthread_t){0}, NULL, write_log, log);
  eventfd_read(sync_done, &(eventfd_t){0});
  if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, SOCKETS)) err(1, "listen");
  polled(listener);
  for (int i = 0; i < 2; i++) peers[i] = connected(ports[1 + i]);
  for (double next_send = 0;; take_turn(accepted > sent ? next_send : INFINITY, on_node_input)) {
    if (accepted > sent && now() >= next_send) {
      int rows = MIN(accepted - sent, ROWS_PER_FRAME);
      sent += rows;
      for (int i = 0; i < 2; i++) post(peers[i], (struct frame){ENTRIES, rows * ROW, sent});
      bytes_to_log += rows * ROW;
      next_send = now() + SEND_GAP_SECONDS;
    }
    if (bytes_to_log && !is_syncing) {
      is_syncing = true;
      syncing = sent;
      for (int i = 0; i < leader_count; i++) sockets[leaders[i]].syncing = sockets[leaders[i]].received;
      eventfd_write(sync_wanted, bytes_to_log);
      bytes_to_log = 0;
    }
    while ((saved > answered) + (sockets[peers[0]].confirmed > answered) + (sockets[peers[1]].confirmed > answered) >= 2) {
      post(waiting[answered % WAITING].client, (struct frame){PUT, 8, waiting[answered % WAITING].due});
      answered++;
    }
  }
}

static struct queue latencies;

static void note_answer(int from, struct frame frame) {
  (void)from;
  if (frame.kind != PUT) return;
  *(double *)room_for(&latencies, sizeof(double)) = now() - frame.tag;
  latencies.used += sizeof(double);
}

static void on_load_input(int from) { read_frames(from, note_answer); }

static int by_size(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

// An open loop, in which each operation is timed from when it was due.
static void run_load(double rate, int connections, int windows, char **ports) {
  int clients[3 * connections];
  for (int i = 0; i < 3 * connections; i++) clients[i] = connected(ports[i % 3]);
  size_t ends[windows + 1];
  double due = now(), end = due + WARM_UP_SECONDS;
  for (int window = 0; window <= windows; window++, end += WINDOW_SECONDS) {
    for (double time; (time = now()) < end; take_turn(due, on_load_input))
      for (; due <= time; due -= log1p(-drand48()) / rate)
        post(clients[random() % (3 * connections)],
             drand48() < PUT_SHARE ? (struct frame){PUT, ROW, due} : (struct frame){GET, KEY, due});
    ends[window] = latencies.used / sizeof(double);
  }
  for (int window = 0; window < windows; window++) {
    double *own = (double *)latencies.data + ends[window];
    size_t count = ends[window + 1] - ends[window];
    qsort(own, count, sizeof(double), by_size);
    printf("%.2f\n", count ? 1000 * own[count * 99 / 100] : INFINITY);
  }
}

int main(int count, char **words) {
  epoll = epoll_create1(0);
  for (size_t i = 0; i < sizeof noise; i++) noise[i] = random();
  if (count == 6 && strcmp(words[1], "node") == 0) run_node(words[2], words + 3);
  else if (count == 8 && strcmp(words[1], "load") == 0) run_load(atof(words[2]), atoi(words[3]), atoi(words[4]), words + 5);
  else errx(2, "see the top of floor.c for its arguments");
}
