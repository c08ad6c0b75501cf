/* Delays each pwrite by the number of milliseconds in $WRITE_DELAY_FILE, while that file exists. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
    int control_descriptor = open(getenv("WRITE_DELAY_FILE"), O_RDONLY);
    if (control_descriptor >= 0) {
        char text[32] = {0};
        (void)!read(control_descriptor, text, sizeof text - 1);
        close(control_descriptor);
        usleep(1000 * atoi(text));
    }
    return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
