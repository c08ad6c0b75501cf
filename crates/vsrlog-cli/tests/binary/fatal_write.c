/* Kills the process at the call with the index $FATAL_WRITE_INDEX among its writes and syncs of files.
 * A fatal write stores the first half of its blocks. The calls of all threads run one at a time. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#define BLOCK_SIZE 4096

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long call_count;

static long run_call(long number, int descriptor, const void *bytes, size_t size, off64_t offset) {
    static const char message[] = "reached FATAL_WRITE_INDEX\n";
    pthread_mutex_lock(&mutex);
    if (call_count++ == atol(getenv("FATAL_WRITE_INDEX"))) {
        if (number == SYS_pwrite64) syscall(number, descriptor, bytes, size / 2 / BLOCK_SIZE * BLOCK_SIZE, offset);
        syscall(SYS_write, STDERR_FILENO, message, sizeof message - 1);
        raise(SIGKILL);
    }
    long result = syscall(number, descriptor, bytes, size, offset);
    pthread_mutex_unlock(&mutex);
    return result;
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t size, off64_t offset) {
    return run_call(SYS_pwrite64, descriptor, bytes, size, offset);
}

int fsync(int descriptor) { return run_call(SYS_fsync, descriptor, NULL, 0, 0); }

int fdatasync(int descriptor) { return run_call(SYS_fdatasync, descriptor, NULL, 0, 0); }
