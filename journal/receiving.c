/* Ways to receive and tag pieces of 48 MB from loopback TCP. Prints the receiver's CPU ms for each piece.
 * cc -O2 -mavx2 -mprfchw -pthread receiving.c -lcrypto && ./a.out PAIRS */
#define _GNU_SOURCE
#include <fcntl.h>
#include <immintrin.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
#include "../src/tailrace/net/nh.h"
#define PIECE (48 << 20)
#define KEPT 4
#define ROUNDS 12
#define MIN(a, b) ((a) < (b) ? (a) : (b))
enum { DIRECT, DIRECT_64K, DIRECT_PREFETCH, RING_NT, RING_MIXED, RING_MIXED_64K, DIRECT_UNTAGGED, RING_ONLY, DIRECT_GMAC, TAG_HOT, WAYS };
const char *names[] = {"direct", "direct64k", "prefetch", "ring+nt", "mixed", "mixed64k", "untagged", "ringonly", "direct+gmac", "taghot"};
pthread_barrier_t barrier;
double spent[WAYS][16], sent[16];
int fds[16][2];
double cpu(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
char *huge(size_t size) {
    char *p = mmap(0, size + (2 << 20), 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    p += -(size_t)p % (2 << 20);
    madvise(p, size, MADV_HUGEPAGE);
    return memset(p, 1, size);
}
void stream(char *to, const char *from, size_t size) {
    for (size_t i = 0; i < size; i += 32) _mm256_stream_si256((__m256i *)(to + i), _mm256_load_si256((__m256i *)(from + i)));
}
void *send_all(void *arg) {
    long pair = (long)arg; int pipes[2]; char *from = huge(KEPT * PIECE);
    if (pipe(pipes)) return 0;
    fcntl(pipes[0], F_SETPIPE_SZ, 256 << 10);
    for (int n = 0; n < ROUNDS * (WAYS - 1); n++)
        for (size_t at = 0; at < PIECE;) {
            ssize_t count = vmsplice(pipes[1], &(struct iovec){from + n % KEPT * PIECE + at, PIECE - at}, 1, 0);
            for (at += count; count;) count -= splice(pipes[0], 0, fds[pair][0], 0, count, at < PIECE ? SPLICE_F_MORE : 0);
        }
    sent[pair] = cpu() / ROUNDS / (WAYS - 1);
    return 0;
}
void *receive_all(void *arg) {
    long pair = (long)arg; int fd = fds[pair][1], ignored, n = 0;
    char *all = huge(KEPT * PIECE + (1 << 20)), *ring = huge(2 << 20), key[32] = {0};
    EVP_CIPHER_CTX *context = EVP_CIPHER_CTX_new();
    Digest digests[256];
#define GMAC(p, size) EVP_EncryptUpdate(context, 0, &ignored, (void *)(p), size)
#define TAG(p, size) (nh((void *)ring + (1 << 20), (void *)(p), (size) / 1024, digests), (size) > 2048 ? GMAC(digests, (size) / 32) : 0)
    for (int round = 0; round < ROUNDS; round++)
        for (int way = 0; way < WAYS; way++) {
            char *to = all + n++ % KEPT * PIECE;
            size_t size = way == DIRECT_64K || way == RING_MIXED_64K ? 64 << 10 : way == DIRECT || way == DIRECT_UNTAGGED || way == DIRECT_GMAC ? 256 << 10 : 128 << 10;
            int is_direct = way <= DIRECT_PREFETCH || way == DIRECT_UNTAGGED || way == DIRECT_GMAC;
            EVP_EncryptInit_ex(context, EVP_aes_256_gcm(), 0, (void *)key, (void *)key);
            pthread_barrier_wait(&barrier);
            double began = cpu();
            for (size_t at = 0; at < PIECE; at += size) {
                char *got = is_direct ? to + at : ring;
                if (way != TAG_HOT) recv(fd, got, size, MSG_WAITALL);
                if (way == DIRECT_PREFETCH)
                    for (size_t i = 0; i < size; i += 1024) {
                        for (int j = 0; j < 1024; j += 64) __builtin_prefetch(got + size + i + j, 1);
                        TAG(got + i, 1024);
                    }
                else if (way == RING_MIXED || way == RING_MIXED_64K)
                    for (size_t i = 0; i < size; i += 2048) stream(to + at + i, got + i, 2048), TAG(got + i, 2048);
                else if (way == DIRECT_GMAC) GMAC(got, size);
                else if (way != DIRECT_UNTAGGED && way != RING_ONLY) TAG(got, size);
                if (way == RING_NT) stream(to + at, got, size);
            }
            __asm__ volatile("" ::"r"(digests) : "memory");
            if (round > 1) spent[way][pair] += (cpu() - began) / (ROUNDS - 2);
        }
    return 0;
}
int main(int argc, char **argv) {
    int pairs = atoi(argv[1]), listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    pthread_t threads[32];
    setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    if (bind(listener, (void *)&address, length) || listen(listener, 16) || getsockname(listener, (void *)&address, &length)) return 1;
    pthread_barrier_init(&barrier, 0, pairs);
    for (long i = 0; i < pairs; i++) {
        setsockopt(fds[i][0] = socket(AF_INET, SOCK_STREAM, 0), IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
        if (connect(fds[i][0], (void *)&address, length)) return 1;
        fds[i][1] = accept(listener, 0, 0);
        pthread_create(&threads[2 * i], 0, send_all, (void *)i);
        pthread_create(&threads[2 * i + 1], 0, receive_all, (void *)i);
    }
    for (int i = 0; i < 2 * pairs; i++) pthread_join(threads[i], 0);
    printf("%d pairs: sender %.1f", pairs, sent[0]);
    for (int way = 0; way < WAYS; way++) {
        double total = 0;
        for (int i = 0; i < pairs; i++) total += spent[way][i];
        printf(", %s %.1f", names[way], total / pairs);
    }
    puts("");
}
