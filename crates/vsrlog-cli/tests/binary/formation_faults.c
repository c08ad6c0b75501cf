// With LD_PRELOAD, fails calls with EIO while the directory FAULT_DIRECTORY has a file with their name: `pread64` of a
// superblock, and `rename` of a committed file of a formation.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int must_fail(const char *call_name) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s", getenv("FAULT_DIRECTORY"), call_name);
    return access(path, F_OK) == 0;
}

ssize_t pread64(int file, void *buffer, size_t size, off64_t offset) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/superblock-") && must_fail("pread64")) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, file, buffer, size, offset);
}

int rename(const char *source, const char *target) {
    if (strstr(source, "/formation-committed/") && must_fail("rename")) {
        errno = EIO;
        return -1;
    }
    return renameat(AT_FDCWD, source, AT_FDCWD, target);
}
