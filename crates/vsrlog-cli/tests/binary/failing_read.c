// With LD_PRELOAD, fails each pread64 of the inode UNREADABLE_INODE with EIO, as a bad sector does.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int file, void *buffer, size_t size, off64_t offset) {
    struct stat status;
    if (fstat(file, &status) == 0 && status.st_ino == strtoull(getenv("UNREADABLE_INODE"), NULL, 10)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, file, buffer, size, offset);
}
