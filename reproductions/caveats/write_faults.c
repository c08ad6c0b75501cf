/* Write faults for LD_PRELOAD. $FAULT_STATE_FILE is a shared `struct State`, which the script fills.
 *
 * At the write number `countdown` to a path that contains `pattern`:
 * GARBAGE     each sector is old, new or random, and the process is killed.
 * UNREADABLE  the same without random sectors, and some blocks of the write fail with EIO until they are overwritten.
 * DROP        the write stores nothing. The process is killed before log write number `later_count` after it.
 * ALL_UNREADABLE  the write stores nothing, and all its blocks fail with EIO until they are overwritten.
 * FIRST_SECTOR  counts only writes at offset 0. The first sector is random if `seed` is 1, and otherwise old. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { GARBAGE = 1, UNREADABLE, DROP, ALL_UNREADABLE, FIRST_SECTOR, MAX_BLOCK_COUNT = 8 };
struct State { long mode, countdown, later_count, seed; char pattern[64], event[256]; long inode, blocks[MAX_BLOCK_COUNT]; };
static struct State *state;
static volatile int has_dropped;

__attribute__((constructor)) static void map_state(void) {
    state = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("FAULT_STATE_FILE"), O_RDWR), 0);
}

static int visit_unreadable(int descriptor, long offset, long size, int clears) {
    struct stat status;
    int found = 0;
    if (!state->inode || fstat(descriptor, &status) || status.st_ino != state->inode) return 0;
    for (int index = 0; index < MAX_BLOCK_COUNT; index++) {
        long start = (state->blocks[index] - 1) * 4096;
        if (start < 0 || start + 4096 <= offset || start >= offset + size) continue;
        found = 1;
        if (clears) state->blocks[index] = 0;
    }
    return found;
}

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    if (visit_unreadable(descriptor, offset, size, 0)) return errno = EIO, -1;
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
    char link[64], path[1024] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0) path[0] = 0;
    if (has_dropped && strstr(path, "/wal-") && state->later_count-- <= 0) usleep(100000), kill(getpid(), SIGKILL);
    if (state->countdown <= 0 || (state->mode == FIRST_SECTOR && offset) || !strstr(path, state->pattern) || __sync_sub_and_fetch(&state->countdown, 1)) {
        visit_unreadable(descriptor, offset, size, 1);
        return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
    }
    unsigned seed = state->seed;
    int length = snprintf(state->event, 200, "%s block %ld count %ld", strrchr(path, '/'), offset / 4096, size / 4096);
    if (state->mode == DROP) return has_dropped = 1, size;
    if (state->mode == FIRST_SECTOR) {
        char sector[512];
        for (int index = 0; index < 512; index++) sector[index] = rand_r(&seed);
        if (state->seed == 1) syscall(SYS_pwrite64, descriptor, sector, 512, 0);
        kill(getpid(), SIGKILL);
    }
    char *content = aligned_alloc(4096, size);
    int reader = open(path, O_RDONLY);
    memset(content, 0, size), syscall(SYS_pread64, reader, content, size, offset);
    int new_percent = (int[]){0, 50, 90, 100}[rand_r(&seed) % 4], random_percent = (int[]){2, 20, 100}[rand_r(&seed) % 3];
    for (size_t start = 0; state->mode != ALL_UNREADABLE && start + 512 <= size; start += 512) {
        if (rand_r(&seed) % 100 < new_percent) memcpy(content + start, (char *)buffer + start, 512);
        if (state->mode == GARBAGE && rand_r(&seed) % 100 < random_percent)
            for (int index = 0; index < 512; index++) content[start + index] = rand_r(&seed);
    }
    syscall(SYS_pwrite64, descriptor, content, size, offset);
    if (state->mode != GARBAGE) {
        struct stat status;
        fstat(descriptor, &status), state->inode = status.st_ino, memset(state->blocks, 0, sizeof state->blocks);
        if (state->mode == UNREADABLE) state->blocks[0] = 1 + offset / 4096 + rand_r(&seed) % (size / 4096);
        else for (int index = 0; index < MAX_BLOCK_COUNT && index < size / 4096; index++) state->blocks[index] = 1 + offset / 4096 + index;
        snprintf(state->event + length, 50, " unreadable %ld", state->blocks[0] - 1);
    }
    kill(getpid(), SIGKILL);
    return -1;
}
