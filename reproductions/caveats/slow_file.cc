/* A FUSE file system with one file, `image`, which accepts 100 MiB/s. Usage: slow_file BACKING_FILE MOUNT_POINT */
#define FUSE_USE_VERSION 31
#include <fcntl.h>
#include <fuse.h>
#include <string.h>
#include <unistd.h>

static int descriptor;
static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *info) {
    fstat(descriptor, status);
    if (!strcmp(path, "/")) status->st_mode = S_IFDIR | 0755;
    return 0;
}
static int open_file(const char *path, struct fuse_file_info *info) { return info->direct_io = 1, 0; }
static int read_file(const char *path, char *buffer, size_t size, off_t offset, struct fuse_file_info *info) {
    return pread(descriptor, buffer, size, offset);
}
static int write_file(const char *path, const char *buffer, size_t size, off_t offset, struct fuse_file_info *info) {
    static size_t unpaced_bytes;
    for (unpaced_bytes += size; unpaced_bytes >= 1 << 20; unpaced_bytes -= 1 << 20) usleep(10000);
    return pwrite(descriptor, buffer, size, offset);
}
int main(int count, char **arguments) {
    struct fuse_operations operations = {.getattr = get_attributes, .open = open_file, .read = read_file, .write = write_file};
    descriptor = open(arguments[1], O_RDWR);
    char *options[] = {arguments[0], const_cast<char *>("-s"), arguments[2], 0};
    return fuse_main(3, options, &operations, 0);
}
