/* Faults of a prewritten record, for LD_PRELOAD. $PREWRITE_FAULT_FILE is a shared `struct State`, which the script fills.
 *
 * `actions` apply to the next record of at least `min_size` bytes that is prewritten: to its prewrite, its first block and
 * its sync marker. Every later write to the log then blocks, so that no seal follows before the script kills the process. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { NONE, DROP, MISDIRECT_BACKWARD, MISDIRECT_FORWARD, TEAR, GARBLE, NO_SPACE };
enum { PREWRITE, FIRST_BLOCK, SYNC_MARKER, FINISHED };
struct State { long min_size, actions[3], seed, stage, prewrite_count, joined_count; };
static struct State *state;
static ssize_t (*write_bytes)(int, const void *, size_t, off64_t);
static off64_t prewritten_offset = -1;

__attribute__((constructor)) static void map_state(void) {
    state = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("PREWRITE_FAULT_FILE"), O_RDWR), 0);
    write_bytes = dlsym(RTLD_NEXT, "pwrite64");
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
    char link[64], path[1024] = {0};
    const char *bytes = buffer;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/wal-") || !*(int *)(bytes + 504))
        return write_bytes(descriptor, buffer, size, offset);
    int is_prewrite = memcmp(bytes + 16, "vsrlogWR", 8) != 0;
    int is_first_block = !is_prewrite && size == 4096 && offset == prewritten_offset && *(int *)(bytes + 196) > 4096;
    prewritten_offset = is_prewrite ? offset - 4096 : -1;
    state->prewrite_count += is_prewrite, state->joined_count += is_first_block;
    while (state->min_size && state->stage == FINISHED) usleep(10000);
    if (!state->min_size || (state->stage == PREWRITE && !(is_prewrite && size >= state->min_size)))
        return write_bytes(descriptor, buffer, size, offset);
    /* The prediction was wrong, or the prewrite has failed. */
    if (state->stage == FIRST_BLOCK && !is_first_block && size < state->min_size)
        return state->stage = PREWRITE, write_bytes(descriptor, buffer, size, offset);
    long action = state->actions[state->stage++];
    unsigned seed = state->seed;
    off64_t distance = 4096 * (1 + rand_r(&seed) % 40);
    if (action == DROP) return size;
    if (action == NO_SPACE) return write_bytes(descriptor, buffer, size / 8192 * 4096, offset), errno = ENOSPC, -1;
    if (action == MISDIRECT_BACKWARD) return write_bytes(descriptor, buffer, size, offset >= distance ? offset - distance : 0);
    if (action == MISDIRECT_FORWARD) return write_bytes(descriptor, buffer, size, offset + 4096);
    if (action == NONE) return write_bytes(descriptor, buffer, size, offset);
    char *content = aligned_alloc(4096, size);
    memset(content, 0, size), (void)!pread(open(path, O_RDONLY), content, size, offset);
    for (size_t start = 0; start < size; start += 512) {
        if (rand_r(&seed) % 2) memcpy(content + start, bytes + start, 512);
        if (action == GARBLE && rand_r(&seed) % 3 == 0)
            for (int index = 0; index < 512; index++) content[start + index] = rand_r(&seed);
    }
    write_bytes(descriptor, content, size, offset);
    for (state->stage = FINISHED;;) pause();
}
