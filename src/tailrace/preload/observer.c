/* Notes what a process asks the C library for: files, folders, environment variables and connections.
 *
 * It is preloaded, so its functions stand in for the C library's, whether Python, HDF5 or Fortran calls them.
 * Each passes the call on, and appends an event to the file `tailrace_event_log`, if there is one.
 * `executor/reads/events.py` explains the events, and reads them.
 *
 * A program that is started while events are noted gets this library too. It notes only the paths that it uses. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

int tailrace_event_log = -1;
/* While this is set, no file can be opened for writing. */
int tailrace_is_read_only = 0;

#define PRELOAD "LD_PRELOAD"
#define PARENT_LOG "TAILRACE_PARENT_LOG"
/* The paths of this library and of the log, for the programs that this process starts. */
static char library_path[256], log_path[64];
/* Whether this process is such a program, and whether that is a Python. */
static int is_followed, is_python;

/* Begins the function that is exported as `name`. In C it has another name, which no header can rewrite. */
#define STAND_IN(type, name, parameters)                               \
    static inline type (*original_##name(void)) parameters {           \
        static void *function;                                         \
        return function ? function : (function = dlsym(RTLD_NEXT, #name)); \
    }                                                                  \
    type observed_##name parameters __asm__(#name);                    \
    type observed_##name parameters
#define ORIGINAL(name) original_##name()
#define CALLER __builtin_return_address(0)

static int is_refused(int writes) {
    if (writes && tailrace_is_read_only) errno = EACCES;
    return writes && tailrace_is_read_only;
}

static void note(char kind, const char *context, const char *name) {
    struct iovec parts[] = {{&kind, 1}, {(char *)context, strlen(context) + 1}, {(char *)name, strlen(name) + 1}};
    int error = errno;
    /* A child may close any descriptor that it does not know, as `subprocess` does before it starts a program. */
    if (is_followed || writev(tailrace_event_log, parts, 3) < 0) {
        int log = syscall(SYS_openat, AT_FDCWD, log_path, O_WRONLY | O_APPEND | O_CLOEXEC);
        ssize_t written = writev(log, parts, 3);
        (void)written;
        close(log);
    }
    errno = error;
}

/* A relative path is noted with the folder that it starts from, since the process may soon leave that. */
static void note_path(char kind, int folder, const char *path) {
    if ((tailrace_event_log < 0 && !is_followed) || !path || !path[0]) return;
    /* Python lists its script's folder for its imports, and a program has no hook that tells those apart. */
    if (is_followed && is_python && kind == 'l') return;
    /* It only asks about a module whose bytecode is cached. */
    const char *ending = strrchr(path, '.');
    if (is_followed && is_python && strchr("re", kind) && ending && !strcmp(ending, ".py")) kind = 'm';
    char start[PATH_MAX] = "", link[32];
    int error = errno, is_known = 1;
    if (path[0] != '/' && folder == AT_FDCWD) {
        is_known = getcwd(start, sizeof start) != NULL;
    } else if (path[0] != '/') {
        snprintf(link, sizeof link, "/proc/self/fd/%d", folder);
        is_known = readlinkat(AT_FDCWD, link, start, sizeof start - 1) > 0;
    }
    errno = error;
    if (is_known) note(kind, start, path);
}

/* Python's own hooks know better what its calls are for. */
static int is_noted_from(void *caller) {
    static Dl_info python;
    Dl_info its;
    if (tailrace_event_log < 0) return 0;
    if (!python.dli_fbase) dladdr(dlsym(RTLD_DEFAULT, "Py_Initialize"), &python);
    return !dladdr(caller, &its) || its.dli_fbase != python.dli_fbase;
}

static int note_status(int failed, const struct stat *status, void *caller) {
    char file[64];
    if (failed || !is_noted_from(caller)) return failed;
    snprintf(file, sizeof file, "%llu %llu", (unsigned long long)status->st_dev, (unsigned long long)status->st_ino);
    note('s', "", file);
    return 0;
}

/* A failed attempt to read counts, since the caller may act on the file's absence. A mode such as "r+" is no
 * writing here: it needs a file that is there already, and so may well be used for an input. */
static void note_open(int folder, const char *path, int reads, int has_written) {
    if (reads) note_path('r', folder, path);
    if (has_written) note_path('w', folder, path);
}

/* HDF5 gives a new date to each file that it opens for updating, so the date is noted as it was before. */
static void note_date(int file) {
    struct stat status;
    char date[32], inode[32];
    if (tailrace_event_log < 0 || fstat(file, &status)) return;
    snprintf(date, sizeof date, "%lld%09ld", (long long)status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
    snprintf(inode, sizeof inode, "%llu", (unsigned long long)status.st_ino);
    note('u', date, inode);
}

static int opened(int file, int folder, const char *path, int flags) {
    int access = flags & O_ACCMODE, is_emptied = flags & (O_TRUNC | O_EXCL);
    int writes = access == O_WRONLY || (access == O_RDWR && flags & (O_CREAT | O_TRUNC));
    if (!(flags & O_DIRECTORY)) {
        note_open(folder, path, access != O_WRONLY && !is_emptied, writes && file >= 0);
    }
    if (access == O_RDWR && !writes && file >= 0) note_date(file);
    return file;
}

#define TAKE_MODE                       \
    va_list rest;                       \
    va_start(rest, flags);              \
    mode_t mode = va_arg(rest, mode_t); \
    va_end(rest)
#define OPEN(folder, call) is_refused(flags & O_ACCMODE) ? -1 : opened(call, folder, path, flags)

#define OPEN_FUNCTIONS(bits)                                                      \
    STAND_IN(int, open##bits, (const char *path, int flags, ...)) {               \
        TAKE_MODE;                                                                \
        return OPEN(AT_FDCWD, ORIGINAL(open##bits)(path, flags, mode));           \
    }                                                                             \
    STAND_IN(int, openat##bits, (int folder, const char *path, int flags, ...)) { \
        TAKE_MODE;                                                                \
        return OPEN(folder, ORIGINAL(openat##bits)(folder, path, flags, mode));   \
    }                                                                             \
    STAND_IN(int, __open##bits##_2, (const char *path, int flags)) {              \
        return OPEN(AT_FDCWD, ORIGINAL(__open##bits##_2)(path, flags));           \
    }                                                                             \
    STAND_IN(FILE *, fopen##bits, (const char *path, const char *mode)) {         \
        int reads = mode[0] == 'r' || (mode[0] == 'a' && strchr(mode, '+'));      \
        int writes = strpbrk(mode, "wa+") != NULL;                                \
        FILE *file = is_refused(writes) ? NULL : ORIGINAL(fopen##bits)(path, mode); \
        note_open(AT_FDCWD, path, reads, mode[0] != 'r' && file);                 \
        return file;                                                              \
    }

/* Code that was built for a C library before 2.33 calls `__xstat` or `__fxstatat`, which a later one does not let
 * us look up. This passes such a call on, to either kind of library. */
static int old_status(int version, int folder, const char *path, struct stat *status, int flags);

#define STAT_FUNCTIONS(name, old_name, flags)                                          \
    STAND_IN(int, name, (const char *path, struct stat *status)) {                     \
        note_path('e', AT_FDCWD, path);                                                \
        return note_status(ORIGINAL(name)(path, status), status, CALLER);              \
    }                                                                                  \
    STAND_IN(int, old_name, (int version, const char *path, struct stat *status)) {    \
        note_path('e', AT_FDCWD, path);                                                \
        return note_status(old_status(version, AT_FDCWD, path, status, flags), status, CALLER); \
    }

/* Started programs such as `mv` and `rm` ask in this way about their own outputs, which are no inputs of a step. */
static void note_own_question(int folder, const char *path) {
    if (!is_followed) note_path('e', folder, path);
}

#define STAT_AT_FUNCTIONS(bits)                                                                                  \
    STAND_IN(int, fstatat##bits, (int folder, const char *path, struct stat *status, int flags)) {               \
        note_own_question(folder, path);                                                                         \
        return note_status(ORIGINAL(fstatat##bits)(folder, path, status, flags), status, CALLER);                \
    }                                                                                                            \
    STAND_IN(int, __fxstatat##bits, (int version, int folder, const char *path, struct stat *status, int flags)) { \
        note_own_question(folder, path);                                                                         \
        return note_status(old_status(version, folder, path, status, flags), status, CALLER);                    \
    }

OPEN_FUNCTIONS()
OPEN_FUNCTIONS(64)
STAT_FUNCTIONS(stat, __xstat, 0)
STAT_FUNCTIONS(stat64, __xstat64, 0)
STAT_FUNCTIONS(lstat, __lxstat, AT_SYMLINK_NOFOLLOW)
STAT_FUNCTIONS(lstat64, __lxstat64, AT_SYMLINK_NOFOLLOW)
STAT_AT_FUNCTIONS()
STAT_AT_FUNCTIONS(64)

static int old_status(int version, int folder, const char *path, struct stat *status, int flags) {
    static int is_old_library;
    if (!is_old_library && ORIGINAL(fstatat)) return ORIGINAL(fstatat)(folder, path, status, flags);
    is_old_library = 1;
    return ORIGINAL(__fxstatat)(version, folder, path, status, flags);
}

/* The start of the kernel's `struct statx`, which older headers lack. */
struct extended_status {
    uint64_t before[4], inode, between[12];
    uint32_t device_major, device_minor;
};

/* A C library before 2.28 has none. Code that finds this one by its name is told so, and then asks by `stat`. */
STAND_IN(int, statx, (int folder, const char *path, int flags, unsigned fields, struct extended_status *status)) {
    if (!ORIGINAL(statx)) return errno = ENOSYS, -1;
    note_own_question(folder, path);
    if (ORIGINAL(statx)(folder, path, flags, fields, status)) return -1;
    struct stat plain = {.st_dev = makedev(status->device_major, status->device_minor), .st_ino = status->inode};
    return note_status(0, &plain, CALLER);
}

STAND_IN(int, access, (const char *path, int mode)) {
    note_path('e', AT_FDCWD, path);
    return ORIGINAL(access)(path, mode);
}

/* A memory allocator may call it before `dlsym` can work. */
STAND_IN(ssize_t, readlink, (const char *path, char *target, size_t size)) {
    note_path('k', AT_FDCWD, path);
    return readlinkat(AT_FDCWD, path, target, size);
}

STAND_IN(int, mkdir, (const char *path, mode_t mode)) {
    note_path('w', AT_FDCWD, path);
    return ORIGINAL(mkdir)(path, mode);
}

STAND_IN(void *, opendir, (const char *path)) {
    note_path('l', AT_FDCWD, path);
    return ORIGINAL(opendir)(path);
}

STAND_IN(void *, fdopendir, (int folder)) {
    if (is_noted_from(CALLER)) note_path('l', folder, ".");
    return ORIGINAL(fdopendir)(folder);
}

static void note_walk(const char *path) {
    char pattern[PATH_MAX + 4];
    snprintf(pattern, sizeof pattern, "%s/**", path);
    note_path('g', AT_FDCWD, pattern);
}

/* These list folders inside the C library, where no stand-in is called. */
#define LISTING_FUNCTIONS(bits)                                                               \
    STAND_IN(int, glob##bits, (const char *pattern, int flags, void *on_error, void *found)) { \
        note_path('g', AT_FDCWD, pattern);                                                    \
        return ORIGINAL(glob##bits)(pattern, flags, on_error, found);                         \
    }                                                                                         \
    STAND_IN(int, scandir##bits, (const char *path, void *found, void *filter, void *order)) { \
        note_path('l', AT_FDCWD, path);                                                       \
        return ORIGINAL(scandir##bits)(path, found, filter, order);                           \
    }                                                                                         \
    STAND_IN(int, ftw##bits, (const char *path, void *visit, int most_open)) {                \
        note_walk(path);                                                                      \
        return ORIGINAL(ftw##bits)(path, visit, most_open);                                   \
    }                                                                                         \
    STAND_IN(int, nftw##bits, (const char *path, void *visit, int most_open, int flags)) {    \
        note_walk(path);                                                                      \
        return ORIGINAL(nftw##bits)(path, visit, most_open, flags);                           \
    }

LISTING_FUNCTIONS()
LISTING_FUNCTIONS(64)

STAND_IN(int, connect, (int socket, const struct sockaddr *address, socklen_t size)) {
    if (tailrace_event_log >= 0 && address && address->sa_family != AF_UNIX) note('x', "", "");
    return ORIGINAL(connect)(socket, address, size);
}

/* The value in an entry of an environment, if the entry has this name. */
static char *value_of(char *entry, const char *name) {
    size_t length = strlen(name);
    return !strncmp(entry, name, length) && entry[length] == '=' ? entry + length + 1 : NULL;
}

static char *value_in(char *const *entries, const char *name) {
    char *value = NULL;
    for (; entries && *entries && !value; entries++) value = value_of(*entries, name);
    return value;
}

/* It searches the environment itself, since a memory allocator may call it before `dlsym` can work. */
STAND_IN(char *, getenv, (const char *name)) {
    if (tailrace_event_log >= 0) {
        char caller[32];
        snprintf(caller, sizeof caller, "%p", CALLER);
        note('c', caller, name);
    }
    return value_in(environ, name);
}

/* From now on, programs that are started while events are noted append theirs to the file at this path. */
void tailrace_follow_programs(const char *log) {
    Dl_info own;
    if (!dladdr(library_path, &own)) return;
    snprintf(library_path, sizeof library_path, "%s", own.dli_fname);
    snprintf(log_path, sizeof log_path, "%s", log);
    is_followed = 0;
}

static int follows_programs(void) { return library_path[0] && (tailrace_event_log >= 0 || is_followed); }

static size_t count_of(char *const *entries) {
    size_t count = 0;
    while (entries && entries[count]) count++;
    return count;
}

/* Returns the environment for a new program. If it is to be followed, that is built in `room` and `texts`. */
static char *const *followed(char *const *given, char **room, char texts[2][PATH_MAX]) {
    const char *others = value_in(given, PRELOAD);
    if (!follows_programs() || (others && strstr(others, library_path) && value_in(given, PARENT_LOG))) return given;
    if (snprintf(texts[0], PATH_MAX, PRELOAD "=%s %s", others ? others : "", library_path) >= PATH_MAX) return given;
    snprintf(texts[1], PATH_MAX, PARENT_LOG "=%s", log_path);
    char **next = room;
    *next++ = texts[0];
    *next++ = texts[1];
    for (; given && *given; given++) {
        if (!value_of(*given, PRELOAD) && !value_of(*given, PARENT_LOG)) *next++ = *given;
    }
    *next = NULL;
    return room;
}

/* The room is on the stack, since a child of `vfork` must not allocate. */
#define FOLLOW(given)                                       \
    char *room[count_of(given) + 3], texts[2][PATH_MAX];    \
    char *const *environment = followed(given, room, texts)

#define EXEC_FUNCTIONS(plain, with_environment, spawn)                                                  \
    STAND_IN(int, with_environment, (const char *path, char *const *arguments, char *const *given)) {   \
        FOLLOW(given);                                                                                  \
        note_program(path);                                                                             \
        return ORIGINAL(with_environment)(path, arguments, environment);                                \
    }                                                                                                   \
    STAND_IN(int, plain, (const char *path, char *const *arguments)) {                                  \
        return observed_##with_environment(path, arguments, environ);                                   \
    }                                                                                                   \
    STAND_IN(int, spawn, (pid_t *child, const char *path, void *actions, void *attributes,              \
                          char *const *arguments, char *const *given)) {                                \
        FOLLOW(given);                                                                                  \
        note_program(path);                                                                             \
        return ORIGINAL(spawn)(child, path, actions, attributes, arguments, environment);               \
    }

static void note_program(const char *path) {
    if (strchr(path, '/') && !faccessat(AT_FDCWD, path, F_OK, 0)) note_path('r', AT_FDCWD, path);
}

EXEC_FUNCTIONS(execv, execve, posix_spawn)
EXEC_FUNCTIONS(execvp, execvpe, posix_spawnp)

/* The C library starts a shell where no stand-in is called. This command makes that shell start a followed one.
 * It is NULL if programs are not followed, and else the caller frees it. */
static char *in_followed_shell(const char *command) {
    char *text = NULL;
    size_t size;
    FILE *stream = command && follows_programs() && !is_followed ? open_memstream(&text, &size) : NULL;
    if (!stream) return NULL;
    fprintf(stream, "export " PRELOAD "=\"$" PRELOAD " %s\" " PARENT_LOG "=%s; ", library_path, log_path);
    fputs("exec /bin/sh -c '", stream);
    for (; *command; command++) *command == '\'' ? fputs("'\\''", stream) : fputc(*command, stream);
    fputs("' sh", stream);
    fclose(stream);
    return text;
}

STAND_IN(int, system, (const char *command)) {
    char *wrapped = in_followed_shell(command);
    int status = ORIGINAL(system)(wrapped ? wrapped : command);
    free(wrapped);
    return status;
}

STAND_IN(FILE *, popen, (const char *command, const char *mode)) {
    char *wrapped = in_followed_shell(command);
    FILE *stream = ORIGINAL(popen)(wrapped ? wrapped : command, mode);
    free(wrapped);
    return stream;
}

__attribute__((constructor)) static void begin(void) {
    /* A child of `vfork` must not look these up. */
    ORIGINAL(execve), ORIGINAL(execvpe);
    const char *log = value_in(environ, PARENT_LOG);
    if (!log) return;
    tailrace_follow_programs(log);
    is_followed = 1;
    is_python = dlsym(RTLD_DEFAULT, "Py_Initialize") != NULL;
}
