// The KEY=VALUE options of the bare server. journal/58-socket-path.md measures each of them.

#pragma once
#include <err.h>
#include <stdlib.h>
#include <string.h>

static struct {
  int interval_us;      // The minimum time between the starts of two cycles.
  int hold_us;          // The minimum delay of each reply, which stands for a durable commit.
  int edge_triggered;   // Registers sockets with EPOLLET.
  int batch_receives;   // Reads the sockets that epoll reports with one io_uring_enter.
  int batch_sends;      // Sends the replies of a cycle with one io_uring_enter.
  int multishot;        // Replaces epoll with multishot accepts and receives.
  int defer_task_work;  // Uses DEFER_TASKRUN, which binds the ring to one thread.
  int registered_files; // Uses IOSQE_FIXED_FILE.
  int shared_files;     // Starts an idle thread, so that system calls count file references.
  int dual_stack;       // Accepts IPv4 connections on an AF_INET6 socket.
  int quick_ack;        // Sets TCP_QUICKACK after each send.
  int reserved_bytes;   // SO_RESERVE_MEM.
  int receive_buffer;   // SO_RCVBUF, which also disables the kernel's tuning of that buffer.
  int send_order;       // 0: as received. 1: reversed. 2: by descriptor.
  int prefetch;         // Polls a cycle's sockets before sending, to overlap their cache misses.
  int cpu;              // The only CPU to run on, or -1.
  const char *congestion_control;
} options = {.interval_us = 1000, .edge_triggered = 1, .defer_task_work = 1, .cpu = -1};

static void parse_option(char *argument) {
#define OPTION(name) {#name, &options.name}
  const struct {
    const char *key;
    int *value;
  } numbers[] = {
      OPTION(interval_us),     OPTION(hold_us),          OPTION(edge_triggered),
      OPTION(batch_receives),  OPTION(batch_sends),      OPTION(multishot),
      OPTION(defer_task_work), OPTION(registered_files), OPTION(shared_files),
      OPTION(dual_stack),      OPTION(quick_ack),        OPTION(reserved_bytes),
      OPTION(receive_buffer),  OPTION(send_order),       OPTION(prefetch),
      OPTION(cpu),
  };
  const char *key = strsep(&argument, "=");
  if (argument == NULL) {
    errx(2, "option %s needs a value", key);
  }
  if (strcmp(key, "congestion_control") == 0) {
    options.congestion_control = argument;
    return;
  }
  for (size_t index = 0; index < sizeof numbers / sizeof *numbers; index++) {
    if (strcmp(key, numbers[index].key) == 0) {
      char *end;
      *numbers[index].value = strtol(argument, &end, 10);
      if (end == argument || *end != '\0') {
        errx(2, "%s=%s is not a number", key, argument);
      }
      return;
    }
  }
  errx(2, "unknown option %s", key);
}
