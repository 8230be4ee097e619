"""A preloaded library that lets three days pass, on the wall clock and on the boot clock."""

# With -DMARKER_PATH, the days pass only once that file exists.
CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long get_offset_s(void) {
#ifdef MARKER_PATH
  int saved_errno = errno, is_absent = access(MARKER_PATH, F_OK) != 0;
  errno = saved_errno;
  if (is_absent) return 0;
#endif
  return 3 * 86400;
}
int clock_gettime(clockid_t id, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, id, time);
  if (id == CLOCK_REALTIME || id == CLOCK_BOOTTIME) time->tv_sec += get_offset_s();
  return result;
}
int open_file(const char *path, int flags, mode_t mode) __asm__("open64");
int open_file(const char *path, int flags, mode_t mode) {
  if (strcmp(path, "/proc/uptime") != 0) return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  struct timespec time;
  clock_gettime(CLOCK_BOOTTIME, &time);
  int file = memfd_create("uptime", 0);
  dprintf(file, "%ld.%02ld 0", time.tv_sec, time.tv_nsec / 10000000);
  lseek(file, 0, SEEK_SET);
  return file;
}
"""
