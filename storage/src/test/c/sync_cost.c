// Measures one durable 128 KiB write every 2 ms from an event loop, by way of submission.
// Usage: sync_cost FILE none|thread|thread-dsync|thread-dsync-huge|aio-dsync|aio-dsync-nowait|
//                       uring-dsync|inline-dsync
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { FILE_BYTES = 128 << 20, WRITE_BYTES = 128 << 10, WRITE_COUNT = 1000 };

static int file_fd, event_fd, epoll_fd, uring_fd, uses_dsync, aio_flags;
static char *buffer, *uring_memory;
static long position;
static sem_t write_requested;
static aio_context_t aio_context;
static struct io_uring_params uring;
static struct io_uring_sqe *submissions;

static double read_clock_micros(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static double read_kernel_thread_micros(void) {
  FILE *children = fopen("/proc/2/task/2/children", "r");
  double total_nanos = 0, nanos;
  char path[64];
  for (int pid; fscanf(children, "%d", &pid) == 1;) {
    snprintf(path, sizeof path, "/proc/%d/schedstat", pid);
    FILE *statistics = fopen(path, "r");
    if (statistics) {
      total_nanos += fscanf(statistics, "%lf", &nanos) == 1 ? nanos : 0;
      fclose(statistics);
    }
  }
  fclose(children);
  return total_nanos / 1e3;
}

static void wait_for_event(void) {
  struct epoll_event event;
  while (epoll_wait(epoll_fd, &event, 1, -1) < 1) {}
}

static void write_inline(void) {
  if (pwrite(file_fd, buffer + position, WRITE_BYTES, position) != WRITE_BYTES) err(1, "pwrite");
  if (!uses_dsync && fdatasync(file_fd)) err(1, "fdatasync");
}

static void *run_writer(void *unused) {
  while (sem_wait(&write_requested) == 0) {
    write_inline();
    eventfd_write(event_fd, 1);
  }
  return unused;
}

static void write_on_thread(void) {
  sem_post(&write_requested);
  wait_for_event();
}

static void write_with_aio(void) {
  struct iocb *request = &(struct iocb){
      .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = file_fd, .aio_rw_flags = aio_flags,
      .aio_buf = (long)(buffer + position), .aio_nbytes = WRITE_BYTES, .aio_offset = position,
      .aio_flags = IOCB_FLAG_RESFD, .aio_resfd = event_fd};
  struct io_event completion;
  if (syscall(SYS_io_submit, aio_context, 1, &request) != 1) err(1, "io_submit");
  wait_for_event();
  syscall(SYS_io_getevents, aio_context, 1, 1, &completion, NULL);
  if (completion.res != WRITE_BYTES) errx(1, "write result=%lld", completion.res);
}

static void write_with_uring(void) {
  _Atomic unsigned *head = (void *)(uring_memory + uring.cq_off.head);
  _Atomic unsigned *tail = (void *)(uring_memory + uring.cq_off.tail);
  struct io_uring_cqe *completions = (void *)(uring_memory + uring.cq_off.cqes);
  submissions[0] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = file_fd,
      .addr = (long)(buffer + position), .len = WRITE_BYTES, .off = position};
  ++*(_Atomic unsigned *)(uring_memory + uring.sq_off.tail);
  syscall(SYS_io_uring_enter, uring_fd, 1, 0, 0, NULL, 0);
  while (*head == *tail) wait_for_event();
  int result = completions[(*head)++ % uring.cq_entries].res;
  if (result != WRITE_BYTES) errx(1, "write result=%d", result);
}

static void open_resources(const char *path, const char *mode) {
  uses_dsync = strstr(mode, "dsync") != NULL;
  aio_flags = strstr(mode, "nowait") ? RWF_NOWAIT : 0;
  buffer = aligned_alloc(2 << 20, FILE_BYTES);
  madvise(buffer, FILE_BYTES, strstr(mode, "huge") ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  memset(buffer, 1, FILE_BYTES);
  file_fd = open(path, O_RDWR | O_CREAT | O_DIRECT | (uses_dsync ? O_DSYNC : 0), 0600);
  if (pwrite(file_fd, buffer, FILE_BYTES, 0) != FILE_BYTES || fsync(file_fd)) err(1, "%s", path);
  event_fd = eventfd(0, EFD_NONBLOCK);
  epoll_fd = epoll_create1(0);
  epoll_ctl(epoll_fd, EPOLL_CTL_ADD, event_fd, &(struct epoll_event){.events = EPOLLIN | EPOLLET});
  pthread_t thread;
  sem_init(&write_requested, 0, 0);
  pthread_create(&thread, NULL, run_writer, NULL);
  syscall(SYS_io_setup, 8, &aio_context);
  uring_fd = syscall(SYS_io_uring_setup, 8, &uring);
  if (uring_fd < 0) err(1, "io_uring_setup");
  uring_memory = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, uring_fd, 0);
  submissions = mmap(NULL, 512, PROT_READ | PROT_WRITE, MAP_SHARED, uring_fd, IORING_OFF_SQES);
  syscall(SYS_io_uring_register, uring_fd, IORING_REGISTER_EVENTFD, &event_fd, 1);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 3) errx(2, "usage: sync_cost FILE MODE");
  const char *mode = arguments[2];
  open_resources(arguments[1], mode);
  double kernel_micros = read_kernel_thread_micros();
  double process_micros = read_clock_micros(CLOCK_PROCESS_CPUTIME_ID);
  double loop_micros = read_clock_micros(CLOCK_THREAD_CPUTIME_ID);
  double latency_micros = 0;
  struct rusage before, after;
  getrusage(RUSAGE_SELF, &before);
  for (; position < WRITE_COUNT * WRITE_BYTES; position += WRITE_BYTES) {
    usleep(2000);
    double start_micros = read_clock_micros(CLOCK_MONOTONIC);
    if (strstr(mode, "thread")) write_on_thread();
    if (strstr(mode, "aio")) write_with_aio();
    if (strstr(mode, "uring")) write_with_uring();
    if (strstr(mode, "inline")) write_inline();
    latency_micros += read_clock_micros(CLOCK_MONOTONIC) - start_micros;
  }
  getrusage(RUSAGE_SELF, &after);
  process_micros = read_clock_micros(CLOCK_PROCESS_CPUTIME_ID) - process_micros;
  loop_micros = read_clock_micros(CLOCK_THREAD_CPUTIME_ID) - loop_micros;
  kernel_micros = read_kernel_thread_micros() - kernel_micros;
  printf("%-18s process=%.0f loop=%.0f kernel_threads=%.0f latency=%.0f us, sleeps=%.1f\n", mode,
         process_micros / WRITE_COUNT, loop_micros / WRITE_COUNT, kernel_micros / WRITE_COUNT,
         latency_micros / WRITE_COUNT, (double)(after.ru_nvcsw - before.ru_nvcsw) / WRITE_COUNT);
}
