// Preloaded into a site, this makes its disk and clock misbehave while certain files exist in the directory FAULTS.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
#define FAULT(name) (access(FAULTS "/" name, F_OK) == 0)

static int is_segment(int fd) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/site-0/log/") != NULL;
}

static int sync_fails(int fd) {
    if (!is_segment(fd)) return 0;
    while (FAULT("stall")) usleep(1000);
    return FAULT("fail") || unlink(FAULTS "/fail-once") == 0;
}

int fdatasync(int fd) { return sync_fails(fd) ? (errno = EIO, -1) : REAL(fdatasync)(fd); }

int fsync(int fd) { return sync_fails(fd) ? (errno = EIO, -1) : REAL(fsync)(fd); }

// A full disk takes a part of the write first.
ssize_t write(int fd, const void *bytes, size_t count) {
    if (!FAULT("full") || !is_segment(fd)) return REAL(write)(fd, bytes, count);
    return count > 20 ? REAL(write)(fd, bytes, count - 10) : (errno = ENOSPC, -1);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    if (clock == CLOCK_REALTIME && FAULT("slow-clock")) time->tv_sec -= 3;
    return result;
}
