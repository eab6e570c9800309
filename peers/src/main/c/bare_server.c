// An MQTT server that acknowledges every packet and stores nothing, on one thread. Its CPU time per
// reading is the cost of the kernel's socket path, and so a lower bound for any broker.
//
// Usage: bare-server PORT epoll|io_uring INTERVAL_US
//
// After a cycle that had work, the server sleeps INTERVAL_US, so that one wake-up serves many
// sockets. It listens on loopback, and exits on any condition that would invalidate a measurement.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <errno.h>
#include <linux/io_uring.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum {
  MAX_DESCRIPTORS = 1 << 16,
  MAX_EVENTS = 4096,
  RECEIVE_BYTES = 2048,
  // A reply is at most 4 bytes longer than twice its packet.
  MAX_REPLY_BYTES = 2 * RECEIVE_BYTES + 8,
  RING_ENTRIES = 16384,
  RECEIVE_BUFFER_COUNT = 4096,
};

enum packet_type { CONNECT = 1, PUBLISH = 3, PUBREL = 6, SUBSCRIBE = 8, PINGREQ = 12 };

// The state of a streaming parser, which keeps only the bytes of a packet that its reply needs.
struct connection {
  enum { FIRST_BYTE, REMAINING_LENGTH, BODY } state;
  uint8_t first_byte;
  uint8_t length_shift;
  bool mqtt5;
  uint8_t fields[2]; // The packet id, or for CONNECT the protocol level.
  uint32_t fields_offset;
  uint32_t body_length;
  uint32_t body_offset;
};

static struct connection connections[MAX_DESCRIPTORS];
static useconds_t interval_us;

static long check_result(long result, const char *operation) {
  if (result < 0) {
    err(1, "%s", operation);
  }
  return result;
}

// Writes the reply to the packet that has just ended, and returns its length.
static size_t write_reply(struct connection *connection, uint8_t *output) {
  uint8_t reply[] = {0, 2, connection->fields[0], connection->fields[1], 0, 0};
  int qos = connection->first_byte >> 1 & 3;
  switch (connection->first_byte >> 4) {
  case CONNECT:
    connection->mqtt5 = connection->fields[0] == 5;
    memcpy(reply, (uint8_t[]){0x20, connection->mqtt5 ? 3 : 2, 0, 0}, 4);
    break;
  case PUBLISH:
    if (qos == 0) {
      return 0;
    }
    reply[0] = qos == 1 ? 0x40 : 0x50;
    break;
  case PUBREL:
    reply[0] = 0x70;
    break;
  case SUBSCRIBE: // Grants QoS 0 to one filter.
    memcpy(reply, (uint8_t[]){0x90, connection->mqtt5 ? 4 : 3}, 2);
    break;
  case PINGREQ:
    memcpy(reply, (uint8_t[]){0xD0, 0}, 2);
    break;
  default:
    return 0;
  }
  memcpy(output, reply, 2 + reply[1]);
  return 2 + reply[1];
}

// Consumes at least 1 and at most `length` bytes of a packet's body, and returns their number.
static size_t parse_body(struct connection *connection, const uint8_t *input, size_t length) {
  uint32_t offset = connection->body_offset;
  size_t consumed_bytes = 1;
  if (connection->first_byte >> 4 == PUBLISH && offset < 2) {
    connection->fields_offset += *input << (offset == 0 ? 8 : 0); // The length of the topic.
  } else if (offset - connection->fields_offset < 2) {
    connection->fields[offset - connection->fields_offset] = *input;
  } else {
    uint32_t end = connection->body_length;
    if (offset < connection->fields_offset && connection->fields_offset < end) {
      end = connection->fields_offset;
    }
    consumed_bytes = end - offset < length ? end - offset : length;
  }
  connection->body_offset += consumed_bytes;
  return consumed_bytes;
}

// Consumes all of `input`, and returns the length of the replies that it wrote to `output`.
static size_t parse_packets(int descriptor, const uint8_t *input, size_t length, uint8_t *output) {
  struct connection *connection = &connections[descriptor];
  size_t output_length = 0;
  for (const uint8_t *end = input + length; input < end;) {
    if (connection->state == FIRST_BYTE) {
      int type = *input >> 4;
      *connection = (struct connection){
          .state = REMAINING_LENGTH,
          .first_byte = *input++,
          .mqtt5 = connection->mqtt5,
          .fields_offset = type == CONNECT ? 6 : type == PUBLISH ? 2 : 0,
      };
    } else if (connection->state == REMAINING_LENGTH) {
      connection->body_length |= (uint32_t)(*input & 0x7F) << connection->length_shift;
      connection->length_shift += 7;
      if (*input++ < 0x80 || connection->length_shift == 28) {
        connection->state = BODY;
      }
    } else {
      input += parse_body(connection, input, end - input);
    }
    if (connection->state == BODY && connection->body_offset == connection->body_length) {
      output_length += write_reply(connection, output + output_length);
      connection->state = FIRST_BYTE;
    }
  }
  return output_length;
}

static void reset_connection(int descriptor) {
  if (descriptor >= MAX_DESCRIPTORS) {
    errx(1, "descriptor=%d exceeds MAX_DESCRIPTORS=%d", descriptor, MAX_DESCRIPTORS);
  }
  connections[descriptor] = (struct connection){0};
}

static void sleep_interval(void) {
  if (interval_us > 0) {
    usleep(interval_us);
  }
}

static void add_to_epoll(int epoll, int descriptor, uint32_t flags) {
  struct epoll_event event = {.events = EPOLLIN | flags, .data.fd = descriptor};
  check_result(epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

// Sockets are edge-triggered, and a short read shows that one is drained: one recv and one send.
static void serve_socket(int descriptor, bool hung_up) {
  uint8_t input[RECEIVE_BYTES], output[MAX_REPLY_BYTES];
  ssize_t length;
  do {
    length = recv(descriptor, input, sizeof input, MSG_DONTWAIT);
    size_t reply_length = length > 0 ? parse_packets(descriptor, input, length, output) : 0;
    if (reply_length > 0 && send(descriptor, output, reply_length, MSG_NOSIGNAL) < 0) {
      hung_up = true;
    }
  } while (length == sizeof input);
  if (hung_up) {
    close(descriptor);
  }
}

static void run_epoll(int listener) {
  static struct epoll_event events[MAX_EVENTS];
  int epoll = check_result(epoll_create1(0), "epoll_create1");
  add_to_epoll(epoll, listener, 0);
  for (;;) {
    int event_count = epoll_wait(epoll, events, MAX_EVENTS, -1);
    bool accepted = false;
    for (int index = 0; index < event_count; index++) {
      if (events[index].data.fd == listener) {
        int descriptor = check_result(accept(listener, NULL, NULL), "accept");
        reset_connection(descriptor);
        add_to_epoll(epoll, descriptor, EPOLLET | EPOLLRDHUP);
        accepted = true;
      } else {
        serve_socket(events[index].data.fd, events[index].events & ~EPOLLIN);
      }
    }
    if (!accepted) {
      sleep_interval();
    }
  }
}

// One io_uring instance with provided receive buffers. The user_data of a request is its opcode in
// the upper half and its descriptor in the lower half.
static struct {
  int descriptor;
  unsigned *submission_tail, *completion_head, *completion_tail;
  struct io_uring_sqe *submissions;
  struct io_uring_cqe *completions;
  unsigned queued_count;
  struct io_uring_buf_ring *buffer_ring;
  uint8_t buffers[RECEIVE_BUFFER_COUNT][RECEIVE_BYTES];
} ring;

static void *map_memory(size_t length, int flags, int descriptor, off_t offset) {
  void *memory = mmap(NULL, length, PROT_READ | PROT_WRITE, flags, descriptor, offset);
  check_result(memory == MAP_FAILED ? -1 : 0, "mmap");
  return memory;
}

static void provide_buffer(uint16_t buffer_id) {
  uint16_t tail = ring.buffer_ring->tail;
  struct io_uring_buf *entry = &ring.buffer_ring->bufs[tail % RECEIVE_BUFFER_COUNT];
  entry->addr = (uintptr_t)ring.buffers[buffer_id];
  entry->len = RECEIVE_BYTES;
  entry->bid = buffer_id;
  ring.buffer_ring->tail = tail + 1;
}

// With DEFER_TASKRUN the kernel uses the rings only inside io_uring_enter, so no fences are needed.
static void create_ring(void) {
  struct io_uring_params parameters = {
      .flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_SUBMIT_ALL};
  ring.descriptor =
      check_result(syscall(SYS_io_uring_setup, RING_ENTRIES, &parameters), "io_uring_setup");
  char *memory = map_memory(parameters.sq_off.array + RING_ENTRIES * sizeof(unsigned), MAP_SHARED,
                            ring.descriptor, IORING_OFF_SQ_RING);
  ring.submission_tail = (void *)(memory + parameters.sq_off.tail);
  ring.completion_head = (void *)(memory + parameters.cq_off.head);
  ring.completion_tail = (void *)(memory + parameters.cq_off.tail);
  ring.completions = (void *)(memory + parameters.cq_off.cqes);
  ring.submissions = map_memory(RING_ENTRIES * sizeof(struct io_uring_sqe), MAP_SHARED,
                                ring.descriptor, IORING_OFF_SQES);
  for (unsigned index = 0; index < RING_ENTRIES; index++) {
    ((unsigned *)(memory + parameters.sq_off.array))[index] = index;
  }
  ring.buffer_ring = map_memory(RECEIVE_BUFFER_COUNT * sizeof(struct io_uring_buf),
                                MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct io_uring_buf_reg registration = {.ring_addr = (uintptr_t)ring.buffer_ring,
                                          .ring_entries = RECEIVE_BUFFER_COUNT};
  check_result(
      syscall(SYS_io_uring_register, ring.descriptor, IORING_REGISTER_PBUF_RING, &registration, 1),
      "io_uring_register");
  for (int buffer_id = 0; buffer_id < RECEIVE_BUFFER_COUNT; buffer_id++) {
    provide_buffer(buffer_id);
  }
}

static void queue_request(struct io_uring_sqe request) {
  request.user_data = (uint64_t)request.opcode << 32 | (uint32_t)request.fd;
  ring.submissions[(*ring.submission_tail)++ % RING_ENTRIES] = request;
  ring.queued_count++;
}

// Submits the queued requests and, if `wait` is set, waits for a completion.
static void enter_ring(bool wait) {
  long submitted_count = syscall(SYS_io_uring_enter, ring.descriptor, ring.queued_count, wait,
                                 wait ? IORING_ENTER_GETEVENTS : 0, NULL, 0);
  if (submitted_count >= 0 || errno != EINTR) {
    ring.queued_count -= check_result(submitted_count, "io_uring_enter");
  }
}

static void queue_accept(int listener) {
  queue_request((struct io_uring_sqe){
      .opcode = IORING_OP_ACCEPT, .fd = listener, .ioprio = IORING_ACCEPT_MULTISHOT});
}

static void queue_receive(int descriptor) {
  queue_request((struct io_uring_sqe){.opcode = IORING_OP_RECV,
                                      .fd = descriptor,
                                      .ioprio = IORING_RECV_MULTISHOT,
                                      .flags = IOSQE_BUFFER_SELECT});
}

// Returns the number of bytes of `output` that must stay unchanged until the next enter_ring.
static size_t handle_receive(const struct io_uring_cqe *completion, uint8_t *output) {
  int descriptor = (int32_t)completion->user_data;
  size_t reply_length = 0;
  if (completion->res > 0) {
    uint16_t buffer_id = completion->flags >> IORING_CQE_BUFFER_SHIFT;
    reply_length = parse_packets(descriptor, ring.buffers[buffer_id], completion->res, output);
    provide_buffer(buffer_id);
  } else if (completion->res != -ENOBUFS) {
    queue_request((struct io_uring_sqe){.opcode = IORING_OP_CLOSE, .fd = descriptor});
    return 0;
  }
  if (reply_length > 0) {
    // MSG_DONTWAIT makes the send finish inside enter_ring. The audit detects a failed send.
    queue_request((struct io_uring_sqe){.opcode = IORING_OP_SEND,
                                        .fd = descriptor,
                                        .addr = (uintptr_t)output,
                                        .len = reply_length,
                                        .msg_flags = MSG_DONTWAIT | MSG_NOSIGNAL,
                                        .flags = IOSQE_CQE_SKIP_SUCCESS});
  }
  if (!(completion->flags & IORING_CQE_F_MORE)) {
    queue_receive(descriptor);
  }
  return reply_length;
}

static void run_io_uring(int listener) {
  static uint8_t output[MAX_EVENTS * MAX_REPLY_BYTES];
  create_ring();
  queue_accept(listener);
  for (;;) {
    enter_ring(true);
    size_t output_length = 0;
    // The kernel may run only part of its deferred work per call, so repeat until none is left.
    for (int count = 0; count < MAX_EVENTS && *ring.completion_head != *ring.completion_tail;) {
      struct io_uring_cqe *completion =
          &ring.completions[(*ring.completion_head)++ % (2 * RING_ENTRIES)];
      int opcode = completion->user_data >> 32;
      if (opcode == IORING_OP_RECV) {
        output_length += handle_receive(completion, output + output_length);
      } else if (opcode == IORING_OP_ACCEPT) {
        errno = -completion->res;
        reset_connection(check_result(completion->res, "accept"));
        queue_receive(completion->res);
        if (!(completion->flags & IORING_CQE_F_MORE)) {
          queue_accept(listener);
        }
      }
      if (++count < MAX_EVENTS && *ring.completion_head == *ring.completion_tail) {
        syscall(SYS_io_uring_enter, ring.descriptor, 0, 0, IORING_ENTER_GETEVENTS, NULL, 0);
      }
    }
    if (interval_us > 0) {
      enter_ring(false);
      sleep_interval();
    }
  }
}

// Accepted sockets inherit TCP_NODELAY.
static int create_listener(int port) {
  int listener = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
  int enabled = 1;
  check_result(setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled), "SO_REUSEADDR");
  check_result(setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled), "TCP_NODELAY");
  struct sockaddr_in address = {
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  check_result(bind(listener, (struct sockaddr *)&address, sizeof address), "bind");
  check_result(listen(listener, SOMAXCONN), "listen");
  return listener;
}

int main(int argument_count, char **arguments) {
  bool use_epoll = argument_count == 4 && strcmp(arguments[2], "epoll") == 0;
  if (argument_count != 4 || (!use_epoll && strcmp(arguments[2], "io_uring") != 0)) {
    errx(2, "usage: bare-server PORT epoll|io_uring INTERVAL_US");
  }
  interval_us = atoi(arguments[3]);
  int listener = create_listener(atoi(arguments[1]));
  if (use_epoll) {
    run_epoll(listener);
  } else {
    run_io_uring(listener);
  }
}
