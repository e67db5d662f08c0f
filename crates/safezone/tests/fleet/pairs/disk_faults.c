// Preloaded into a member, this makes its disk hang, or be full, at the files whose paths begin with the target of the
// symbolic link FAULTS/hang or FAULTS/full. It makes the file FAULTS/met once a call has met such a fault.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int meets(const char *fault, int fd, const char *path) {
    char prefix[PATH_MAX] = {0}, link[64], own[PATH_MAX] = {0};
    if (readlink(fault, prefix, sizeof prefix - 1) <= 0) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!path || !*path) path = readlink(link, own, sizeof own - 1) > 0 ? own : "";
    if (strncmp(path, prefix, strlen(prefix))) return 0;
    close(creat(FAULTS "/met", 0600));
    return 1;
}

static void hang(int fd, const char *path) {
    while (meets(FAULTS "/hang", fd, path)) usleep(10000);
}

static int is_full(int fd) {
    hang(fd, NULL);
    return meets(FAULTS "/full", fd, NULL) && (errno = ENOSPC);
}

ssize_t write(int fd, const void *bytes, size_t count) { return is_full(fd) ? -1 : REAL(write)(fd, bytes, count); }

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    return is_full(fd) ? -1 : REAL(pwrite64)(fd, bytes, count, at);
}

ssize_t read(int fd, void *bytes, size_t count) { return hang(fd, NULL), REAL(read)(fd, bytes, count); }

int statx(int fd, const char *path, int flags, unsigned mask, struct statx *found) {
    return hang(fd, path), REAL(statx)(fd, path, flags, mask, found);
}
