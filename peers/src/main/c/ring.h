// One io_uring instance with provided receive buffers. The user_data of a request is its opcode in
// the upper half and its descriptor in the lower half.

#pragma once
#include <err.h>
#include <errno.h>
#include <linux/io_uring.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { RING_ENTRIES = 16384, RECEIVE_BYTES = 2048, RECEIVE_BUFFER_COUNT = 1024 };

static struct {
  int descriptor;
  unsigned *submission_tail, *completion_head, *completion_tail;
  struct io_uring_sqe *submissions;
  struct io_uring_cqe *completions;
  unsigned queued_count;
  struct io_uring_buf_ring *buffer_ring;
  uint8_t buffers[RECEIVE_BUFFER_COUNT][RECEIVE_BYTES];
} ring;

static long check_result(long result, const char *operation) {
  if (result < 0) {
    err(1, "%s", operation);
  }
  return result;
}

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

// The kernel uses the rings only on this thread, so no fences are needed.
static void create_ring(unsigned flags) {
  struct io_uring_params parameters = {.flags = flags | IORING_SETUP_SUBMIT_ALL};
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

// Submits the queued requests, and with IORING_ENTER_GETEVENTS waits for `min_completions`.
static void enter_ring(unsigned min_completions, unsigned flags) {
  long submitted_count = syscall(SYS_io_uring_enter, ring.descriptor, ring.queued_count,
                                 min_completions, flags, NULL, 0);
  if (submitted_count >= 0 || errno != EINTR) {
    ring.queued_count -= check_result(submitted_count, "io_uring_enter");
  }
}

static void create_file_table(unsigned size) {
  struct io_uring_rsrc_register table = {.nr = size, .flags = IORING_RSRC_REGISTER_SPARSE};
  check_result(
      syscall(SYS_io_uring_register, ring.descriptor, IORING_REGISTER_FILES2, &table, sizeof table),
      "IORING_REGISTER_FILES2");
}

// A `descriptor` of -1 empties the slot.
static void register_file(int slot, int descriptor) {
  struct io_uring_rsrc_update update = {.offset = slot, .data = (uintptr_t)&descriptor};
  check_result(
      syscall(SYS_io_uring_register, ring.descriptor, IORING_REGISTER_FILES_UPDATE, &update, 1),
      "IORING_REGISTER_FILES_UPDATE");
}
