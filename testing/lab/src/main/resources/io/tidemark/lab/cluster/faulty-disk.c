/* Preloaded into a node to make its disk slow, small, full or unreadable, without root. See FaultyDisk.java.
 *
 * FAULTY_DISK_SWITCH names a file that holds a struct state. Only files under FAULTY_DISK_FOLDER
 * are affected. As on a real full disk, a write fails only if it would make its file grow. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <limits.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct state {
  int32_t sync_delay_ms;
  int32_t write_error;  /* As errno, or 0. */
  int32_t read_error;   /* Likewise. */
  int32_t capacity_mib; /* Or 0 for the real disk's. */
  int32_t open_error;   /* As errno, or 0. */
  int32_t bad_write;    /* 1 to store one file wrongly, or 2 for one that a compaction writes. */
  char only[64];        /* A part of the path of every file that is affected. */
  int32_t clock_step_s; /* Added to the wall clock. */
  int32_t folder_error; /* As errno, or 0, for the sync of a folder after that of such a file. */
};

static const struct state healthy;
static const volatile struct state *disk = &healthy;
static const char *folder;

__attribute__((constructor)) static void attach(void) {
  const char *path = getenv("FAULTY_DISK_SWITCH");
  folder = getenv("FAULTY_DISK_FOLDER");
  int fd = path && folder ? open(path, O_RDONLY) : -1;
  void *mapped = mmap(NULL, sizeof(struct state), PROT_READ, MAP_SHARED, fd, 0);
  if (mapped == MAP_FAILED) {
    perror("faulty disk");
    _exit(1);
  }
  disk = mapped;
  close(fd);
}

static int is_on_disk(int fd) {
  char link[32], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder)) &&
         strstr(path, (const char *)disk->only);
}

static __thread int64_t used;

static int add_size(const char *path, const struct stat *file, int kind, struct FTW *where) {
  if (kind == FTW_F && file->st_nlink) used += file->st_size / file->st_nlink;
  return 0;
}

static int64_t free_bytes(void) {
  int64_t capacity = (int64_t)disk->capacity_mib << 20;
  used = 0;
  nftw(folder, add_size, 8, FTW_PHYS);
  return used < capacity ? capacity - used : 0;
}

/* An offset of -1 is the file's own position. */
static int lacks_space(int fd, off_t offset, size_t bytes) {
  struct stat file;
  int error = disk->write_error;
  if ((!error && !disk->capacity_mib) || !is_on_disk(fd) || fstat(fd, &file)) return 0;
  off_t growth = (offset < 0 ? lseek(fd, 0, SEEK_CUR) : offset) + (off_t)bytes - file.st_size;
  if (growth <= 0 || (!error && growth <= free_bytes())) return 0;
  errno = error ? error : ENOSPC;
  return 1;
}

/* Looks again every millisecond, so that mending the disk ends a long stall at once. */
static void stall(int fd) {
  if (disk->sync_delay_ms && is_on_disk(fd))
    for (int ms = 0; ms < disk->sync_delay_ms; ms++) usleep(1000);
}

static size_t total(const struct iovec *parts, int count) {
  size_t bytes = 0;
  while (count-- > 0) bytes += parts[count].iov_len;
  return bytes;
}

#define REAL(name) \
  ({ static __typeof__(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

static int victim = -1, has_spoilt;

/* The data, or a copy with a wrong bit. That hits one byte of one file in the life of a process. */
static const void *as_stored(int fd, off_t offset, const void *data, size_t bytes) {
  enum { BAD_BYTE = 40, PAGE = 4096 };
  char thread[16] = {0};
  if (!disk->bad_write || has_spoilt || !is_on_disk(fd)) return data;
  prctl(PR_GET_NAME, thread);
  off_t at = BAD_BYTE - (offset < 0 ? lseek(fd, 0, SEEK_CUR) : offset);
  if (at < 0 || at >= (off_t)bytes || (disk->bad_write == 2 && !strstr(thread, "rocksdb:low")))
    return data;
  if (victim >= 0 && victim != fd) return data;
  victim = fd;
  char *copy = memcpy(aligned_alloc(PAGE, (bytes / PAGE + 1) * PAGE), data, bytes);
  copy[at] ^= 1;
  fputs("The faulty disk stores a wrong bit\n", stderr);
  return copy;
}

int close(int fd) {
  if (fd == victim) has_spoilt = 1;
  return REAL(close)(fd);
}

int open64(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  int error = disk->open_error;
  if (!error || strncmp(path, folder, strlen(folder)) || !strstr(path, (const char *)disk->only))
    return REAL(open64)(path, flags, mode);
  errno = error;
  return -1;
}

int open(const char *path, int flags, ...) __attribute__((alias("open64")));

ssize_t write(int fd, const void *data, size_t bytes) {
  data = as_stored(fd, -1, data, bytes);
  return lacks_space(fd, -1, bytes) ? -1 : REAL(write)(fd, data, bytes);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
  return lacks_space(fd, -1, total(parts, count)) ? -1 : REAL(writev)(fd, parts, count);
}

ssize_t pwrite64(int fd, const void *data, size_t bytes, off64_t offset) {
  data = as_stored(fd, offset, data, bytes);
  return lacks_space(fd, offset, bytes) ? -1 : REAL(pwrite64)(fd, data, bytes, offset);
}

ssize_t pwrite(int fd, const void *data, size_t bytes, off_t offset) {
  return pwrite64(fd, data, bytes, offset);
}

ssize_t pread64(int fd, void *data, size_t bytes, off64_t offset) {
  int error = disk->read_error;
  if (!error || !is_on_disk(fd)) return REAL(pread64)(fd, data, bytes, offset);
  errno = error;
  return -1;
}

ssize_t pread(int fd, void *data, size_t bytes, off_t offset) {
  return pread64(fd, data, bytes, offset);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  int result = REAL(clock_gettime)(clock, now);
  if (result == 0 && clock == CLOCK_REALTIME) now->tv_sec += disk->clock_step_s;
  return result;
}

static int fails_to_sync(int fd) {
  static __thread int follows_a_file;
  struct stat file;
  int error = disk->folder_error;
  if (!error || fstat(fd, &file)) return 0;
  if (!S_ISDIR(file.st_mode)) follows_a_file |= is_on_disk(fd);
  if (!S_ISDIR(file.st_mode) || !follows_a_file) return 0;
  follows_a_file = 0;
  errno = error;
  return 1;
}

int fsync(int fd) {
  stall(fd);
  return fails_to_sync(fd) ? -1 : REAL(fsync)(fd);
}

int fdatasync(int fd) {
  stall(fd);
  return fails_to_sync(fd) ? -1 : REAL(fdatasync)(fd);
}

/* The node asks this about its data folder, for its status. */
int statvfs64(const char *path, struct statvfs64 *volume) {
  int result = REAL(statvfs64)(path, volume);
  if (result == 0 && disk->capacity_mib && !strncmp(path, folder, strlen(folder))) {
    volume->f_blocks = ((int64_t)disk->capacity_mib << 20) / volume->f_frsize;
    volume->f_bavail = free_bytes() / volume->f_frsize;
  }
  if (result == 0 && disk->write_error == ENOSPC && !disk->only[0] && !strcmp(path, folder))
    volume->f_bavail = 0;
  return result;
}
