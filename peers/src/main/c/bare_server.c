// An MQTT server that acknowledges every packet and stores nothing, on one thread. Its CPU time per
// reading is the cost of the kernel's socket path, and so a lower bound for any broker.
//
// Usage: bare-server PORT [KEY=VALUE]...    (see options.h)
//
// It listens on loopback, prints its cost per reading every second, and exits on any condition that
// would invalidate a measurement. The generator's audit detects a failed send.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>

#include "mqtt_parser.h"
#include "options.h"
#include "ring.h"

enum {
  MAX_DESCRIPTORS = 1 << 16,
  MAX_EVENTS = RECEIVE_BUFFER_COUNT,
  // A reply is at most 4 bytes longer than twice its packet.
  MAX_REPLY_BYTES = 2 * RECEIVE_BYTES + 8,
  MAX_HELD_REPLIES = 1 << 16,
  NANOS_PER_SECOND = 1000000000,
};

// A socket has at most one held reply per cycle, so reordering within a cycle keeps its byte order.
struct reply {
  long due_nanos;
  int descriptor;
  unsigned generation;
  size_t length;
  uint8_t *bytes;
};

static struct socket_state {
  struct connection parser;
  unsigned generation; // Incremented on close, which discards the held replies.
  unsigned last_reply;
  long last_reply_due_nanos;
} sockets[MAX_DESCRIPTORS];

static struct reply replies[MAX_HELD_REPLIES];
static unsigned reply_head, reply_tail;
static long cycle_start_nanos;
static int listener, epoll;

static long read_clock(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * NANOS_PER_SECOND + time.tv_nsec;
}

static void set_option(int descriptor, int level, int name, int value) {
  check_result(setsockopt(descriptor, level, name, &value, sizeof value), "setsockopt");
}

static void add_to_epoll(int descriptor, uint32_t flags) {
  struct epoll_event event = {.events = EPOLLIN | flags, .data.fd = descriptor};
  check_result(epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

static uint8_t get_file_flag(void) {
  return options.registered_files ? IOSQE_FIXED_FILE : 0;
}

static void queue_accept(void) {
  queue_request((struct io_uring_sqe){
      .opcode = IORING_OP_ACCEPT, .fd = listener, .ioprio = IORING_ACCEPT_MULTISHOT});
}

static void queue_receive(int descriptor) {
  queue_request((struct io_uring_sqe){.opcode = IORING_OP_RECV,
                                      .fd = descriptor,
                                      .ioprio = options.multishot ? IORING_RECV_MULTISHOT : 0,
                                      .msg_flags = options.multishot ? 0 : MSG_DONTWAIT,
                                      .flags = IOSQE_BUFFER_SELECT | get_file_flag()});
}

static void add_socket(int descriptor) {
  if (descriptor >= MAX_DESCRIPTORS) {
    errx(1, "descriptor=%d exceeds MAX_DESCRIPTORS=%d", descriptor, MAX_DESCRIPTORS);
  }
  if (options.reserved_bytes) {
    set_option(descriptor, SOL_SOCKET, SO_RESERVE_MEM, options.reserved_bytes);
  }
  if (options.registered_files) {
    register_file(descriptor, descriptor);
  }
  if (options.multishot) {
    queue_receive(descriptor);
  } else {
    add_to_epoll(descriptor, EPOLLRDHUP | (options.edge_triggered ? EPOLLET : 0));
  }
}

static void close_socket(int descriptor) {
  sockets[descriptor] = (struct socket_state){.generation = sockets[descriptor].generation + 1};
  if (options.registered_files) {
    register_file(descriptor, -1);
  }
  close(descriptor);
}

static void handle_input(int descriptor, const uint8_t *input, size_t input_length) {
  struct socket_state *state = &sockets[descriptor];
  uint8_t output[MAX_REPLY_BYTES];
  size_t length = parse_packets(&state->parser, input, input_length, output);
  if (length == 0) {
    return;
  }
  long due_nanos = cycle_start_nanos + options.hold_us * 1000L;
  if (state->last_reply_due_nanos != due_nanos) {
    if (reply_tail - reply_head == MAX_HELD_REPLIES) {
      errx(1, "the held replies exceed MAX_HELD_REPLIES=%d", MAX_HELD_REPLIES);
    }
    state->last_reply_due_nanos = due_nanos;
    state->last_reply = reply_tail++ % MAX_HELD_REPLIES;
    replies[state->last_reply] = (struct reply){due_nanos, descriptor, state->generation, 0, NULL};
  }
  struct reply *reply = &replies[state->last_reply];
  reply->bytes = realloc(reply->bytes, reply->length + length);
  memcpy(reply->bytes + reply->length, output, length);
  reply->length += length;
}

// A short read shows that the socket is drained.
static void read_socket(int descriptor) {
  uint8_t input[RECEIVE_BYTES];
  ssize_t length;
  do {
    length = recv(descriptor, input, sizeof input, MSG_DONTWAIT);
    handle_input(descriptor, input, length > 0 ? length : 0);
  } while (length == sizeof input);
}

static void handle_receive(const struct io_uring_cqe *completion) {
  int descriptor = (int32_t)completion->user_data;
  if (completion->flags & IORING_CQE_F_BUFFER) {
    uint16_t buffer_id = completion->flags >> IORING_CQE_BUFFER_SHIFT;
    handle_input(descriptor, ring.buffers[buffer_id], completion->res > 0 ? completion->res : 0);
    provide_buffer(buffer_id);
  }
  if (!options.multishot) {
    if (completion->res == RECEIVE_BYTES) {
      read_socket(descriptor);
    }
  } else if (completion->res <= 0 && completion->res != -ENOBUFS) {
    close_socket(descriptor);
  } else if (!(completion->flags & IORING_CQE_F_MORE)) {
    queue_receive(descriptor);
  }
}

// Returns the number of completions.
static int handle_completions(void) {
  int count = 0;
  for (; *ring.completion_head != *ring.completion_tail; count++) {
    struct io_uring_cqe *completion =
        &ring.completions[(*ring.completion_head)++ % (2 * RING_ENTRIES)];
    int opcode = completion->user_data >> 32;
    if (opcode == IORING_OP_RECV) {
      handle_receive(completion);
    } else if (opcode == IORING_OP_ACCEPT) {
      errno = -completion->res;
      add_socket(check_result(completion->res, "accept"));
      if (!(completion->flags & IORING_CQE_F_MORE)) {
        queue_accept();
      }
    }
  }
  return count;
}

// The kernel may run only part of its deferred work per call, so this repeats until none is left.
static void poll_ring(bool wait) {
  enter_ring(wait, IORING_ENTER_GETEVENTS);
  for (int total = 0, count; (count = handle_completions()) > 0 && total < MAX_EVENTS;) {
    total += count;
    enter_ring(0, IORING_ENTER_GETEVENTS);
  }
}

static void poll_epoll(bool wait) {
  static struct epoll_event events[MAX_EVENTS];
  int event_count = epoll_wait(epoll, events, MAX_EVENTS, wait ? -1 : 0);
  for (int index = 0; index < event_count; index++) {
    int descriptor = events[index].data.fd;
    if (descriptor == listener) {
      while ((descriptor = accept(listener, NULL, NULL)) >= 0 || errno != EAGAIN) {
        add_socket(check_result(descriptor, "accept"));
      }
    } else if (events[index].events & ~EPOLLIN) {
      close_socket(descriptor);
    } else if (options.batch_receives) {
      queue_receive(descriptor);
    } else {
      read_socket(descriptor);
    }
  }
  if (ring.queued_count > 0) {
    enter_ring(0, 0);
    handle_completions();
  }
}

static void send_reply(const struct reply *reply) {
  // MSG_DONTWAIT makes a queued send finish inside enter_ring.
  int flags = MSG_DONTWAIT | MSG_NOSIGNAL;
  if (reply->generation != sockets[reply->descriptor].generation) {
    return;
  } else if (options.batch_sends) {
    queue_request((struct io_uring_sqe){.opcode = IORING_OP_SEND,
                                        .fd = reply->descriptor,
                                        .addr = (uintptr_t)reply->bytes,
                                        .len = reply->length,
                                        .msg_flags = flags,
                                        .flags = IOSQE_CQE_SKIP_SUCCESS | get_file_flag()});
  } else if (send(reply->descriptor, reply->bytes, reply->length, flags) > 0 && options.quick_ack) {
    set_option(reply->descriptor, IPPROTO_TCP, TCP_QUICKACK, 1);
  }
}

static int compare_descriptors(const void *left, const void *right) {
  return ((const struct reply *)left)->descriptor - ((const struct reply *)right)->descriptor;
}

static void prefetch_sockets(const struct reply *batch, int count) {
  static struct pollfd requests[MAX_EVENTS];
  for (int index = 0; index < count; index++) {
    requests[index] = (struct pollfd){.fd = batch[index].descriptor, .events = POLLOUT};
  }
  poll(requests, count, 0);
}

// Sends replies of the oldest cycle that has any.
static void send_oldest_replies(void) {
  static struct reply batch[MAX_EVENTS];
  long due_nanos = replies[reply_head % MAX_HELD_REPLIES].due_nanos;
  int count = 0;
  while (count < MAX_EVENTS && reply_head != reply_tail &&
         replies[reply_head % MAX_HELD_REPLIES].due_nanos == due_nanos) {
    batch[count++] = replies[reply_head++ % MAX_HELD_REPLIES];
  }
  if (options.send_order == 2) {
    qsort(batch, count, sizeof *batch, compare_descriptors);
  }
  if (options.prefetch) {
    prefetch_sockets(batch, count);
  }
  for (int index = 0; index < count; index++) {
    send_reply(&batch[options.send_order == 1 ? count - 1 - index : index]);
  }
  if (ring.queued_count > 0) {
    enter_ring(0, 0);
  }
  for (int index = 0; index < count; index++) {
    free(batch[index].bytes);
  }
}

// `receive_nanos` and `send_nanos` are elapsed times of this cycle, so they include preemption.
static void record_cycle(long receive_nanos, long send_nanos) {
  static long report_nanos, report_cpu_nanos, total_receive_nanos, total_send_nanos;
  total_receive_nanos += receive_nanos;
  total_send_nanos += send_nanos;
  if (cycle_start_nanos - report_nanos >= NANOS_PER_SECOND) {
    long cpu_nanos = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    double divisor = 1000.0 * publish_count;
    if (publish_count > 0) {
      dprintf(STDOUT_FILENO, "readings %ld cpu_us %.2f receive_us %.2f send_us %.2f\n",
              publish_count, (cpu_nanos - report_cpu_nanos) / divisor,
              total_receive_nanos / divisor, total_send_nanos / divisor);
    }
    report_nanos = cycle_start_nanos;
    report_cpu_nanos = cpu_nanos;
    publish_count = total_receive_nanos = total_send_nanos = 0;
  }
}

static void run_cycle(void) {
  cycle_start_nanos = read_clock(CLOCK_MONOTONIC);
  (options.multishot ? poll_ring : poll_epoll)(options.interval_us == 0);
  long receive_end_nanos = read_clock(CLOCK_MONOTONIC);
  while (reply_head != reply_tail &&
         replies[reply_head % MAX_HELD_REPLIES].due_nanos <= cycle_start_nanos) {
    send_oldest_replies();
  }
  long end_nanos = read_clock(CLOCK_MONOTONIC);
  record_cycle(receive_end_nanos - cycle_start_nanos, end_nanos - receive_end_nanos);
  long sleep_us = options.interval_us - (end_nanos - cycle_start_nanos) / 1000;
  if (sleep_us > 0) {
    usleep(sleep_us);
  }
}

// Accepted sockets inherit the listener's options.
static void create_listener(int port) {
  struct sockaddr_in ipv4 = {
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  struct sockaddr_in6 ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(port)};
  inet_pton(AF_INET6, "::ffff:127.0.0.1", &ipv6.sin6_addr);
  struct sockaddr *address = options.dual_stack ? (void *)&ipv6 : (void *)&ipv4;
  listener = check_result(socket(address->sa_family, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket");
  set_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(listener, IPPROTO_TCP, TCP_NODELAY, 1);
  if (options.receive_buffer) {
    set_option(listener, SOL_SOCKET, SO_RCVBUF, options.receive_buffer);
  }
  const char *algorithm = options.congestion_control;
  if (algorithm != NULL) {
    check_result(setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, algorithm, strlen(algorithm)),
                 "TCP_CONGESTION");
  }
  check_result(bind(listener, address, options.dual_stack ? sizeof ipv6 : sizeof ipv4), "bind");
  check_result(listen(listener, SOMAXCONN), "listen");
}

static void *wait_forever(void *argument) {
  pause();
  return argument;
}

static void configure_process(void) {
  if (options.shared_files) {
    pthread_t thread;
    errno = pthread_create(&thread, NULL, wait_forever, NULL);
    check_result(-errno, "pthread_create");
  }
  if (options.cpu >= 0) {
    cpu_set_t cpus = {0};
    CPU_SET(options.cpu, &cpus);
    check_result(sched_setaffinity(0, sizeof cpus, &cpus), "sched_setaffinity");
  }
}

int main(int argument_count, char **arguments) {
  if (argument_count < 2) {
    errx(2, "usage: bare-server PORT [KEY=VALUE]...");
  }
  for (int index = 2; index < argument_count; index++) {
    parse_option(arguments[index]);
  }
  if (options.hold_us > 0 && options.interval_us == 0) {
    errx(2, "hold_us=%d needs interval_us above 0", options.hold_us);
  }
  configure_process();
  create_listener(atoi(arguments[1]));
  if (options.multishot || options.batch_receives || options.batch_sends) {
    create_ring(options.defer_task_work ? IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN
                                        : IORING_SETUP_COOP_TASKRUN);
  }
  if (options.registered_files) {
    create_file_table(getdtablesize() < MAX_DESCRIPTORS ? getdtablesize() : MAX_DESCRIPTORS);
  }
  if (options.multishot) {
    queue_accept();
  } else {
    epoll = check_result(epoll_create1(0), "epoll_create1");
    add_to_epoll(listener, 0);
  }
  dprintf(STDOUT_FILENO, "listening\n");
  for (;;) {
    run_cycle();
  }
}
