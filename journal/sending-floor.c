/* The least CPU time that a rank's thread needs for a step over loopback, with no protocol and no Python.
 *
 *     cc -O2 -Isrc/tailrace/net journal/sending-floor.c && ./a.out BYTES SENDERS_CORE RECEIVERS_CORE
 *
 * The ways take turns. Before each, the piece is written past the cache, and the process sleeps for 0.1 s.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#include "nh.h"

enum { WAKE, SUMMARY, TAG, COPY, LEND, WAYS, TURNS = 21, PIPE_BYTES = 256 << 10 };
static const char *names[] = {"a waking", "a waking and 142 bytes", "a waking and the tag", "a waking, the tag and send",
                              "a waking, the tag and vmsplice"};

static double cpu_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return 1e3 * now.tv_sec + now.tv_nsec / 1e6;
}

static void pin(const char *core) {
    cpu_set_t set = {0};
    CPU_SET(atoi(core), &set);
    sched_setaffinity(0, sizeof set, &set);
}

static int by_value(const void *a, const void *b) {
    return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

int main(int count, char **words) {
    if (count != 4) return 2;
    size_t size = atol(words[1]);
    char *piece = aligned_alloc(2 << 20, size + (2 << 20));
    madvise(piece, size + (2 << 20), MADV_HUGEPAGE);
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0), link = socket(AF_INET, SOCK_STREAM, 0), ends[2];
    for (int fd = listener; fd <= link; fd++) setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    setsockopt(link, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 1)) return 1;
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    if (connect(link, (void *)&address, sizeof address) || pipe(ends)) return 1;
    if (!fork()) {
        pin(words[3]), close(link);
        for (int fd = accept(listener, NULL, NULL); read(fd, piece, PIPE_BYTES) > 0;) {}
        return 0;
    }
    pin(words[2]), fcntl(ends[0], F_SETPIPE_SZ, PIPE_BYTES);
    static unsigned char key[NH_KEY_BYTES];
    Digest *digests = malloc(size / NH_BLOCK_BYTES * sizeof *digests);
    double times[WAYS][TURNS];
    for (int turn = 0; turn < TURNS; turn++)
        for (int way = 0; way < WAYS; way++) {
            for (size_t at = 0; at < size; at += 16) _mm_stream_si128((__m128i *)(piece + at), _mm_set1_epi8(turn));
            double began = cpu_ms();
            usleep(100000);
            if (way == SUMMARY && write(link, key, 142) < 0) return 1;
            if (way >= TAG) nh(key, (unsigned char *)piece, size / NH_BLOCK_BYTES, digests);
            if (way == COPY && write(link, piece, size) < 0) return 1;
            for (size_t at = 0; way == LEND && at < size;) {
                ssize_t left = vmsplice(ends[1], &(struct iovec){piece + at, size - at}, 1, 0);
                for (at += left; left > 0;) left -= splice(ends[0], NULL, link, NULL, left, at < size ? SPLICE_F_MORE : 0);
            }
            times[way][turn] = cpu_ms() - began;
        }
    for (int way = 0; way < WAYS; way++) {
        qsort(times[way], TURNS, sizeof(double), by_value);
        printf("%s: %.3f ms\n", names[way], times[way][TURNS / 2]);
    }
    return digests[0].sums[0] == 1;
}
