// Preloaded into a node, this moves its wall clock by the milliseconds in the file that CLOCK_OFFSET names.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

static const volatile int64_t *offset_ms;
static int (*real)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_offset(void) {
    offset_ms = mmap(NULL, sizeof *offset_ms, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME && offset_ms) {
        int64_t ns = time->tv_sec * 1000000000LL + time->tv_nsec + *offset_ms * 1000000;
        *time = (struct timespec){ns / 1000000000, ns % 1000000000};
    }
    return result;
}

// With HAS_REBOOTED set, the machine's boot has another id, so a site does not go by the time that it kept.
int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    if (getenv("HAS_REBOOTED") && strstr(path, "/random/boot_id")) path = "/dev/null";
    return openat(AT_FDCWD, path, flags, mode);
}
