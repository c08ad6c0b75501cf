/* Emulates a suspension: CLOCK_MONOTONIC omits one second for each byte of $CLOCK_OFFSET_FILE. */
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    struct stat status;
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_MONOTONIC && stat(getenv("CLOCK_OFFSET_FILE"), &status) == 0)
        time->tv_sec -= status.st_size;
    return result;
}
