/* Times one commit of WRITERS logs at once, for each way to write a record and its sync marker. The methods alternate.
 * Usage: sync-marker DIRECTORY WRITERS RECORD_KIB ROUNDS DEVICE_STAT_FILE */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))
enum { SERIAL_STAT, SERIAL, TWO_THREADS, TWO_AIO, ONE_FLUSH, NO_MARKER, METHOD_COUNT };
static const char *NAMES[] = {"serial+stat", "serial", "two-threads", "two-aio", "one-flush", "no-marker"};
enum { FILE_SIZE = 32 << 20, BURST = 50, BLOCK = 4096 };

struct writer {
    int synced_file, unsynced_file;
    off_t offset;
    sem_t start, done;
    aio_context_t context;
    char path[4096];
} writers[8];
static pthread_barrier_t barrier;
static int method, writer_count;
static size_t record_size;
static char *buffer;

static void write_bytes(int file, size_t size, off_t offset) { CHECK(pwrite(file, buffer, size, offset) == (ssize_t)size); }

static void *write_copies(void *argument) {
    for (struct writer *writer = argument;;) {
        sem_wait(&writer->start);
        write_bytes(writer->synced_file, record_size, writer->offset + FILE_SIZE / 2);
        sem_post(&writer->done);
    }
}

static void commit_record(struct writer *writer) {
    off_t offset = writer->offset = (writer->offset + record_size) % (FILE_SIZE / 2 - 2 * record_size);
    struct stat status;
    if (method == TWO_AIO) {
        struct iocb blocks[2], *pointers[2] = {blocks, blocks + 1};
        struct io_event events[2];
        for (int index = 0; index < 2; index++)
            blocks[index] = (struct iocb){.aio_fildes = writer->synced_file, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_buf = (size_t)buffer,
                                          .aio_nbytes = record_size, .aio_offset = offset + index * (FILE_SIZE / 2)};
        CHECK(syscall(SYS_io_submit, writer->context, 2, pointers) == 2);
        CHECK(syscall(SYS_io_getevents, writer->context, 2, 2, events, NULL) == 2 && events[0].res > 0 && events[1].res > 0);
        return;
    }
    if (method == TWO_THREADS) sem_post(&writer->start);
    write_bytes(method == ONE_FLUSH ? writer->unsynced_file : writer->synced_file, record_size + BLOCK, offset);
    if (method == SERIAL_STAT) CHECK(stat(writer->path, &status) == 0);
    if (method == SERIAL || method == SERIAL_STAT) write_bytes(writer->synced_file, BLOCK, offset + record_size);
    if (method == SERIAL_STAT) CHECK(stat(writer->path, &status) == 0);
    if (method == ONE_FLUSH) write_bytes(writer->synced_file, record_size, offset + FILE_SIZE / 2);
    if (method == TWO_THREADS) sem_wait(&writer->done);
}

static void *run_writer(void *writer) {
    for (;;) {
        pthread_barrier_wait(&barrier);
        commit_record(writer);
        pthread_barrier_wait(&barrier);
    }
}

static double read_time_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

/* Adds the device's counts of writes and flushes, times `sign`. The kernel counts each flush as a write too. */
static void add_counters(const char *path, long sign, long counts[2]) {
    long fields[17] = {0};
    FILE *file = fopen(path, "r");
    CHECK(file);
    for (int index = 0; index < 17 && fscanf(file, "%ld", &fields[index]) == 1; index++) {}
    fclose(file);
    counts[0] += sign * fields[4], counts[1] += sign * fields[15];
}

static int compare_times(const void *first, const void *second) { return (*(double *)first > *(double *)second) - (*(double *)first < *(double *)second); }

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 6);
    int sample_count = atoi(arguments[4]) * BURST;
    writer_count = atoi(arguments[2]), record_size = atoi(arguments[3]) << 10;
    CHECK(writer_count >= 1 && writer_count <= 8 && (buffer = aligned_alloc(BLOCK, FILE_SIZE)));
    memset(buffer, 0x5a, FILE_SIZE);
    pthread_barrier_init(&barrier, NULL, writer_count);
    for (struct writer *writer = writers; writer < writers + writer_count; writer++) {
        pthread_t thread;
        snprintf(writer->path, sizeof writer->path, "%s/log-%d", arguments[1], (int)(writer - writers));
        writer->synced_file = open(writer->path, O_RDWR | O_CREAT | O_DIRECT | O_DSYNC, 0600);
        writer->unsynced_file = open(writer->path, O_RDWR | O_DIRECT);
        write_bytes(writer->synced_file, FILE_SIZE, 0);
        CHECK(syscall(SYS_io_setup, 4, &writer->context) == 0);
        sem_init(&writer->start, 0, 0), sem_init(&writer->done, 0, 0);
        pthread_create(&thread, NULL, write_copies, writer);
        if (writer > writers) pthread_create(&thread, NULL, run_writer, writer);
    }
    double *times = calloc(METHOD_COUNT * sample_count, sizeof *times);
    long counts[METHOD_COUNT][2] = {0};
    for (int first = 0; first < sample_count; first += BURST)
        for (method = 0; method < METHOD_COUNT; method++) {
            add_counters(arguments[5], -1, counts[method]);
            for (int index = first; index < first + BURST; index++) {
                usleep(200);
                pthread_barrier_wait(&barrier);
                double start_time = read_time_ms();
                commit_record(writers);
                times[method * sample_count + index] = read_time_ms() - start_time;
                pthread_barrier_wait(&barrier);
            }
            add_counters(arguments[5], 1, counts[method]);
        }
    printf("%d x %s KiB, p50/p99 ms (writes, flushes):", writer_count, arguments[3]);
    for (int index = 0; index < METHOD_COUNT; index++) {
        double *sorted = times + index * sample_count, commit_count = (double)sample_count * writer_count;
        qsort(sorted, sample_count, sizeof *times, compare_times);
        printf(" %s %.2f/%.2f (%.1f, %.1f)", NAMES[index], sorted[sample_count / 2], sorted[sample_count * 99 / 100], counts[index][0] / commit_count, counts[index][1] / commit_count);
    }
    puts("");
    for (int index = 0; index < writer_count; index++) unlink(writers[index].path);
}
