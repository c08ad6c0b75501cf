/* Delays each write to the file of a checkpoint's chunks by $CHUNK_DELAY_US, for LD_PRELOAD. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
    ssize_t (*write_bytes)(int, const void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pwrite64");
    char link[64], path[1024] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/chunks")) usleep(atoi(getenv("CHUNK_DELAY_US")));
    return write_bytes(descriptor, buffer, size, offset);
}
