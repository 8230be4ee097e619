/*
 * Preloaded into a node, to stop its monotonic clock as a phone's suspension does. The file named by
 * SUSPENDED_TIME_FILE holds the total suspended time, as 8 bytes of nanoseconds in native byte order.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define NANOS_PER_SECOND 1000000000LL
/* A deadline above this is on the wall clock. */
#define MAX_MONOTONIC_SECONDS 1000000000LL

static const int64_t zero_nanos;
static const volatile int64_t *suspended_nanos = &zero_nanos;

__attribute__((constructor)) static void map_suspended_time(void) {
  int descriptor = open(getenv("SUSPENDED_TIME_FILE"), O_RDONLY);
  suspended_nanos = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (suspended_nanos == MAP_FAILED) {
    abort();
  }
  close(descriptor);
}

static struct timespec add_nanos(const struct timespec *time, int64_t nanos) {
  int64_t sum = time->tv_sec * NANOS_PER_SECOND + time->tv_nsec + nanos;
  return (struct timespec){sum / NANOS_PER_SECOND, sum % NANOS_PER_SECOND};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*read_clock)(clockid_t, struct timespec *);
  if (!read_clock) {
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  }
  int64_t nanos;
  int result;
  do { /* Repeats if the process was suspended between the two reads. */
    nanos = *suspended_nanos;
    result = read_clock(clock, time);
  } while (nanos != *suspended_nanos);
  if (result == 0 && clock == CLOCK_MONOTONIC) {
    *time = add_nanos(time, -nanos);
  }
  return result;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  static int (*wait_for_signal)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
  if (!wait_for_signal) {
    wait_for_signal = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  }
  struct timespec kernel_deadline = add_nanos(deadline, deadline->tv_sec < MAX_MONOTONIC_SECONDS ? *suspended_nanos : 0);
  return wait_for_signal(condition, mutex, &kernel_deadline);
}
