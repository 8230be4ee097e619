/* LD_PRELOAD library that makes one byte range of one file unreadable, like a bad sector.
 *
 * BAD_SECTOR is "DEVICE INODE START END". A read that begins in the range fails with EIO, and one that begins before it is
 * short. A file that replaces the affected one has another inode, and is readable.
 * BAD_SECTOR_DELAY_S is the duration of each failing read (default: 0).
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static unsigned long device, inode;
static long start_offset, end_offset;

__attribute__((constructor)) static void load_configuration(void) {
  const char *text = getenv("BAD_SECTOR");
  if (text) sscanf(text, "%lu %lu %ld %ld", &device, &inode, &start_offset, &end_offset);
}

/* Returns the number of readable bytes, or -1 with errno set. A negative offset means the descriptor's position. */
static ssize_t limit_read_size(int descriptor, size_t size, off64_t offset) {
  struct stat status;
  if (!inode || fstat(descriptor, &status) || status.st_ino != inode || status.st_dev != device) return size;
  if (offset < 0) offset = lseek64(descriptor, 0, SEEK_CUR);
  if (offset >= end_offset || offset >= status.st_size || offset + (off64_t)size <= start_offset) return size;
  if (offset < start_offset) return start_offset - offset;
  const char *delay_s = getenv("BAD_SECTOR_DELAY_S");
  if (delay_s) sleep(atoi(delay_s));
  errno = EIO;
  return -1;
}

ssize_t read(int descriptor, void *buffer, size_t size) {
  static __typeof__(&read) original;
  if (!original) original = dlsym(RTLD_NEXT, "read");
  ssize_t readable_size = limit_read_size(descriptor, size, -1);
  return readable_size < 0 ? -1 : original(descriptor, buffer, readable_size);
}

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
  static __typeof__(&pread64) original;
  if (!original) original = dlsym(RTLD_NEXT, "pread64");
  ssize_t readable_size = limit_read_size(descriptor, size, offset);
  return readable_size < 0 ? -1 : original(descriptor, buffer, readable_size, offset);
}
