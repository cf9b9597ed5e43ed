// Carries IPv4 packets between tun devices, and delays, drops and counts them. It needs no netem in the kernel.
// TCP runs from end to end, so slow start, retransmission and back-off are real. network.py builds and starts it:
//   router TABLE HOST:DEVICE...
// TABLE and DEVICE are inherited descriptors. HOST is the last byte of an address.
#define _GNU_SOURCE
#include <err.h>
#include <linux/virtio_net.h>
#include <netinet/ip.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { HOSTS = 256, READS_PER_TURN = 32, HELD_BYTES_MAX = 1 << 30, MILLION = 1000000 };

// One direction between two hosts, in memory that network.py shares. That sets the first three fields.
struct link {
  int64_t delay_micros, loss_per_million, packet_bytes_max, packets, bytes;
};

struct packet {
  struct packet *next;
  int64_t due_micros;
  size_t size;
  char data[];
};

// A link keeps its packets in order, also when its delay shrinks.
struct queue {
  struct packet *first, *last;
  int device;
};

static volatile struct link (*links)[HOSTS];
static int devices[HOSTS];
static struct queue queues[HOSTS][HOSTS], *waiting[HOSTS * HOSTS];
static size_t waiting_count, held_bytes;

static int64_t now_micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * MILLION + now.tv_nsec / 1000;
}

// A device that is down refuses the packet, which is then lost like any other.
static void deliver(int device, const char *data, size_t size) {
  ssize_t written = write(device, data, size);
  (void)written;
}

static void hold(struct queue *queue, const char *data, size_t size, int64_t due_micros) {
  struct packet *packet = held_bytes + size <= HELD_BYTES_MAX ? malloc(sizeof *packet + size) : NULL;
  if (!packet) return;
  *packet = (struct packet){.due_micros = due_micros, .size = size};
  memcpy(packet->data, data, size);
  held_bytes += size;
  if (queue->first) {
    queue->last->next = packet;
  } else {
    queue->first = packet;
    waiting[waiting_count++] = queue;
  }
  queue->last = packet;
}

// The kernel hands over runs of TCP segments in one piece, which saves most of the CPU. A run is lost as a whole.
static void route(int from, const char *data, size_t size) {
  struct virtio_net_hdr offload;
  struct iphdr ip;
  if (size < sizeof offload + sizeof ip) return;
  memcpy(&offload, data, sizeof offload);
  memcpy(&ip, data + sizeof offload, sizeof ip);
  int to = ntohl(ip.daddr) % HOSTS;
  if (ip.version != 4 || !devices[to]) return;

  int64_t bytes = size - sizeof offload, packets = 1, largest = bytes;
  if (offload.gso_size) {
    int64_t headers = ip.ihl * 4 + ((uint8_t)data[sizeof offload + ip.ihl * 4 + 12] >> 4) * 4;
    packets = (bytes - headers + offload.gso_size - 1) / offload.gso_size;
    bytes += (packets - 1) * headers;
    largest = headers + offload.gso_size;
  }
  volatile struct link *link = &links[from][to];
  link->packets += packets;
  link->bytes += bytes;
  if (link->packet_bytes_max && largest > link->packet_bytes_max) return;
  if (link->loss_per_million && random() % MILLION < link->loss_per_million) return;

  struct queue *queue = &queues[from][to];
  queue->device = devices[to];
  if (link->delay_micros || queue->first) hold(queue, data, size, now_micros() + link->delay_micros);
  else deliver(queue->device, data, size);
}

// Returns the time until the next packet is due.
static struct timespec deliver_due(void) {
  int64_t now = now_micros(), next = now + MILLION;
  for (size_t i = 0; i < waiting_count;) {
    struct queue *queue = waiting[i];
    for (struct packet *packet; (packet = queue->first) && packet->due_micros <= now;) {
      deliver(queue->device, packet->data, packet->size);
      queue->first = packet->next;
      held_bytes -= packet->size;
      free(packet);
    }
    if (!queue->first) {
      waiting[i] = waiting[--waiting_count];
      continue;
    }
    if (queue->first->due_micros < next) next = queue->first->due_micros;
    i++;
  }
  int64_t micros = next - now_micros();
  return micros > 0 ? (struct timespec){micros / MILLION, micros % MILLION * 1000} : (struct timespec){0};
}

int main(int argc, char **argv) {
  int count = argc - 2, hosts[HOSTS];
  struct pollfd polled[HOSTS];
  if (count < 1 || count > HOSTS) errx(2, "see the top of router.c for its arguments");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_TIMERSLACK, 1000);
  links = mmap(NULL, HOSTS * sizeof *links, PROT_READ | PROT_WRITE, MAP_SHARED, atoi(argv[1]), 0);
  if (links == MAP_FAILED) err(1, "the table of links");
  for (int i = 0; i < count; i++) {
    if (sscanf(argv[i + 2], "%d:%d", &hosts[i], &polled[i].fd) != 2 || hosts[i] < 0 || hosts[i] >= HOSTS)
      errx(2, "%s is not HOST:DEVICE", argv[i + 2]);
    devices[hosts[i]] = polled[i].fd;
    polled[i].events = POLLIN;
  }
  static char data[1 << 17];
  for (;;) {
    struct timespec pause = deliver_due();
    if (ppoll(polled, count, &pause, NULL) <= 0) continue;
    for (int i = 0; i < count; i++) {
      if (polled[i].revents & POLLERR) errx(1, "the device of host %d is gone", hosts[i]);
      ssize_t size;
      for (int n = 0; polled[i].revents && n < READS_PER_TURN && (size = read(polled[i].fd, data, sizeof data)) > 0; n++)
        route(hosts[i], data, size);
    }
  }
}
